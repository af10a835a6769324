package validate

import (
	"net/netip"
	"strings"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/schedule"
	"github.com/lantern-trust/lantern/request"
)

// A check is the attempts at one name. It is in one pool, timer or checker at a time.
type check struct {
	order *order
	index uint8 // in the order's names

	failures uint8 // attempts that count towards maxFailures
	silences uint8 // those of them that timed out
	unheard  bool  // one of those was a visit
	looks    uint8 // failed visits that were repeated at once, and do not count
	refusals refusals
	started  bool // its order has been told
	// It has waited for the resolver's cache to let go of these records.
	freshCAA, freshTXT bool

	// What this attempt's lookups found. With addresses, the visit is next.
	dnssec    bool
	records   []string
	addresses []netip.Addr
	route     []netip.Addr // those of them that the visit is to try

	host uint64 // the key of those

	leads atomic.Pointer[convoy]
	hedge *hedge         // of the visit that is under way
	turn  *schedule.Turn // while a checker has its step
}

func (c *check) name() string { return c.order.names[c.index] }

// Priority lets a name that has been silent once go before those that stay so.
func (c *check) Priority() schedule.Priority {
	priority := c.order.priority()
	if c.silences > 1 {
		return max(priority, schedule.Spare)
	}
	return priority
}

func (c *check) Drop() {
	if c.order.abandon(); c.leads.Load() != nil {
		go c.disband(new(Result))
	}
}

// enqueue puts the check in the pool for its next step.
func (c *check) enqueue() {
	v := c.order.v
	if c.addresses != nil {
		if c.route = c.addresses; c.refusals.count%wholeEvery < wholeEvery-1 {
			c.route = v.route(c.addresses)
		}
		if host := v.hostKey(c.route); len(c.route) < len(c.addresses) || !c.follows(host) {
			c.enqueueVisit(host)
		}
		return
	}
	// Name servers fail for many names at once, and a lookup takes no socket. So its
	// first retry does not queue with the names that are silent for good.
	c.order.askers.add(c.tier(c.silences > 1).lookups, c, c.ticket(v.domainKey(c.name())))
}

func (c *check) enqueueVisit(host uint64) {
	v, pool, ticket := c.order.v, c.tier(c.unheard).visits, c.ticket(host)
	if c.host, ticket.Again = host, c.started; c.refusals.count > 0 {
		ticket.Ahead = v.service(host) >= schedule.Serving // The other operators have got this far.
	}
	if c.failures == 0 {
		c.order.delay.host.Store(host)
	}
	if sockets := pool.State(); !c.unheard && sockets.Running+sockets.Waiting >= sockets.Slots && !pool.Paces(host) {
		c.order.askers.add(pool, v.glanceAt(c, host), ticket)
	} else {
		c.order.askers.add(pool, c, ticket)
	}
}

func (c *check) tier(patient bool) tier {
	if patient {
		return c.order.v.patient
	}
	return c.order.v.prompt
}

// retrying is the group of all doors' jobs that have only failed so far. Nearly all are junk,
// so together they get one door's share of the turns, which no load takes away.
const retrying = 0

// ticket has doors take turns before accounts do, since a lying door can make up accounts without end.
func (c *check) ticket(target uint64) schedule.Ticket {
	o := c.order
	ticket := schedule.Ticket{Target: target, Group: uint8(o.door), Account: o.turns, Weight: 1}
	switch {
	case o.isChallenge():
	case c.failures > 0 && o.queued.Load() == 1: // No name of it has passed.
		ticket.Group, ticket.Account = retrying, uint64(o.door)
	case o.queued.Load() == 1:
		ticket.Weight = uint8(len(o.names))
	}
	return ticket
}

// Start hands the next step to a checker.
func (c *check) Start(turn *schedule.Turn) {
	c.turn = turn
	c.order.v.crew.take(c.step(), c)
}

func (c *check) step() *Step {
	o, several := c.order, len(c.order.names) > 1
	step := &Step{
		Timeout: o.timeout, Name: c.name(), Method: o.method, Order: o.hash, Thumbprint: o.thumbprint, Attempt: int(c.failures + c.looks),
	}
	if c.addresses != nil {
		step.Kind, step.Addresses = Visit, c.route
	} else {
		step.Account, step.NoCAA = o.account, o.revokes
		if o.method == request.DNSPersist01 {
			step.Domain = o.v.Domain(strings.TrimPrefix(step.Name, "*."))
		}
		step.First, step.Follows = several && c.index == 0, c.index > 0 && !c.freshCAA
	}
	return step
}

// Begun implements Caller.
func (c *check) Begun() {
	c.turn.Begin()
	if c.addresses != nil {
		c.start()
		c.planHedge()
	}
}

// start tells the order of a name, once.
func (c *check) start() {
	if !c.started {
		c.started = true
		c.order.start()
	}
}

// Done implements Caller.
func (c *check) Done(r *Result) {
	turn := c.turn
	c.turn = nil
	if c.disband(r); !c.endHedge() {
		turn.End(schedule.NoSignal)
		return
	}
	turn.End(c.proceed(r))
}

func (c *check) proceed(r *Result) schedule.Signal {
	if r.Lost {
		c.enqueue()
		return schedule.NoSignal
	}
	if r.Failure != nil && r.Failure.Cause == challenge.Throttled {
		c.order.v.noteRefusal(r.Hops)
	} else if r.Failure != nil && len(c.route) < len(c.addresses) { // Another of its addresses may be right.
		c.route = c.addresses
		c.enqueueVisit(c.order.v.hostKey(c.route))
		return schedule.NoSignal
	}
	if c.addresses == nil {
		if c.dnssec, c.records = r.DNSSEC, r.Records; len(r.Addresses) > 0 {
			c.addresses = r.Addresses
		}
		if r.Failure == nil && c.addresses != nil {
			c.enqueue()
			return schedule.Answered
		}
		c.start()
	}
	return c.finish(r)
}

// finish ends an attempt, and stores what it saw.
func (c *check) finish(r *Result) schedule.Signal {
	o := c.order
	seen := o.observation(c.index)
	seen.Records, seen.DNSSEC, seen.Addresses, seen.Hops = c.records, c.dnssec, c.addresses, r.Hops
	o.v.counters.attempts.Add(1)
	if r.Failure == nil {
		o.found(c.index, false)
		seen.Trim()
		if o.passed(seen); c.refusals.count > 0 {
			return schedule.Recovered
		}
		return schedule.Answered
	}
	seen.Problem, seen.Detail = r.Failure.Problem.String(), c.refusal(r.Failure).Detail
	o.v.observations.Note(o.batch, seen)
	return c.failed(r)
}

func (c *check) refusal(failure *challenge.Failure) request.Verdict {
	return request.Refusal(failure.Problem, int(c.index), failure.Detail)
}
