package desk

import (
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// arrivalTime is long enough for an order's challenges to reach the other operators.
const arrivalTime = 500 * time.Millisecond

// probeEvery is how often an order has a turn however many names lag. It shows whether the
// other operators are slow, or only some sites are slow to them.
const probeEvery = time.Second

// busySpans outlasts the sockets that silent sites took while there was last room.
const busySpans = 8

// Join implements line.Orders.
func (d *Desk) Join(o line.Owner, names []string, visited bool, turn func(granted bool)) (leave func() bool) {
	p := &place{Owner: o, Names: len(names), Value: waiter{names: names, visited: visited, turn: turn}}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.join(&d.orders, p)
	return func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		inTime := p.Value.turn != nil
		p.Value.turn = nil
		d.orders.Leave(p)
		return inTime
	}
}

// grant gives an order its turn, unless it has left.
func (d *Desk) grant(p *place) {
	d.mu.Lock()
	turn := p.Value.turn
	if p.Value.turn = nil; turn == nil {
		d.orders.given -= p.Names
	}
	d.mu.Unlock()
	if turn == nil {
		return
	}
	d.orders.waits.Observe(time.Since(p.Joined()).Seconds())
	time.AfterFunc(arrivalTime, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.orders.arrived += p.Names
	})
	turn(true)
}

// Expect implements line.Orders. A line stands still for many seconds when silent sites have the
// sockets, and then empties. So it is not taken to be over twice as long as it has lasted.
func (d *Desk) Expect(o line.Owner) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	return min(d.orders.Expect(now, o), 2*d.orders.Age(now))
}

// Standing implements line.Orders.
func (d *Desk) Standing(o line.Owner) line.Standing {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.record.Standing(o)
}

// Note implements line.Orders.
func (d *Desk) Note(o line.Owner, passed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.record.Note(o, passed)
}

// Lag implements line.Orders.
func (d *Desk) Lag(names int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.challenges.lagging += names
}

// Busy implements line.Orders.
func (d *Desk) Busy() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.challenges.busyAt) < busySpans*d.challenges.started.Span
}

// Up implements line.Orders.
func (d *Desk) Up() policy.Set {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.up
}

// challenges counts those at this operator's validator, from every door.
type challenges struct {
	waiting       int
	byDoor        [policy.MaxOperator + 1]int // of those waiting
	trying        line.ByDoor                 // that have no verdict yet
	came, started line.Recent

	lagging int // of this door's own
	busyAt  time.Time
}

// room returns what each of so many doors may add.
//
// While the validator has no queue, a name that still waits after a span is waiting for its
// own site or name servers. Anyone can order such names, so they take no room.
func (c *challenges) room(v line.Validator, doors int) (room line.ByDoor) {
	now, waiting := time.Now(), c.waiting
	if !v.Queued {
		waiting = min(waiting, c.came.Sum(now))
	}
	started, floor := c.started.Sum(now), v.Floor(3*c.started.Span)
	if v.Queued && waiting > floor {
		c.busyAt = now
	}
	for door, own := range c.byDoor {
		room[door] = v.Room(line.Against(waiting, own, doors), started, floor)
	}
	return room
}

// Trying returns each door's challenges that have no verdict here yet.
func (d *Desk) Trying() line.ByDoor {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.challenges.trying
}

// Watch counts a challenge as waiting until it starts or ends. The validator must be
// given the challenge that it returns.
func (d *Desk) Watch(c validate.Challenge) validate.Challenge {
	count := func(trying, waiting, started int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		now, all := time.Now(), &d.challenges
		all.waiting += waiting
		all.byDoor[c.Door] += waiting
		all.trying[c.Door] += trying
		all.came.Add(now, max(waiting, 0))
		all.started.Add(now, started)
	}
	count(1, 1, 0)
	var once sync.Once
	watched := c
	watched.Started = func() {
		if once.Do(func() { count(0, -1, 1) }); c.Started != nil {
			c.Started()
		}
	}
	watched.Done = func(v request.Verdict) {
		waiting := 0
		once.Do(func() { waiting = -1 })
		count(-1, waiting, 0)
		c.Done(v)
	}
	return watched
}
