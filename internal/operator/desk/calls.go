package desk

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/request"
)

const (
	// fullPause is how long those that a full line turns away are told to wait, at least.
	fullPause = 5 * time.Second
	// crowdedHold is for a call that has nothing in line, while the listener's room is needed for ACME.
	// Its requests go on without it.
	crowdedHold = 500 * time.Millisecond
	// lastTurn is how long a request must have left to live at its first turn, if a period is longer.
	lastTurn = time.Minute
)

func errFull() error {
	return &api.RetryError{Reason: "the line is full", After: (fullPause + rand.N(fullPause)).Round(time.Millisecond)}
}

func errInLine(after time.Duration) error {
	return &api.RetryError{Reason: "the request is waiting in line", After: after, InLine: true}
}

func errUnanswered() error {
	return &api.RetryError{Reason: "too few operators have answered for the request; send it again", After: time.Second}
}

// Recognize implements frontdoor.Line.
func (d *Desk) Recognize(ctx context.Context, entries []frontdoor.Entry) ([]frontdoor.Greeting, error) {
	if closed := d.operator.Closed(); closed != nil {
		d.with.Refused(len(entries))
		return nil, closed
	}
	greetings := make([]frontdoor.Greeting, len(entries))
	d.mu.Lock()
	for i, e := range entries {
		greetings[i] = d.greet(e)
	}
	d.mu.Unlock()
	for i, g := range greetings {
		if g.Err == nil {
			continue
		}
		if d.logged(ctx, entries[i].ID) != nil {
			greetings[i].Err = nil // It may be what has used up its source's allowance.
		} else {
			d.with.Refused(1)
		}
	}
	return greetings, nil
}

// greet needs mu.
func (d *Desk) greet(e frontdoor.Entry) frontdoor.Greeting {
	if d.machine.Knows(e.ID) {
		a := d.cases[e.ID]
		return frontdoor.Greeting{Known: a != nil && a.ticket == e.Ticket}
	}
	g := frontdoor.Greeting{Known: d.line.Find(e.Ticket) != nil, Err: d.checkAllowance(d.claimOf(e.Owner, e.Request))}
	if g.Err == nil && !g.Known && e.Request.Method.IsChallenge() && !d.line.Admits(e.Owner) {
		d.native.dropped.Inc()
		g.Err = errFull()
	}
	return g
}

// logged returns nil if the log does not have a request, or cannot tell. The slicer will not enter one twice.
func (d *Desk) logged(ctx context.Context, id request.ID) *api.Status {
	if status, err := d.operator.Logged(ctx, id); err == nil {
		return status.Lean()
	}
	return nil
}

// Enter implements frontdoor.Line.
func (d *Desk) Enter(ctx context.Context, entries []frontdoor.Entry, hold time.Duration) ([]frontdoor.Result, error) {
	c := newCall(entries)
	c.brief = serve.RoomFor(ctx) < serve.Ample
	shut := d.begin(ctx, c)
	var away time.Duration
	if len(c.places) == 0 && c.brief && hold > crowdedHold {
		hold, away = crowdedHold, min(hold-crowdedHold, fullPause)
	}
	if d.operator.Closed() == nil {
		c.hold(ctx, hold, shut)
	}
	closed := d.operator.Closed()
	if d.dismiss(c, closed); ctx.Err() != nil {
		return nil, &api.RetryError{Reason: "the call was cancelled"}
	}
	d.report(ctx, c)
	for i, r := range c.results {
		if r.Status == nil || r.Status.State != api.Pending {
			continue
		}
		// The answers may not be reaching a door that is closed.
		if why := cmp.Or(closed, d.halted(entries[i].Request)); why != nil {
			c.results[i] = frontdoor.Result{Err: why}
		} else {
			r.Status.RetryAfter = away.Seconds()
		}
	}
	return c.results, nil
}

// halted returns an *api.RetryError if halts keep a request from a first entry.
func (d *Desk) halted(r *request.Request) error {
	if d.with.Halted != nil && r.Revocation == nil {
		if why := d.with.Halted(); why != nil {
			return why
		}
	}
	return nil
}

// Submit takes requests whose proofs are good, with no line and no allowance, and returns once all are
// acknowledged. Its error is a *api.RejectedError as soon as one is rejected, or an *api.RetryError.
func (d *Desk) Submit(ctx context.Context, requests []*request.Request) ([]*request.Receipt, error) {
	entries := make([]frontdoor.Entry, len(requests))
	for i, r := range requests {
		entries[i] = frontdoor.Entry{ID: r.ID(d.operator.Newest()), Request: r}
	}
	if closed := d.operator.Closed(); closed != nil {
		return nil, closed
	}
	c := newCall(entries)
	c.inside = true
	shut := d.begin(ctx, c)
	select {
	case <-c.over:
	case <-shut:
	case <-ctx.Done():
	}
	d.dismiss(c, nil)
	d.report(ctx, c)
	return receipts(c.results)
}

func receipts(results []frontdoor.Result) (all []*request.Receipt, err error) {
	for _, r := range results {
		switch s := r.Status; {
		case s == nil || s.State == api.Pending:
			err = cmp.Or(err, r.Err, errUnanswered())
		case s.State == api.Rejected:
			return nil, &api.RejectedError{Status: s}
		case len(s.Entries) > 0:
			all = append(all, &request.Receipt{Batch: s.Entries[0].Batch, Index: s.Entries[0].Index})
		default:
			all = append(all, &request.Receipt{Batch: *s.Batch})
		}
	}
	if err != nil {
		return nil, err
	}
	return all, nil
}

// begin seats each request of a call, and returns the channel that [Desk.Shut] will close.
func (d *Desk) begin(ctx context.Context, c *call) (shut <-chan struct{}) {
	found, wasOpen := make([]*api.Status, len(c.entries)), make([]bool, len(c.entries))
	d.mu.Lock()
	for i, e := range c.entries {
		wasOpen[i] = d.cases[e.ID] != nil
	}
	d.mu.Unlock()
	for i, e := range c.entries {
		if found[i] = d.logged(ctx, e.ID); found[i] == nil && e.Request.Revocation == nil {
			d.day.Began(e.ID[:])
		}
	}
	d.step(func() {
		for i, status := range found {
			d.seat(seat{c, i}, status, wasOpen[i])
		}
		shut = d.shut
	})
	return shut
}

// seat takes what the log has of a request, which may be nil, and whether the machine had it before
// the log was read. It needs a step.
func (d *Desk) seat(s seat, logged *api.Status, wasOpen bool) {
	e := s.entries[s.index]
	switch a := d.cases[e.ID]; {
	case logged != nil && (s.inside || !d.isShort(logged)):
		s.results[s.index].Status = logged
		s.advance(done)
	case a != nil:
		d.attend(a, s)
	case wasOpen: // It has ended meanwhile.
		s.advance(done)
	case d.machine.Knows(e.ID) && e.Request.Method.IsChallenge(): // It is rejected. Any other is judged afresh.
		s.advance(done)
	case logged != nil:
		s.hasNews()
		d.open(e.ID, e.Request, &admitted{ticket: e.Ticket, owner: e.Owner, logged: true, seats: seats{s}})
	case s.inside:
		d.open(e.ID, e.Request, &admitted{seats: seats{s}})
	default:
		if s.results[s.index].Err = d.halted(e.Request); s.results[s.index].Err == nil {
			d.queue(s)
			return
		}
		d.with.Refused(1)
		s.advance(done)
	}
}

// isShort reports whether a request that the log has may need another entry.
func (d *Desk) isShort(s *api.Status) bool {
	if s.State == api.Pending { // An earlier release held it. Operators that do not know that check it only if they are asked.
		return true
	}
	if s.Settled() || s.LastChancePassed || len(s.Entries) == 0 {
		return false
	}
	batch := s.Entries[len(s.Entries)-1].Batch
	return d.machine.Policy.At(batch).Instant || batch < d.machine.Batch
}

// queue gives a request its place, which is new unless it is waiting already. A revocation
// with no challenge costs no check, and stands in no line. It needs a step.
func (d *Desk) queue(s seat) {
	e := s.entries[s.index]
	r, p := e.Request, d.line.Find(e.Ticket)
	known := p != nil
	if !known {
		p = &place{Owner: e.Owner, Ticket: e.Ticket, Value: waiter{id: e.ID, method: r.Method}}
	}
	w := &p.Value
	w.request, w.names, w.seats = r, r.Names, append(w.seats, s)
	switch {
	case !r.Method.IsChallenge():
		d.admit(p)
		return
	case known:
		d.line.Back(time.Now(), p)
		d.backAtHost(p)
		pace.Wake(d.turnsDue)
	default:
		p.Names = len(r.Names)
		d.join(p)
	}
	s.places = append(s.places, p)
}

// admit has a request checked, if its source's allowance covers it, and reports whether it has. It needs a step.
func (d *Desk) admit(p *place) bool {
	w := &p.Value
	a := &admitted{ticket: p.Ticket, owner: p.Owner, seats: w.seats, lingers: w.claims != nil && w.claims.lingers}
	w.seats = nil
	claim := d.claimOf(p.Owner, w.request)
	if err := cmp.Or(d.checkTimeLeft(w), d.checkAllowance(claim)); err != nil {
		d.with.Refused(1)
		a.seats.end(err)
		return false
	}
	a.refund = d.allowance.Charge(claim)
	if !d.open(w.id, w.request, a) {
		a.refund()
		return false
	}
	a.seats.dropDismissed()
	return true
}

// checkTimeLeft keeps a first turn from a request that might expire before it is in the log. Its owner makes a new one.
// One that has had a turn at another door may need this one, to finish or to be rejected. It needs mu.
func (d *Desk) checkTimeLeft(w *waiter) error {
	if !w.request.Method.IsChallenge() || d.timeLeft(w.request) >= min(d.machine.Policy.Period, lastTurn) || d.machine.Begun(w.id) {
		return nil
	}
	return &api.RetryError{Reason: "the request is too near the end of its lifetime; make a new one", After: time.Second}
}

// Shut lets the held calls go to other doors, once the operator says that it is closed.
func (d *Desk) Shut() {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.shut)
	d.shut = make(chan struct{})
}

// dismiss ends a call's wait. Those still in line are told when to come back, or why the door is closed.
func (d *Desk) dismiss(c *call, closed error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	for _, p := range c.places {
		for _, s := range p.Value.seats {
			if s.call == c {
				s.results[s.index].Err = cmp.Or(closed, errInLine(d.line.ComeBack(now, p)))
			}
		}
	}
	if c.dismissed = true; closed != nil {
		d.with.Refused(c.at[inLine])
	}
	for _, p := range slices.DeleteFunc(c.places, func(p *place) bool { return !p.Waiting() }) {
		d.putOff(p)
	}
	for _, e := range c.entries {
		if a := d.cases[e.ID]; a != nil {
			a.seats.dropDismissed()
		}
	}
}

// putOff has a waiting place passed over, if no call is held for it any more. It needs mu.
func (d *Desk) putOff(p *place) {
	w := &p.Value
	if w.seats.dropDismissed(); !w.calling() {
		w.request, w.names = nil, nil
		d.line.Away(time.Now(), p)
		d.awayFromHost(p)
	}
}

// report gives a status to each request of a dismissed call that has had its turn.
func (d *Desk) report(ctx context.Context, c *call) {
	var doubted []request.ID
	var waiting []*frontdoor.Result
	current := time.Duration(d.confirmed.Load()) > c.began.Sub(d.born)
	for i, e := range c.entries {
		r := &c.results[i]
		if s := r.Status; s != nil && endsShort(s) {
			doubted, waiting, r.Status = append(doubted, e.ID), append(waiting, r), nil
			continue
		}
		if r.Err != nil || r.Status != nil {
			continue
		}
		here := d.Status(e.ID) // First, or one that is settled in between would be in neither.
		switch logged, err := d.operator.Logged(ctx, e.ID); {
		case err == nil && (endsShort(logged) || logged.State == api.Pending && !current):
			doubted, waiting = append(doubted, e.ID), append(waiting, r)
		case err == nil:
			r.Status = logged.Lean()
		case here == nil:
			r.Err = errUnanswered()
		case here.State == api.Rejected: // This operator may be behind the log.
			doubted, waiting = append(doubted, e.ID), append(waiting, r)
		case errors.As(err, new(*api.RetryError)): // It cannot tell whether the log has the request.
			r.Err = err
		case current:
			r.Status = here
		default:
			doubted, waiting = append(doubted, e.ID), append(waiting, r)
		}
	}
	asked := time.Since(d.born)
	for status, err := range d.operator.Statuses(ctx, doubted) {
		switch r := waiting[0]; {
		case err == nil && status.State == api.Pending:
			r.Status = status
			d.confirmed.Store(int64(asked))
		case err == nil:
			r.Status = status.Lean()
		case errors.Is(err, api.ErrUnknown):
			r.Err = errUnanswered()
		default:
			r.Err = err
		}
		waiting = waiting[1:]
	}
}

// endsShort reports whether a status sends its owner away with no certificate, which a late signature could overturn.
func endsShort(s *api.Status) bool { return s.MissingSigners != 0 && s.LastChancePassed }
