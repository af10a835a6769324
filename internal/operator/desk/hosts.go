package desk

import (
	"context"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/validate"
)

// One host that takes few checks would fill everyone's room. So a place whose host has a queue gives its turn back,
// and waits in that host's own line, where it costs nothing. When the host has room for it, it has the next turn.
// Sites that linger wait likewise, in one line for the sockets.

// hostQueue is how long names may queue at a busy host once they have had their turns.
const hostQueue = 2 * line.Span

// A hostLine has a stand-in for each place that waits for one target. The places are paused meanwhile.
type hostLine struct {
	*line.Line[*place]
	target validate.Target
}

// claims are the room that a place still needs at crowded targets.
type claims struct {
	demands []validate.Demand
	lingers bool      // it had one on the sockets
	at      *hostLine // that of the first, while the place waits there
	standIn line.Place[*place]
}

func (c *claims) waits() bool { return c != nil && c.standIn.Waiting() }

// locate finds where the names of a place that has a turn would go.
func (d *Desk) locate(ctx context.Context, p *place, names []string) {
	demands := d.with.Validator.Demands(ctx, names, p.Value.method)
	d.step(func() {
		if len(demands) == 0 {
			d.letIn(p)
			return
		}
		p.Value.claims = &claims{demands: demands, lingers: demands[len(demands)-1].Kind == validate.LongSockets}
		d.claim(p)
	})
}

// claim uses a turn, unless one of its targets has no room, or has others waiting. It needs a step.
func (d *Desk) claim(p *place) {
	for c := p.Value.claims; len(c.demands) > 0; {
		if h := d.hosts[c.demands[0].Target]; h != nil && h.Len() > 0 || !d.claimNext(p) {
			d.rest(p)
			return
		}
	}
	d.letIn(p)
}

// claimNext reports whether a place has got room for its next demand. No front door knows yet what the
// others have let in, so it takes each of its own names to stand for one at each door like it. It needs mu.
func (d *Desk) claimNext(p *place) bool {
	c := p.Value.claims
	demand := c.demands[0]
	demand.Names *= d.checks.doorsLike(len(d.machine.Policy.Operators))
	if !d.with.Validator.Claim(demand, p.Standing().Part(d.mayQueue(p))) {
		return false
	}
	c.demands = slices.Delete(c.demands, 0, 1)
	return true
}

// mayQueue needs mu.
func (d *Desk) mayQueue(p *place) time.Duration {
	if isOrder(p) {
		return hostQueue
	}
	return min(hostQueue, d.machine.Policy.Period/4) // It may have only a period to live.
}

// rest takes a turn back, and has its place wait for its next target. It needs mu.
func (d *Desk) rest(p *place) {
	now, c := time.Now(), p.Value.claims
	d.given -= p.Names
	d.turned.Add(now, -p.Names)
	d.countUnused(p, -1)
	pace.Wake(d.turnsDue)
	if !p.Value.calling() {
		return
	}
	if d.line.Restore(now, p); !p.Waiting() {
		d.drop(p)
		return
	}
	if p.Value.passedOver {
		p.Value.passedOver, d.overdue = false, append(d.overdue, p)
	}
	d.line.Pause(p)
	target := c.demands[0].Target
	if d.hosts[target] == nil {
		d.hosts[target] = &hostLine{line.New[*place](2*maxPlaces, d.record, d.with.Weigh), target}
		d.serveLater(d.hosts[target])
	}
	c.at, c.standIn = d.hosts[target], line.Place[*place]{Owner: p.Owner, Ticket: p.Ticket, Names: c.demands[0].Names, Value: p}
	if former := c.at.Find(p.Ticket); former != nil { // The request has had another place, and lost it.
		c.at.Leave(former)
	}
	if dropped := c.at.Join(now, &c.standIn); dropped != nil {
		d.wake(dropped.Value)
	}
	d.putOff(p)
}

// serveLater needs mu.
func (d *Desk) serveLater(h *hostLine) {
	time.AfterFunc(timerTick, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.serve(h); h.Len() > 0 {
			d.serveLater(h)
		} else {
			delete(d.hosts, h.target)
		}
	})
}

// serve wakes as many places as a target has room for. It needs mu.
func (d *Desk) serve(h *hostLine) {
	now := time.Now()
	h.Sweep(now)
	for next := h.First(now); next != nil && d.claimNext(next.Value); next = h.First(now) {
		d.wake(h.Take(now).Value)
	}
}

// wake lets a place have turns again. It needs mu.
func (d *Desk) wake(p *place) {
	if p.Waiting() && p.Value.calling() {
		d.line.Back(time.Now(), p)
		pace.Wake(d.turnsDue)
	}
}

// awayFromHost, backAtHost and leaveHost have a place's stand-in, if any, follow it. They need mu.
func (d *Desk) awayFromHost(p *place) {
	if c := p.Value.claims; c.waits() {
		c.at.Away(time.Now(), &c.standIn)
	}
}

func (d *Desk) backAtHost(p *place) {
	if c := p.Value.claims; c.waits() {
		c.at.Back(time.Now(), &c.standIn)
		d.line.Pause(p)
	}
}

func (d *Desk) leaveHost(p *place) {
	if c := p.Value.claims; c.waits() {
		c.at.Leave(&c.standIn)
	}
}
