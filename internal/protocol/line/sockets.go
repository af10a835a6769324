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
	All       int
	Wanted    int // by the names that have one, or wait for one
	Lingering int // of those, the visits that have outlasted nearly every answer
	Started   int // names, lately
}

// Fit returns how many more names would fit, if they used sockets as the last did. Names
// may queue for a socket up to the highest mark, and linger on one up to their own.
func (s Sockets) Fit() (fit ByStanding) {
	const most = 1 << 24
	below := func(mark, used int) int {
		return max(s.All*mark/8-used, 0) * max(s.Started, used, 1) / max(used, 1)
	}
	for standing, mark := range marks {
		fit[standing] = min(below(marks[Passed], s.Wanted), below(mark, s.Lingering), most)
	}
	return fit
}

// A Credit is how many names a front door may have let in so far: at each door, and
// at both together before an owner of some standing has no turn.
type Credit struct {
	Names
	Fit ByStanding
}
