package line

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Span is how far back the rule looks, and so about the longest that a name waits at a validator. Room takes
// a pulse and a round trip to become work, which is under a second across continents. With several of those in a
// span the validators never run dry, whatever the period.
const Span = 5 * time.Second

const (
	// crawl, in names a second, is a hundredth of what one core checks.
	crawl = 32
	// impairedFloor is all the room that there is while the operator is not sound. One whose
	// disk is nearly full keeps it for revocations.
	impairedFloor = 16
)

// ByDoor is a number of names for each front door.
type ByDoor [policy.MaxOperator + 1]int

// Against returns how many of all the names that wait count against one of so many doors.
// A door with few of them is never refused for another's flood.
func Against(all, own, doors int) int { return min(all, own*2*doors) }

// A Validator is what the rule needs to know of one.
type Validator struct {
	Sound   bool // its resolver, network and disk are working
	Queued  bool // names are waiting for its CPU, sockets or resolver
	Sockets int
}

// Crawl returns how many names an operator can check in some time, however short of CPU it is.
func Crawl(within time.Duration) int { return int(crawl * within.Seconds()) }

// Floor returns the names that may wait with no work to show: few enough for a
// crawling CPU to start in three spans, and for the sockets if every site is silent.
func (v Validator) Floor() int {
	if !v.Sound {
		return impairedFloor
	}
	return max(min(v.Sockets, Crawl(3*Span)), impairedFloor)
}

// Room is the rule: there may be as many names waiting as were done lately, plus a
// floor. It returns how many more, which may be negative. The allowance grows as work
// is done, as a TCP window does, and so needs no rate and no forecast.
func (v Validator) Room(waiting, done int) int {
	if !v.Sound {
		done = 0 // Attempts that fail at once show nothing.
	}
	return done + v.Floor() - waiting
}

// A Recent counts what happened in the last Span, to within a sixteenth of it.
type Recent struct {
	Span time.Duration

	parts [16]int
	last  int64 // the number of the newest part
	sum   int
}

// Add counts n more.
func (r *Recent) Add(now time.Time, n int) {
	r.Sum(now)
	r.parts[r.last%int64(len(r.parts))] += n
	r.sum += n
}

// Sum returns the count. If the clock steps back, it starts again.
func (r *Recent) Sum(now time.Time) int {
	size := int64(len(r.parts))
	part := now.UnixNano() / (int64(r.Span) / size)
	if part < r.last-1 || part >= r.last+size {
		*r = Recent{Span: r.Span, last: part}
	}
	for r.last < part {
		r.last++
		r.sum -= r.parts[r.last%size]
		r.parts[r.last%size] = 0
	}
	return r.sum
}
