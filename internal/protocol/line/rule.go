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
	// minSpan is a few heartbeats, by which front doors learn of room.
	minSpan = 2 * time.Second

	fullFloor = 1024
	// crawl, in names a second, is a hundredth of what one core checks.
	crawl = 32
	// impairedFloor is all the room that there is while the operator is not sound. One whose
	// disk is nearly full keeps it for revocations.
	impairedFloor = 16
)

// HoldSpan returns the Span of the rule for holds. A request has at least a period,
// so its promise is kept even if the operator slows to a tenth of its pace. Room takes
// about a second to become work across continents, so a short period gets a larger share.
func HoldSpan(period time.Duration) time.Duration {
	return max(period/30, min(period/12, 5*time.Second), minSpan)
}

// ChallengeSpan returns the Span of the rule for ACME challenges, whose clients are waiting.
// They go before requests that have a receipt, so their queue must be a small part of a period.
func ChallengeSpan(period time.Duration) time.Duration { return min(period/10, 5*time.Second) }

// Names is a number of names at each of the two doors.
type Names struct{ Requests, Challenges int }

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

// Floor returns the names that may be promised with no work to show, and are due within
// some time: few enough for a crawling CPU, and for sockets that each get through
// a name a minute, as they do if every site is silent.
func (v Validator) Floor(within time.Duration) int {
	if !v.Sound {
		return impairedFloor
	}
	bySockets, byCPU := v.Sockets*max(int(within/time.Minute), 1), int(crawl*within.Seconds())
	return max(min(bySockets, byCPU, fullFloor), impairedFloor)
}

// Room is the rule: there may be as many names waiting as were done lately, plus a
// floor. It returns how many more, which may be negative. The allowance grows as work
// is done, as a TCP window does, and so needs no rate and no forecast.
func (v Validator) Room(waiting, done, floor int) int {
	if !v.Sound {
		done = 0 // Attempts that fail at once show nothing.
	}
	return done + floor - waiting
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
