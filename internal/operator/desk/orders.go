package desk

import (
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// busySpans outlasts the sockets that silent sites took while there was last room.
const busySpans = 8

// Join implements line.Orders.
func (d *Desk) Join(o line.Owner, names []string, method request.Method, turn func(granted bool)) (leave func() bool) {
	p := &place{Owner: o, Names: len(names), Value: waiter{names: names, method: method, turn: turn}}
	d.mu.Lock()
	defer d.mu.Unlock()
	p.Value.due = time.AfterFunc(line.Patience, func() { d.fallDue(p) })
	d.join(p)
	return func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.line.Leave(p)
		d.leaveHost(p)
		return p.Value.end() != nil
	}
}

// grant gives an order its turn. It needs mu.
func (d *Desk) grant(p *place) {
	go p.Value.end()(true)
}

// end returns what tells an order of its turn, unless it has left or been told.
func (w *waiter) end() (turn func(bool)) {
	if turn, w.turn = w.turn, nil; turn != nil {
		w.due.Stop()
	}
	return turn
}

// fallDue notes an order that has waited for longer than the door expected when it took it.
func (d *Desk) fallDue(p *place) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.overdue = append(d.overdue, p)
	pace.Wake(d.turnsDue)
}

// rescue lets overdue orders in with no room, since their clients are about to give up. They take
// the time of those that have had their turns, so they get only a crawl and a small part of the turns. It needs a step.
func (d *Desk) rescue(now time.Time) {
	const part = 8
	for ; len(d.overdue) > 0; d.overdue[0], d.overdue = nil, d.overdue[1:] {
		p, operators := d.overdue[0], d.machine.Policy
		if p.Value.passedOver = !p.Waiting(); !p.Waiting() || d.record.Standing(p.Owner) == line.Failed {
			continue
		}
		if c := p.Value.claims; c.waits() && d.with.Validator.Serves(c.at.target) { // It would only wait at every operator.
			p.Value.due.Reset(line.Span)
			continue
		}
		if d.machine.Able.Len() < operators.Quorum || d.rescued.Sum(now) >= line.Crawl(line.Span)/len(operators.Operators)+max(d.turned.Sum(now), 0)/part {
			return
		}
		d.line.Leave(p)
		d.leaveHost(p)
		d.given += p.Names
		d.rescued.Add(now, p.Names)
		d.letIn(p)
	}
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
