package statuspage

import (
	"context"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
)

// outages is what this server has seen of stops since it started. The log cannot say who held a batch up:
// everyone signs it once they have agreed, and those who return may outrun those who stayed.
type outages struct {
	mu     sync.Mutex
	absent map[uint64]policy.Set // by batch, while it was overdue
	// Each survey from first to last has found no quorum.
	first, last time.Time
}

// overdue is how long after its close a batch is plainly held up. Every copy is behind for a moment.
func overdue(p *policy.Policy) time.Duration { return min(time.Minute, max(p.Period, 5*time.Second)) }

// Run notes who is absent whenever a batch is overdue, until ctx ends. It asks the operators once for each such batch.
func (s *Page) Run(ctx context.Context) {
	p := s.Store.Policy()
	for {
		n := p.OpenBatch(s.Now().Add(-overdue(p)))
		if !pace.For(ctx, p.Close(n).Add(overdue(p)).Sub(s.Now())) {
			return
		}
		if s.Store.Count() > n {
			continue
		}
		if now := s.survey(time.Time{}); now.published <= n && now.heard > p.Faults() {
			s.outages.noteAbsent(p, n, now.those(unreachable, recovering, failing))
		}
	}
}

func (o *outages) noteAbsent(p *policy.Policy, batch uint64, absent policy.Set) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.absent == nil {
		o.absent = make(map[uint64]policy.Set)
	}
	o.absent[batch] = absent
	for n := range o.absent {
		if n+uint64(p.WindowLength) < batch {
			delete(o.absent, n)
		}
	}
}

func (o *outages) absentFrom(batch uint64) policy.Set {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.absent[batch]
}

// stoppedSince takes in a survey, and returns since when each has found issuance stopped, or zero.
// Nobody knows what happened between two that are far apart.
func (o *outages) stoppedSince(now *situation) time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case now.heard > 0 && !now.stopped():
		o.first = time.Time{}
	case o.first.IsZero() || now.time.Sub(o.last) > time.Minute:
		o.first = now.time
	}
	o.last = now.time
	return o.first
}
