package desk

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/policy"
)

// busySpans outlasts the sockets that silent sites took while there was last room.
const busySpans = 8

// Join implements line.Orders.
func (d *Desk) Join(o line.Owner, names []string, visited bool, turn func(granted bool)) (leave func() bool) {
	p := &place{Owner: o, Names: len(names), Value: waiter{names: names, visited: visited, turn: turn}}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.join(p)
	return func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		inTime := p.Value.turn != nil
		p.Value.turn = nil
		d.line.Leave(p)
		return inTime
	}
}

// grant gives an order its turn. It needs mu.
func (d *Desk) grant(p *place) {
	go p.Value.turn(true)
	p.Value.turn = nil
}

// Expect implements line.Orders. A line stands still for many seconds when silent sites have the
// sockets, and then empties. So it is not taken to be over twice as long as it has lasted.
func (d *Desk) Expect(o line.Owner) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	return min(d.line.Expect(now, o), 2*d.line.Age(now))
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
	d.lagging += names
}

// Busy implements line.Orders.
func (d *Desk) Busy() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.checks.busyAt) < busySpans*line.Span
}

// Up implements line.Orders.
func (d *Desk) Up() policy.Set {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.machine.Able
}
