package validate

import (
	"sync/atomic"
	"time"
)

// Stats is a Validator's state, and its totals since it was made.
type Stats struct {
	Pending     int64 // jobs and challenges that have no last verdict yet
	Lookups     int   // names that are waiting for the resolver
	Connections int   // names that are waiting for a site
	Capacity    int   // names a second
	// Failing says that the operator's own resolver or network is, so that it is
	// giving no verdict on names that do not answer.
	Failing          bool
	ObservationBytes int64
	SuffixList       time.Time // when the list in force was published

	Yes              uint64
	No               uint64 // last verdicts only
	Dropped          uint64 // jobs that became unwanted
	Attempts         uint64 // at a name
	Retries          uint64
	Throttled        uint64 // attempts at which a site asked for a pause
	ObservationsLost uint64
}

type counters struct {
	pending                                        atomic.Int64
	yes, no, dropped, attempts, retries, throttled atomic.Uint64
}

// Stats returns the current figures.
func (v *Validator) Stats() Stats {
	c := &v.counters
	s := Stats{
		Pending:     c.pending.Load(),
		Lookups:     v.prompt.lookups.Running() + v.patient.lookups.Running(),
		Connections: v.prompt.visits.Running() + v.patient.visits.Running(),
		Capacity:    v.Capacity(),
		Failing:     v.Failing(),
		SuffixList:  v.SuffixListDate(),
		Yes:         c.yes.Load(),
		No:          c.no.Load(),
		Dropped:     c.dropped.Load(),
		Attempts:    c.attempts.Load(),
		Retries:     c.retries.Load(),
		Throttled:   c.throttled.Load(),
	}
	s.ObservationBytes, s.ObservationsLost = v.observations.Usage()
	return s
}

// Failing is the field of Stats, at the cost of one load.
func (v *Validator) Failing() bool { return v.canary.failing.Load() }

// end counts a job or challenge as over, in one of the totals.
func (c *counters) end(total *atomic.Uint64) {
	total.Add(1)
	c.pending.Add(-1)
}
