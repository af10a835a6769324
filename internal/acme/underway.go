package acme

import (
	"maps"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/mtc"
)

// nextCall is how long after an answer, and its Retry-After, a client's next call is expected. certbot sleeps for 3 s.
const nextCall = 4 * time.Second

// underWay has the orders whose clients are calling, for a stop to wait for. It is safe for concurrent use.
type underWay struct {
	mu     sync.Mutex
	orders map[mtc.Hash]activity
	swept  time.Time
}

type activity struct{ first, until time.Time }

// expect notes that an order's client is there for so long. Zero says that it is done.
func (u *underWay) expect(id mtc.Hash, d time.Duration) {
	now := time.Now()
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.orders == nil {
		u.orders = map[mtc.Hash]activity{}
	}
	if now.Sub(u.swept) > nextCall {
		u.swept = now
		maps.DeleteFunc(u.orders, func(_ mtc.Hash, a activity) bool { return now.After(a.until) })
	}
	if a, known := u.orders[id]; d == 0 {
		delete(u.orders, id)
	} else if known {
		u.orders[id] = activity{a.first, now.Add(d)}
	} else {
		u.orders[id] = activity{now, now.Add(d)}
	}
}

// answered notes what a client will do after an answer about its order.
func (u *underWay) answered(id mtc.Hash, out response) {
	switch _, downloaded := out.body.(chain); {
	case downloaded, out.untilClose:
		u.expect(id, 0)
	case out.poll != nil:
		u.expect(id, holdPoll)
	default:
		u.expect(id, min(out.retryAfter, holdPoll)+nextCall)
	}
}

// UnderWay counts the orders that were first seen before a moment, and whose clients are in a call or about to make one.
func (s *Server) UnderWay(before time.Time) (orders int) {
	u, now := &s.underWay, time.Now()
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, a := range u.orders {
		if a.first.Before(before) && now.Before(a.until) {
			orders++
		}
	}
	return orders
}
