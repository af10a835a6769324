// Package passes has the rule by which a front door ends its wait for the operators' checks,
// of one name of an ACME order or of a whole native request.
package passes

import (
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Grace is how long the rest have once a quorum has passed. Two of the quorum may be lying or
// about to fail, and an owner takes its response down when it hears that it has passed.
const Grace = 2 * time.Second

// An Outcome is what a [Count] comes to.
type Outcome int

// The outcomes.
const (
	Open  Outcome = iota
	Valid         // a quorum has passed, and the rest have answered or had their grace
	Lost          // too few are left to make a quorum
)

// A Count is what a front door has heard. Its times are on any clock that does not step.
type Count struct {
	Passed policy.Set
	Failed policy.Set // for good
	// Haste is taken off the grace.
	Haste time.Duration

	graced bool
	until  time.Duration
}

// Outcome must be called after each answer, and at [Count.Due]. Only the passes of the
// counted operators count, and only those that are awaited have the grace.
func (c *Count) Outcome(now time.Duration, quorum int, counted, awaited policy.Set) Outcome {
	switch {
	case (counted &^ c.Failed).Len() < quorum:
		return Lost
	case (c.Passed & counted).Len() < quorum:
		c.graced = false
		return Open
	case !c.graced:
		c.graced, c.until = true, now+Grace-c.Haste
	}
	if now < c.until && awaited&^(c.Passed|c.Failed) != 0 {
		return Open
	}
	return Valid
}

// Due returns when the grace ends, if it has begun.
func (c *Count) Due() (_ time.Duration, ok bool) { return c.until, c.graced }
