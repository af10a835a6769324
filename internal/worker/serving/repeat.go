package serving

import (
	"crypto/sha256"
	"net/http"
	"sync"
	"time"
)

// When a worker or its link is lost, its calls are sent again, by the worker or by a load
// balancer. Their nonces are spent, and some clients give up at badNonce. So the core
// knows each call by its digest until the client has its answer, and serves it again
// if that answer was lost. A client that got no answer could have done the same. A call that
// acts once, and has succeeded, would find its own work done. It gets the lost answer instead.

const (
	// repeatTime is how long after its loss a call may be repeated.
	repeatTime = 30 * time.Second
	// lossTime is longer than it takes to find that a link is dead.
	lossTime = 5 * time.Second
	// lostCost is the memory of a visit that is kept only to know its repeat.
	lostCost = 1 << 10
)

type digest [sha256.Size]byte

// digestOf leaves out the URL, which the body has under its signature.
func digestOf(c *call) digest { return sha256.Sum256(c.Body) }

// spent has the visits that have redeemed a nonce and are not forgotten.
type spent struct {
	mu     sync.Mutex
	visits map[digest]*visit
}

// replace puts next in the place of old, either of which may be nil, and reports whether old had it.
func (s *spent) replace(d digest, old, next *visit) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.visits[d] != old:
		return false
	case next == nil:
		delete(s.visits, d)
	default:
		s.visits[d] = next
	}
	return true
}

func (s *spent) remove(v *visit) { s.replace(v.digest, v, nil) }

func (s *spent) find(d digest) *visit {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.visits[d]
}

func (v *visit) Spent() { v.shift.spent.replace(v.digest, nil, v) }

// ServeHTTP looks for a lost answer first, since a handler may refuse a call before it comes to its nonce.
func (v *visit) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if v.settled == nil || v.Repeats() || v.kept == nil {
		v.shift.handler.ServeHTTP(w, r)
	}
}

// Repeats is false if the visit has a lost answer, which then takes the place of the handler's refusal.
func (v *visit) Repeats() bool {
	if v.repeats {
		return v.kept == nil
	}
	first := v.shift.spent.find(v.digest)
	if first == nil || first.shift == v.shift {
		return false
	}
	if !first.awaited.Swap(true) { // so that replays of one call cannot fill the memory
		select {
		case <-first.over:
		case <-v.ctx.Done():
		case <-time.After(lossTime):
		}
	}
	select {
	case <-first.over:
		v.began = first.began
		v.repeats = first.lost && v.shift.spent.replace(v.digest, first, v)
	default:
	}
	if v.repeats && v.settled != nil && first.settled != nil {
		select {
		case <-first.settled:
			v.kept = first.kept
		case <-v.ctx.Done():
		}
	}
	return v.repeats && v.kept == nil
}
