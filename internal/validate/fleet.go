package validate

import (
	"hash/maphash"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
)

// An operator counts for an order only if it passes every name, so the rare faults of a fleet of web servers add up:
// at one visit in a hundred, most operators would fail an order of a hundred names. So a failed visit is repeated at
// once, and one that hangs gets a second beside it. The order's passes pay for those, and a site that is wrong has none.

const (
	// maxLooks is how many visits to one name may be repeated so.
	maxLooks = 3
	// An order has one repeat before any pass, and a second if it has manyNames.
	manyNames = 10
)

// fleets has what the names of recent orders have shown. An order that is forgotten starts afresh.
// The zero value is empty, and it is safe for concurrent use.
type fleets struct {
	mu     sync.Mutex
	orders [1 << 15]fleet
}

type fleet struct {
	tag             uint32
	passes, repeats uint8
}

// with calls f for an order of several names, and returns false for any other.
func (all *fleets) with(o *order, f func(*fleet) bool) bool {
	if o.size < 2 {
		return false
	}
	hash := maphash.Comparable(o.v.seed, o.hash)
	all.mu.Lock()
	defer all.mu.Unlock()
	found, tag := &all.orders[hash%uint64(len(all.orders))], uint32(hash>>32)
	if found.tag != tag {
		*found = fleet{tag: tag}
	}
	return f(found)
}

func (all *fleets) passed(o *order) {
	all.with(o, func(f *fleet) bool {
		f.passes = min(f.passes+1, o.size)
		return true
	})
}

// repeat reports whether an order may have one more visit, which it then counts. Before any pass, that is only
// for a failure which would be final, since another is retried anyway.
func (all *fleets) repeat(o *order, final bool) bool {
	return all.with(o, func(f *fleet) bool {
		free := 1 + min(o.size/manyNames, 1)
		if f.repeats >= free+f.passes || !final && f.passes == 0 {
			return false
		}
		f.repeats++
		return true
	})
}

// looksAgain reports whether a failed visit is to be repeated at once. The next connection may reach another server.
func (c *check) looksAgain(r *Result) bool {
	o, cause := c.order, r.Failure.Cause
	if c.addresses == nil || r.Ours || cause != challenge.Final && cause != challenge.Passing ||
		c.looks == maxLooks || !o.hasTime(0) || o.refused() || !o.v.fleets.repeat(o, cause == challenge.Final) {
		return false
	}
	c.looks++
	o.v.counters.retries.Add(1)
	return true
}

// A hedge is a glance that races a visit which lingers.
type hedge struct {
	*glance
	timer *time.Timer
}

// planHedge is for a first visit that has just begun.
func (c *check) planHedge() {
	o, v := c.order, c.order.v
	if o.size < 2 || c.unheard {
		return
	}
	g := newGlance(c, c.host)
	g.hedges = true
	g.step.Attempt++
	c.hedge = &hedge{g, time.AfterFunc(v.linger()/2, func() {
		if v.fleets.repeat(o, false) {
			v.queueGlance(v.glances.longer, g)
		}
	})}
}

// endHedge reports whether the visit that has ended still has its check, since no hedge has passed.
func (c *check) endHedge() bool {
	h := c.hedge
	if c.hedge = nil; h == nil {
		return true
	}
	h.timer.Stop()
	return !h.taken.Swap(true)
}
