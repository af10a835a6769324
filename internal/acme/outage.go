package acme

import (
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
)

// longOutage outlasts a restart. After it a held call would most likely be refused in the end, and its owner could be at another door.
const longOutage = time.Minute

// leastOutage is longer than a round takes at a door that is in touch.
const leastOutage = 3 * time.Second

// An outage is the time for which calls have found the door closed. It is safe for concurrent use.
type outage struct {
	mu          sync.Mutex
	first, last time.Time
}

// closed returns why this door takes no new order, or nil, and whether that has long been so. One that is
// catching up takes them, and they wait in its line, where stock clients are patient.
func (s *Server) closed() (why *api.RetryError, long bool) {
	why, _ = errors.AsType[*api.RetryError](s.Issuer.Closed())
	if s.Issuer.CatchingUp() {
		why = nil
	}
	o, now := &s.outage, time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	if why == nil || now.Sub(o.last) > holdPoll { // It may have been open meanwhile.
		o.first = now
	}
	o.last = now
	return why, now.Sub(o.first) >= longOutage
}
