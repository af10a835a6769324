// Package day is an operator's account of the last day, for the status page: what the log
// cannot say of rejections, of the owners' waits, and of peers that were absent or behind.
package day

import (
	"math"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Path is where an operator serves its [Report].
const Path = "/v1/day"

// Spans is how many make a day.
const Spans = 24

// SpanLength returns how many batches make a span. That is an hour's worth, unless the window is under a day.
func SpanLength(p *policy.Policy) uint64 {
	return uint64(max(min(int(time.Hour/p.Period), p.WindowLength/Spans), 1))
}

// SpanAt returns the first batch of the span that has a time.
func SpanAt(p *policy.Policy, t time.Time) uint64 {
	return p.OpenBatch(t) / SpanLength(p) * SpanLength(p)
}

// Overdue is how long after its close a batch is plainly held up. Every copy is behind for a moment.
func Overdue(p *policy.Policy) time.Duration { return min(time.Minute, max(p.Period, 5*time.Second)) }

// A Report has the spans in which an operator ran, by their first batches. One that is over a day old has only its HeldUp.
type Report map[uint64]Span

// A Span is what one operator saw in it.
type Span struct {
	// Rejected counts the requests and orders at its front door that failed their checks.
	Rejected uint32 `json:"rejected"`
	Sample   Sample `json:"rejected_sample,omitempty"`
	Waits    Waits  `json:"waits"`
	// Down has the seconds for which it was not running, was paused or was recovering, and so saw nothing.
	// DownAt has the first of those times.
	Down   uint32     `json:"down,omitempty"`
	DownAt []Interval `json:"down_at,omitempty"`
	// Stopped has the seconds for which it saw less than a quorum take part. Alone has those of them for which it
	// heard so few peers that it may have been the one that was cut off.
	Stopped uint32 `json:"stopped,omitempty"`
	Alone   uint32 `json:"alone,omitempty"`
	// HeldUp has the peers that took no part when a batch became overdue for want of a quorum.
	HeldUp map[uint64]policy.Set `json:"held_up,omitempty"`
	// Absent has the seconds for which each peer took no part, and Behind those for
	// which it lacked a slice that was some seconds old. Both leave out zeros.
	Absent map[int]uint32 `json:"absent"`
	Behind map[int]uint32 `json:"behind"`
}

// An Interval is a start and an end, in Unix seconds.
type Interval [2]int64

const maxIntervals = 32 // of one span

func (s *Span) addDown(from, to int64) {
	s.Down += uint32(to - from)
	switch last := len(s.DownAt) - 1; {
	case last >= 0 && from <= s.DownAt[last][1]+lookSeconds:
		s.DownAt[last][1] = max(s.DownAt[last][1], to)
	case len(s.DownAt) < maxIntervals:
		s.DownAt = append(s.DownAt, Interval{from, to})
	}
}

// Waits counts certificates by how long their owners waited: at k, up to 2^(k/4) seconds.
type Waits map[uint8]uint32

// longest is over a year.
const longest = 100

func (w Waits) add(wait time.Duration) {
	w[uint8(min(math.Ceil(4*math.Log2(max(wait.Seconds(), 1))), longest))]++
}

// Within returns the time within which a share of some waits ended, or zero if there are none.
func Within(share float64, all ...Waits) time.Duration {
	var counts [longest + 1]float64
	var total float64
	for _, w := range all {
		for k, count := range w {
			counts[min(k, longest)] += float64(count)
			total += float64(count)
		}
	}
	left := share * total
	for k, count := range counts {
		if left -= count; count > 0 && left <= 0 {
			return time.Duration(math.Exp2(float64(k)/4) * float64(time.Second))
		}
	}
	return 0
}
