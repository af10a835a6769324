package validate

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// Stats is a Validator's state, and its totals since it was made.
type Stats struct {
	Pending     int64 // jobs and challenges that have no last verdict yet
	Lookups     int   // names that are waiting for the resolver
	Connections int   // names that are waiting for a site
	// Scarce is what names are waiting for: "cpu", "sockets", "resolver", "hosts" or nothing.
	Scarce string
	// Failing says that the resolver or network of every checker is, or that there is none,
	// so that the operator is giving no verdict on names that do not answer.
	Failing          bool
	ObservationBytes int64
	SuffixList       time.Time // when the list in force was published

	Yes              uint64
	No               uint64 // last verdicts only
	Dropped          uint64 // jobs that became unwanted
	Started          uint64 // names
	Attempts         uint64 // at a name
	Retries          uint64
	Throttled        uint64 // attempts at which a site asked for a pause
	ObservationsLost uint64
}

type counters struct {
	pending                                                 atomic.Int64
	yes, no, dropped, started, attempts, retries, throttled atomic.Uint64

	mu      sync.Mutex
	lately  line.Recent // of those started
	counted uint64      // in lately
}

// Stats returns the current figures.
func (v *Validator) Stats() Stats {
	c := &v.counters
	lookups, visits := v.prompt.lookups.State(), v.prompt.visits.State()
	s := Stats{
		Pending:     c.pending.Load(),
		Lookups:     lookups.Running + v.patient.lookups.State().Running,
		Connections: visits.Running + v.patient.visits.State().Running,
		Started:     c.started.Load(),
		Failing:     v.Failing(),
		SuffixList:  v.SuffixListDate(),
		Yes:         c.yes.Load(),
		No:          c.no.Load(),
		Dropped:     c.dropped.Load(),
		Attempts:    c.attempts.Load(),
		Retries:     c.retries.Load(),
		Throttled:   c.throttled.Load(),
	}
	switch {
	case visits.Full:
		s.Scarce = "sockets"
	case lookups.Full, lookups.Behind && v.crew.room().Paced:
		s.Scarce = "resolver"
	case lookups.Behind, visits.Behind:
		s.Scarce = "cpu"
	case lookups.Crowded, visits.Crowded:
		s.Scarce = "hosts"
	}
	s.ObservationBytes, s.ObservationsLost = v.observations.Usage()
	return s
}

// Queued reports whether names are waiting for anything but their own hosts and name servers.
func (v *Validator) Queued() bool {
	lookups, visits := v.prompt.lookups.State(), v.prompt.visits.State()
	return lookups.Full || lookups.Behind || visits.Full || visits.Behind
}

// Aside returns how many names have yet to start only because their hosts throttle.
func (v *Validator) Aside() int { return v.prompt.visits.State().Aside }

// Visits returns the state of the sockets for first visits.
func (v *Validator) Visits() line.Sockets {
	visits, c := v.prompt.visits.State(), &v.counters
	c.mu.Lock()
	defer c.mu.Unlock()
	now, started := time.Now(), c.started.Load()
	c.lately.Add(now, int(started-c.counted))
	c.counted = started
	return line.Sockets{All: visits.Slots, Wanted: visits.Running + visits.Waiting, Started: c.lately.Sum(now)}
}

// Failing is the field of Stats.
func (v *Validator) Failing() bool { return v.crew.room().Failing }

// end counts a job or challenge as over, in one of the totals.
func (c *counters) end(total *atomic.Uint64) {
	total.Add(1)
	c.pending.Add(-1)
}
