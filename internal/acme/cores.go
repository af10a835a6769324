package acme

import (
	"container/list"
	"strings"
	"sync"
	"time"
)

// A rank says which call goes first when the CPU is short: the nearer its order is to
// a certificate, the sooner. More load must never mean fewer certificates.
type rank int

const (
	finishing rank = iota // a finalize, a download, a revocation
	validating
	polling
	starting // a new order, and all about accounts
	ranks
)

func rankOf(pattern string) rank {
	switch is := func(path string) bool { return strings.HasPrefix(pattern, path) }; {
	case is(pathFinalize), is(pathCertificate), is(pathRevoke):
		return finishing
	case is(pathChallenge), is(pathAuthz):
		return validating
	case is(pathOrder):
		return polling
	}
	return starting
}

// oldestEvery is how often a core goes to the call that has waited longest, whatever its rank.
// Anyone can make calls of any rank, and a flood of them must not stop all new orders.
const oldestEvery = 16

// pollQueue is how long a poll waits for a core. Each keeps a file open meanwhile, and all
// the owners of a batch would leave none for a new order.
const pollQueue = time.Second

// cores is a semaphore whose waiters go by rank, and then in order. It is safe for concurrent use.
type cores struct {
	mu      sync.Mutex
	free    int
	waiting [ranks]list.List // of waiter
	// How many calls have had to wait, and how many of those have been given a core.
	came, served int
}

type waiter struct {
	serial int
	given  chan struct{}
}

// compute waits for the close, and for a core, and returns what gives that back. Only a call that
// would start something is refused for want of one. Any other goes ahead at its deadline.
func (s *Server) compute(r rank, deadline time.Time) (release func(), err error) {
	s.Issuer.GiveWay()
	if soon := time.Now().Add(pollQueue); r == polling && soon.Before(deadline) {
		deadline = soon
	}
	switch {
	case s.cores.take(r, deadline):
		return s.cores.release, nil
	case r == starting:
		return nil, tryLater(s.pause(), "this operator is busy with orders that are under way")
	}
	return func() {}, nil
}

// take reports whether it got a core by the deadline.
func (c *cores) take(r rank, deadline time.Time) bool {
	c.mu.Lock()
	if c.free > 0 {
		c.free--
		c.mu.Unlock()
		return true
	}
	given := make(chan struct{}, 1)
	c.came++
	place := c.waiting[r].PushBack(waiter{c.came, given})
	c.mu.Unlock()
	select {
	case <-given:
		return true
	case <-time.After(time.Until(deadline)):
		c.mu.Lock()
		defer c.mu.Unlock()
		c.waiting[r].Remove(place)
		return len(given) > 0
	}
}

func (c *cores) release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var next *list.List
	first := func(l *list.List) int { return l.Front().Value.(waiter).serial }
	for r := range ranks {
		if l := &c.waiting[r]; l.Len() > 0 && (next == nil || (c.served+1)%oldestEvery == 0 && first(l) < first(next)) {
			next = l
		}
	}
	if next == nil {
		c.free++
		return
	}
	c.served++
	next.Remove(next.Front()).(waiter).given <- struct{}{}
}
