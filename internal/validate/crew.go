package validate

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// reviewEvery is how soon the validator follows a change in its checkers' room.
const reviewEvery = 100 * time.Millisecond

// A crew is a validator's checkers. It gives each step to the one with the shortest
// queue, so that each gets as much as it can do.
type crew struct {
	resized func(total Room, checkers int) // called under mu

	mu     sync.Mutex
	all    []*hand
	total  Room
	usable atomic.Pointer[[]*hand] // the sound ones or, if there are none, all
}

// A hand is a checker, and what it has been given.
type hand struct {
	Checker
	sockets        atomic.Int64
	queued, visits atomic.Int64
}

// Hire adds a checker, until dismiss is called. The checker must then end, as lost,
// each step that it has and each that it is still given.
func (v *Validator) Hire(c Checker) (dismiss func()) {
	h := &hand{Checker: c}
	v.crew.review(func(all []*hand) []*hand { return append(all, h) })
	return func() {
		v.crew.review(func(all []*hand) []*hand { return slices.DeleteFunc(all, func(other *hand) bool { return other == h }) })
		v.primes.Forget() // It may have been dismissed for lying.
	}
}

func (c *crew) run(ctx context.Context) {
	for pace.For(ctx, reviewEvery) {
		c.review(slices.Clip)
	}
}

// review changes the crew, and sees what room it has.
func (c *crew) review(change func([]*hand) []*hand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all = change(c.all)
	var usable []*hand
	for _, failing := range []bool{false, true} {
		c.total = Room{Failing: failing}
		for _, h := range c.all {
			if room := h.Room(); failing || !room.Failing {
				h.sockets.Store(int64(room.Sockets))
				usable = append(usable, h)
				c.total.Unsure = c.total.Unsure || room.Unsure
				c.total.Sockets, c.total.Ahead, c.total.Paced = c.total.Sockets+room.Sockets, c.total.Ahead+room.Ahead, c.total.Paced || room.Paced
			}
		}
		if len(usable) > 0 {
			break
		}
	}
	if before := c.usable.Swap(&usable); before != nil {
		for _, h := range *before {
			if failing, can := h.Checker.(Recaller); can && !slices.Contains(usable, h) {
				go failing.Recall()
			}
		}
	}
	c.resized(c.total, len(usable))
}

func (c *crew) room() Room {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.total
}

// take is Checker.Take. With no checker the step is lost, a little later.
func (c *crew) take(s *Step, caller Caller) {
	var (
		best  *hand
		least int64
	)
	for _, h := range *c.usable.Load() {
		load := h.queued.Load() << 20
		if visits := h.visits.Load(); s.Kind == Visit && visits >= h.sockets.Load() {
			load += 1 << 60
		} else {
			load += visits
		}
		if best == nil || load < least {
			best, least = h, load
		}
	}
	if best == nil {
		time.AfterFunc(time.Second, func() {
			caller.Begun()
			caller.Done(&Result{Lost: true})
		})
		return
	}
	given := &given{Caller: caller, hand: best}
	if s.Kind == Visit {
		given.visits = 1
	}
	best.queued.Add(1)
	best.visits.Add(given.visits)
	best.Take(s, given)
}

// given is a Caller that keeps a hand's counts.
type given struct {
	Caller
	hand   *hand
	visits int64
}

func (g *given) Begun() {
	g.hand.queued.Add(-1)
	g.Caller.Begun()
}

func (g *given) Done(r *Result) {
	g.hand.visits.Add(-g.visits)
	g.Caller.Done(r)
}
