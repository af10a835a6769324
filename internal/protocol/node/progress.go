package node

import (
	"math"
	"time"
)

const (
	// The backlog is sampled so many times in a quarter of a period.
	progressSamples = 8
	// minOverdue is more names than a few stragglers.
	minOverdue = 256
	// minCeiling, in names a second, lets enough through to show that things are better.
	minCeiling = 50
	// progressGain lets the rate grow, and is within the margin that admission leaves.
	progressGain = 1.5
)

// progress is a check on the validator's word. That measures only itself, and sees no
// queue if work is stuck on the way to it or back: in a starved process, at a slow disk
// or at the scouts. So once more is waiting than was promised in the last quarter of a
// period, the rate at which the backlog is really cleared becomes a ceiling.
//
// The zero value has no ceiling.
type progress struct {
	samples []sample // oldest first
	ceiling float64  // names a second
}

// A sample has the backlog's totals at one time.
type sample struct {
	at               time.Time
	entered, cleared int
}

func (p *progress) observe(now time.Time, period time.Duration, b *backlog) {
	count := len(p.samples)
	if count > 0 && now.Sub(p.samples[count-1].at) < period/4/progressSamples {
		return
	}
	p.samples = append(p.samples[max(0, count-progressSamples):], sample{now, b.entered, b.cleared})
	if count < progressSamples {
		return
	}
	rateSince := func(s sample) float64 { return float64(b.cleared-s.cleared) / now.Sub(s.at).Seconds() }
	first, lately := p.samples[0], p.samples[progressSamples-2]
	shown := max(minCeiling, progressGain*max(rateSince(first), rateSince(lately)))
	switch {
	case b.names > b.entered-first.entered+minOverdue:
		p.ceiling = shown
	case p.ceiling > 0:
		// It lifts slowly, since a backlog also goes when its requests lapse.
		p.ceiling = min(max(1.1*p.ceiling, shown), math.MaxInt32)
	}
}

func (p *progress) bound(capacity float64) float64 {
	if p.ceiling == 0 {
		return capacity
	}
	return min(capacity, p.ceiling)
}
