// Package desk runs a front door's line. It gives the places of package line a clock,
// a lock and callers, and hands out turns as the node finds room for them.
//
//	desk.go      turns, and the places that must rest before theirs
//	calls.go     native calls, which are held while their requests wait
//	receipts.go  receipts, which are withheld until their requests' verdicts are in
//	orders.go    ACME orders, and the rule for their challenges
//	allowance.go how much of a batch, and of the disk, one source may fill
//	metrics.go   the length of the line, and the wait
package desk

import (
	"context"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxPlaces is the length of each line. A place takes under 1 KiB.
	maxPlaces = 1 << 17
	// accounts is how many that have passed are remembered.
	accounts = 8 << 20
	// minRest bounds how often a place is looked at again.
	minRest = time.Second
)

// An Operator is what a desk works for. It must be safe for concurrent use.
type Operator interface {
	// Closed returns an *api.RetryError if no request could get a receipt here just now.
	Closed() error
	// GiveWay waits while a close is under way.
	GiveWay()
	// Crowded reports whether some host has a queue. Claim then asks if the hosts of some names
	// will get to them within a time, and if not says how long to wait. It takes up to a second.
	Crowded() bool
	Claim(names []string, visited bool, within time.Duration) time.Duration
	// Pending reports, for each request, whether some parcel has it.
	Pending([]request.ID) []bool
	// Backings says how far each request has come. While it cannot tell, all are unheld.
	Backings([]request.ID) []node.Backing
	// Pack sends a request for a receipt, and later calls done on another goroutine.
	Pack(r *request.Request, done func(*request.HeldReceipt, error))
	Newest() *policy.Policy
}

// Options are a desk's settings.
type Options struct {
	Now   func() time.Time // the operator's clock, for batches
	Weigh func(line.Owner) line.Weights
	// PerSource is the requests that one source may submit in a batch, or zero for the default.
	PerSource int
	// Domain returns the registered domain of a name.
	Domain func(name string) string
	// Refused counts the requests and orders that the desk turns away itself.
	Refused func(count int)
}

// A Desk is safe for concurrent use.
type Desk struct {
	operator Operator
	now      func() time.Time
	refused  func(count int)
	wake     chan struct{}

	mu               sync.Mutex
	record           *line.Record
	requests, orders queue
	ordersNext       bool // and not requests
	fit              line.ByStanding
	up               policy.Set
	shut             chan struct{} // closed, and replaced, to let the held calls go
	allowance        allowance
	senders          [1 << 16]sender // by the first bytes of an ID
	challenges       challenges
	receipts         receipts
}

// A queue is a line, and the names that it has let in.
type queue struct {
	*line.Line[waiter]
	meters
	credit, given, arrived int
	lastTurn               time.Time
}

type place = line.Place[waiter]

// A waiter is what a desk keeps with a place.
type waiter struct {
	names   []string // while its owner is calling
	visited bool
	resting bool // it may not have a turn yet, even if its owner is calling

	// For a request:
	request *request.Request // while its owner is calling
	id      request.ID
	seats   []seat // its calls
	doubled bool   // it has been found in a parcel
	decided bool   // its verdicts were in when its owner last called

	turn func(granted bool) // for an order, until it leaves or is called
}

func (w *waiter) calling() bool { return len(w.seats) > 0 || w.turn != nil }

// New returns a desk that gives no turn until Run is called.
func New(o Operator, opts Options) *Desk {
	d := &Desk{operator: o, now: opts.Now, refused: opts.Refused, wake: make(chan struct{}, 1), shut: make(chan struct{}), record: line.NewRecord(accounts)}
	d.requests = queue{Line: line.New[waiter](maxPlaces, d.record, opts.Weigh), meters: newMeters("native")}
	d.orders = queue{Line: line.New[waiter](maxPlaces, d.record, opts.Weigh), meters: newMeters("acme")}
	d.allowance = allowance{configured: opts.PerSource, domain: opts.Domain, reserved: map[string]reserved{}}
	d.receipts = newReceipts()
	span := line.ChallengeSpan(o.Newest().Period)
	d.challenges.came.Span, d.challenges.started.Span = span, span
	return d
}

// Run gives turns and receipts until ctx ends.
func (d *Desk) Run(ctx context.Context) error {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { d.watchVerdicts(ctx) })
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.wake:
		}
		d.operator.GiveWay()
		orders, requests := d.turns()
		for _, p := range orders {
			d.claim(&d.orders, p, 2*d.challenges.started.Span, d.grant)
		}
		d.forward(requests)
	}
}

func (d *Desk) nudge() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// Load returns what the node must be told: the room for challenges at a validator, and
// the names that have arrived.
func (d *Desk) Load(v line.Validator) (challenges line.ByDoor, arrived line.Names) {
	doors := len(d.operator.Newest().Operators)
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.challenges.room(v, doors), line.Names{Requests: d.requests.arrived, Challenges: d.orders.arrived}
}

// Update takes what the node has made of that.
func (d *Desk) Update(credit line.Credit, up policy.Set) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.requests.credit, d.orders.credit, d.fit, d.up = credit.Requests, credit.Challenges, credit.Fit, up
	if d.requests.Len()+d.orders.Len() > 0 {
		d.nudge()
	}
}

// room needs mu.
func (d *Desk) room(q *queue, now time.Time) int {
	room := q.credit - q.given
	if q == &d.orders && now.Sub(q.lastTurn) < probeEvery {
		room -= d.challenges.lagging
	}
	return room
}

// fits reports whether there are sockets for an owner of some standing. It needs mu.
func (d *Desk) fits(s line.Standing) bool { return d.fit[s] > d.requests.given+d.orders.given }

// turns takes from the lines as many places as there is room for. They share the sockets, so they alternate.
func (d *Desk) turns() (orders, requests []*place) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.orders.Sweep(now)
	d.requests.Sweep(now)
	for idle := 0; idle < 2; d.ordersNext = !d.ordersNext {
		q, turns := &d.requests, &requests
		if d.ordersNext {
			q, turns = &d.orders, &orders
		}
		if idle++; d.room(q, now) <= 0 {
			continue
		}
		if p := q.Next(now, d.fits); p != nil {
			q.given, q.lastTurn, *turns, idle = q.given+p.Names, now, append(*turns, p), 0
		}
	}
	if d.orders.Len() > 0 && (d.room(&d.orders, now) <= 0 || !d.fits(line.Failed)) {
		d.challenges.busyAt = now
	}
	return orders, requests
}

// claim passes a turn on, unless its host has a queue. One host that takes few checks would
// otherwise fill everyone's room, with promises that it does not let anyone keep.
func (d *Desk) claim(q *queue, p *place, within time.Duration, then func(*place)) {
	if !d.operator.Crowded() {
		then(p)
		return
	}
	go func() {
		if wait := d.operator.Claim(p.Value.names, p.Value.visited, p.Standing().Part(within)); wait > 0 {
			d.rest(q, p, min(wait, within/4))
		} else {
			then(p)
		}
	}()
}

// rest takes a turn back. The place is at the front again after a time, and until
// then keeps nobody waiting.
func (d *Desk) rest(q *queue, p *place, rest time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	q.given -= p.Names
	d.nudge()
	if !p.Value.calling() {
		return
	}
	if q.Restore(time.Now(), p); !p.Waiting() {
		d.drop(q, p)
		return
	}
	p.Value.resting = true
	q.Pause(p)
	d.putOff(p)
	time.AfterFunc(max(rest, minRest), func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if p.Value.resting = false; p.Waiting() && p.Value.calling() {
			q.Back(time.Now(), p)
			d.nudge()
		}
	})
}

// join needs mu.
func (d *Desk) join(q *queue, p *place) {
	if dropped := q.Join(time.Now(), p); dropped != nil {
		d.drop(q, dropped)
	}
	d.nudge()
}

// drop tells the owner of a place that the line has no room for it. It needs mu.
func (d *Desk) drop(q *queue, p *place) {
	q.dropped.Inc()
	d.refused(1)
	if turn := p.Value.turn; turn != nil {
		p.Value.turn = nil
		go turn(false)
	}
	p.Value.answer(nil, d.errFull())
}
