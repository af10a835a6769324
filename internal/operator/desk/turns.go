package desk

import (
	"context"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/request"
)

const (
	// arrivalTime is long enough for what has had its turn to reach the other operators, and their pulses to tell of it.
	arrivalTime = 500 * time.Millisecond
	// probeEvery is how often there is a turn however many names lag. It shows whether the
	// other operators are slow, or only some sites are slow to them.
	probeEvery = time.Second
	// turnsAtOnce bounds how long the lock is held.
	turnsAtOnce = 256
)

type place = line.Place[waiter]

// A waiter is what a desk keeps with a place.
type waiter struct {
	names  []string // while its owner is calling
	method request.Method
	claims *claims // once it has met a crowded host

	// For a native request:
	request *request.Request // while its owner is calling
	id      request.ID
	seats   seats

	turn       func(granted bool) // for an order, until it leaves or is called
	due        *time.Timer        // likewise
	passedOver bool               // it was overdue while its turn was being claimed
}

func (w *waiter) calling() bool { return len(w.seats) > 0 || w.turn != nil }

func isOrder(p *place) bool { return p.Ticket == line.Ticket{} }

func (d *Desk) giveTurns(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.turnsDue:
		}
		crowded := d.with.Validator.Crowded()
		d.step(func() {
			d.rescue(time.Now())
			turns := d.nextTurns()
			if !crowded {
				d.letIn(turns...)
				return
			}
			for _, p := range turns {
				if p.Value.claims == nil {
					go d.locate(ctx, p, p.Value.names)
				} else {
					d.claim(p)
				}
			}
		})
	}
}

// room needs mu.
func (d *Desk) room(now time.Time) int {
	if d.hasEnough(now) {
		return 0
	}
	room := d.credit - d.given
	if now.Sub(d.lastTurn) < probeEvery {
		if room -= d.lagging + d.machine.Lag(); d.machine.Outruns() {
			return 0
		}
	}
	return room
}

// hasEnough reports whether more turns would only have requests spend their lifetimes waiting, if the other
// doors are like this one. What is under way may fill the open batch, or be more than half a lifetime
// would finish, at the recent pace plus a crawl. What is slower than a span does not count. It needs mu.
func (d *Desk) hasEnough(now time.Time) bool {
	p := d.machine.Policy
	doors, underWay := d.checks.doorsLike(len(p.Operators)), d.unused+min(d.machine.UnderWay(), d.admitted.Sum(now))
	half := time.Duration(p.Lifetime-1) * p.Period / 2
	finishable := int(float64(d.finished.Sum(now)) * max(half.Seconds()/line.Span.Seconds(), 1))
	return max(underWay, d.given-d.arrived)*doors >= d.allowance.Left.Requests ||
		(underWay-finishable)*max(doors, p.Faults()+1) >= line.Crawl(half)
}

// fits reports whether there are sockets for an owner of some standing. It needs mu.
func (d *Desk) fits(s line.Standing) bool { return d.fit[s] > d.given }

// nextTurns takes from the line as many places as there is room for. It needs mu.
func (d *Desk) nextTurns() (turns []*place) {
	now := time.Now()
	for d.line.Sweep(now); d.room(now) > 0; {
		p := d.line.Next(now, d.fits)
		if p == nil {
			break
		}
		d.countUnused(p, 1)
		d.turned.Add(now, p.Names)
		if d.given, d.lastTurn, turns = d.given+p.Names, now, append(turns, p); len(turns) == turnsAtOnce {
			pace.Wake(d.turnsDue)
			break
		}
	}
	if d.line.Len() > 0 && (d.room(now) <= 0 || !d.fits(line.Failed)) {
		d.checks.busyAt = now
	}
	return turns
}

// countUnused needs mu.
func (d *Desk) countUnused(p *place, turns int) {
	if !isOrder(p) {
		d.unused += turns
	}
}

// letIn uses the turns of places whose owners are still there. It needs a step.
func (d *Desk) letIn(turns ...*place) {
	names := 0
	for _, p := range turns {
		switch d.countUnused(p, -1); {
		case p.Value.turn != nil:
			d.grant(p)
		case !p.Value.calling() || !d.admit(p):
			d.given -= p.Names
			pace.Wake(d.turnsDue)
			continue
		}
		names += p.Names
		d.metersOf(p).waits.Observe(time.Since(p.Joined()).Seconds())
	}
	if names > 0 {
		time.AfterFunc(arrivalTime, func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			d.arrived += names
		})
	}
}

// join needs mu.
func (d *Desk) join(p *place) {
	if dropped := d.line.Join(time.Now(), p); dropped != nil {
		d.drop(dropped)
	}
	pace.Wake(d.turnsDue)
}

// drop tells the owner of a place that the line has no room for it. It needs mu.
func (d *Desk) drop(p *place) {
	d.leaveHost(p)
	d.metersOf(p).dropped.Inc()
	d.with.Refused(1)
	if turn := p.Value.end(); turn != nil {
		go turn(false)
	}
	p.Value.seats.end(errFull())
}
