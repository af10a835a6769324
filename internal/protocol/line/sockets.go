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
