package statuspage

import (
	"sync"
	"time"
)

// outages is what this server has seen of the latest stop. Each survey from first to last has found no quorum.
type outages struct {
	mu          sync.Mutex
	first, last time.Time
}

// stoppedSince takes in a survey, and returns since when each has found issuance stopped, or zero.
// Issuance may have resumed between two, unless they are as close as an open page makes them and the operators do not say that it did.
func (o *outages) stoppedSince(now *situation) time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case now.heard > 0 && !now.issuesNothing():
		o.first = time.Time{}
	case o.first.IsZero() || now.time.Sub(o.last) > 2*followFront*time.Second || now.apart > 0 && now.apart < now.time.Sub(o.last):
		o.first = now.time
	}
	o.last = now.time
	return o.first
}
