package line

import "time"

// A silent site keeps its socket for a whole time-out, so starts alone do not show that a pace can
// last. Junk would take every socket within seconds, and no name could start until it gave them back.
// So each standing has turns only while the sockets are used up to its mark.

// SocketSpan is how far back [Sockets.Started] counts.
const SocketSpan = 5 * time.Second

// ByStanding is a number of names for each standing in a line.
type ByStanding [Failed + 1]int

// marks are in eighths. Those who have passed may form a queue, so that no socket stands idle.
var marks = ByStanding{Passed: 10, Unknown: 8, Failed: 4}

// Part returns a standing's part of a time for which those who have passed may queue at a busy host.
func (s Standing) Part(of time.Duration) time.Duration {
	return of * time.Duration(marks[s]) / time.Duration(marks[Passed])
}

// Sockets is the state of those on which a validator makes first visits.
type Sockets struct {
	All     int
	Wanted  int // by the names that have one, or wait for one
	Started int // names, lately
}

// Fit returns how many more names would fit under each mark, if they kept their sockets as the last did.
// It is for one of so many doors, which has own names under way. As in [Against], a door with
// few is never refused for another's flood, since a liar keeps to no mark.
func (s Sockets) Fit(own, doors int) (fit ByStanding) {
	const most = 1 << 24
	for standing, mark := range marks {
		free, wanted := max(s.All*mark/8-s.Wanted, 0), max(s.Wanted, 1)
		fit[standing] = min(max(free*max(s.Started, wanted)/wanted, s.All*mark/8/(2*doors)-own), most)
	}
	return fit
}

// Names whose sites are known to linger have turns up to a mark of their own, and the rest stays free
// for prompt sites. They are sure of a part, however many prompt ones come. Both are in eighths.
const lingerMark, lingerPart = 6, 2

// Lingering admits the names whose sites linger. The zero value has admitted none.
type Lingering struct {
	coming Recent    // those that may not have reached the validator yet
	sureAt time.Time // when their sure part next has room
}

// Admit reports whether so many more may come, each of which may keep a socket for a time-out.
func (l *Lingering) Admit(now time.Time, s Sockets, names int, timeout time.Duration) bool {
	l.coming.Span = time.Second
	if !now.Before(l.sureAt) {
		const slack = time.Second / 4 // between two calls
		l.sureAt = now.Add(max(l.sureAt.Sub(now), -slack) + timeout*time.Duration(names)/time.Duration(max(s.All*lingerPart/8, 1)))
	} else if s.Wanted+l.coming.Sum(now) >= s.All*lingerMark/8 {
		return false
	}
	l.coming.Add(now, names)
	return true
}
