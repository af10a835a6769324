package desk

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/request"
)

const (
	// hedgeTime is how long a client waits at one door before it tries another too.
	hedgeTime = 1500 * time.Millisecond
	// fullPause is how long those that a full line turns away are told to wait, at least.
	fullPause = 5 * time.Second
	// newsPause is how long a call with news waits for more verdicts, once nothing of it is in line.
	newsPause = time.Second
	// crowdedHold is for a call that only waits for verdicts, while the listener's room is needed for
	// ACME's polls. Its receipts are kept, so its owner can come back for them.
	crowdedHold = 500 * time.Millisecond
)

// A call is one Enter. The desk's lock guards it.
type call struct {
	results []frontdoor.Result
	open    int
	inLine  map[int]bool  // the requests that are open, and that no quorum holds yet
	news    bool          // some request has come further during the call
	some    chan struct{} // has a value once there is a receipt
	through chan struct{} // has a value once there is news, and nothing is in line
	all     chan struct{} // closed once nothing is open

	dismissed bool  // it is held no longer
	closed    error // why the door was closed then, if it was
	// away is the part of its hold that there was no room for, and that its owner is to wait elsewhere.
	away time.Duration
}

// A seat is a request's part in a call.
type seat struct {
	*call
	index int
}

func (s seat) answer(receipt *request.HeldReceipt, err error) {
	s.results[s.index] = frontdoor.Result{Receipt: receipt, Err: err}
	if s.open--; s.open == 0 {
		close(s.all)
	} else if receipt != nil && len(s.some) == 0 {
		s.some <- struct{}{}
	}
	s.leaveLine(false)
}

func (s seat) hasNews() { s.leaveLine(true) }

func (s seat) leaveLine(news bool) {
	delete(s.inLine, s.index)
	if s.news = s.news || news; s.news && len(s.inLine) == 0 && len(s.through) == 0 {
		s.through <- struct{}{}
	}
}

func (w *waiter) answer(receipt *request.HeldReceipt, err error) {
	for _, s := range w.seats {
		s.answer(receipt, err)
	}
	w.seats = nil
}

func (d *Desk) errFull() error {
	return &api.RetryError{Reason: "the line is full", After: (fullPause + rand.N(fullPause)).Round(time.Millisecond)}
}

// Recognize implements frontdoor.Line.
func (d *Desk) Recognize(_ context.Context, entries []frontdoor.Entry) ([]frontdoor.Greeting, error) {
	closed := d.operator.Closed()
	if closed != nil && !d.withholdsAny(entries) {
		d.refused(len(entries))
		return nil, closed
	}
	d.operator.GiveWay()
	greetings := make([]frontdoor.Greeting, len(entries))
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, e := range entries {
		g := &greetings[i]
		if g.Known = d.receipts.has(e.Ticket); g.Known {
			continue // It has been paid for, and may be what has filled the door's share.
		}
		g.Known, g.Err = d.requests.Find(e.Ticket) != nil, cmp.Or(closed, d.checkAllowance(d.claimOf(e.Owner, e.Request)))
		if g.Err == nil && !g.Known && e.Request.Method.IsChallenge() && !d.requests.Admits(e.Owner) {
			d.requests.dropped.Inc()
			g.Err = d.errFull()
		}
		if g.Err != nil {
			d.refused(1)
		}
	}
	return greetings, nil
}

func (d *Desk) withholdsAny(entries []frontdoor.Entry) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(entries, func(e frontdoor.Entry) bool { return d.receipts.has(e.Ticket) })
}

// Enter implements frontdoor.Line.
func (d *Desk) Enter(ctx context.Context, entries []frontdoor.Entry, hold time.Duration) ([]frontdoor.Result, error) {
	c := &call{
		results: make([]frontdoor.Result, len(entries)), open: len(entries), inLine: make(map[int]bool, len(entries)),
		some: make(chan struct{}, 1), through: make(chan struct{}, 1), all: make(chan struct{}),
	}
	ids := make([]request.ID, len(entries))
	for i, e := range entries {
		ids[i], c.inLine[i] = e.ID, true
	}
	backings, room := d.operator.Backings(ids), serve.RoomFor(ctx)
	var places []*place
	d.mu.Lock()
	shut := d.shut
	for i, e := range entries {
		// What another door has brought needs no second parcel while it is checked.
		if b := backings[i]; b == node.Undecided || b == node.Lapsed || d.receipts.has(e.Ticket) {
			d.withhold(e.Ticket, e.ID, nil, seat{c, i})
			d.release(e.Ticket, b)
		} else {
			places = append(places, d.seat(e, seat{c, i}, b == node.Decided))
		}
	}
	if len(places) == 0 && room < serve.Ample && hold > crowdedHold {
		hold, c.away = crowdedHold, hold-crowdedHold
	}
	d.mu.Unlock()
	for _, p := range places {
		if p.Names == 0 {
			d.pack(p)
		}
	}
	if d.operator.Closed() == nil {
		c.hold(ctx, hold, shut)
	}
	if d.dismiss(c, entries, places); ctx.Err() != nil {
		d.takeBack(c, entries)
	}
	select {
	case <-c.all: // Those that have had their turns get their answers within seconds.
		return c.results, nil
	case <-ctx.Done():
		return nil, &api.RetryError{Reason: "the call was cancelled"}
	}
}

// seat returns a request's place, which is new unless it is waiting already. A
// revocation with no challenge costs no check, and stands in no line.
func (d *Desk) seat(e frontdoor.Entry, s seat, decided bool) *place {
	r, p := e.Request, d.requests.Find(e.Ticket)
	known := p != nil
	if !known {
		p = &place{Owner: e.Owner, Ticket: e.Ticket, Value: waiter{id: e.ID, visited: r.Method != request.DNS01}}
	}
	w := &p.Value
	w.request, w.names, w.seats, w.decided = r, r.Names, append(w.seats, s), decided
	switch {
	case known:
		if d.requests.Back(time.Now(), p); w.resting {
			d.requests.Pause(p)
		}
		d.nudge()
	case r.Method.IsChallenge():
		p.Names = len(r.Names)
		d.join(&d.requests, p)
	}
	return p
}

// hold waits for all of a call's answers, but for only a quarter as long once some are receipts.
// Nor does news wait long for a site that is slow.
func (c *call) hold(ctx context.Context, hold time.Duration, shut <-chan struct{}) {
	end, some, through := time.After(hold), c.some, c.through
	var delay, pause <-chan time.Time
	for {
		select {
		case <-some:
			delay, some = time.After(hold/4), nil
			continue
		case <-through:
			pause, through = time.After(newsPause), nil
			continue
		case <-c.all:
		case <-pause:
		case <-end:
		case <-delay:
		case <-shut:
		case <-ctx.Done():
		}
		return
	}
}

// Shut lets the held calls go to other doors, once the operator says that it is closed.
func (d *Desk) Shut() {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.shut)
	d.shut = make(chan struct{})
}

// dismiss tells those of a call that are still waiting when to come back.
func (d *Desk) dismiss(c *call, entries []frontdoor.Entry, places []*place) {
	closed := d.operator.Closed()
	d.mu.Lock()
	defer d.mu.Unlock()
	c.dismissed, c.closed = true, closed
	for _, p := range places {
		if p.Waiting() {
			d.putOff(p)
		}
	}
	for _, e := range entries {
		if w := d.receipts.awaited[e.Ticket]; w != nil {
			d.file(e.Ticket, w)
		}
	}
}

// putOff answers those of a waiting place's calls that are no longer held. It needs mu.
func (d *Desk) putOff(p *place) {
	w, now := &p.Value, time.Now()
	w.seats = slices.DeleteFunc(w.seats, func(s seat) bool {
		switch {
		case !s.dismissed:
			return false
		case s.closed != nil:
			d.refused(1)
			s.answer(nil, s.closed)
		default:
			s.answer(nil, &api.RetryError{Reason: "the request is waiting in line", After: d.requests.ComeBack(now, p), InLine: true})
		}
		return true
	})
	if !w.calling() {
		w.request, w.names = nil, nil
		d.requests.Away(now, p)
	}
}

// forward sends requests on that have had their turns. One that has waited may be in
// line at other doors too. If a parcel has it, its owner is about to get a receipt
// there and stop calling, so it rests, but only once: that answer may be lost.
func (d *Desk) forward(turns []*place) {
	within := d.operator.Newest().Period / 4
	var waited []*place
	var ids []request.ID
	for _, p := range turns {
		if time.Since(p.Joined()) < hedgeTime || p.Value.doubled {
			d.claim(&d.requests, p, within, d.pack)
		} else {
			waited, ids = append(waited, p), append(ids, p.Value.id)
		}
	}
	if len(ids) == 0 {
		return
	}
	go func() {
		for i, pending := range d.operator.Pending(ids) {
			if p := waited[i]; pending {
				p.Value.doubled = true
				d.rest(&d.requests, p, 2*hedgeTime)
			} else {
				d.claim(&d.requests, p, within, d.pack)
			}
		}
	}()
}

// pack sends a request for its receipt, if its source's allowance covers it.
func (d *Desk) pack(p *place) {
	w, q := &p.Value, &d.requests
	d.mu.Lock()
	claim, count := d.claimOf(p.Owner, w.request)
	if err := d.checkAllowance(claim, count); err != nil {
		defer d.mu.Unlock()
		q.given -= p.Names
		d.refused(1)
		w.answer(nil, err)
		return
	}
	refund := d.allowance.charge(claim, count)
	d.senders[binary.LittleEndian.Uint16(w.id[len(w.id)-2:])] = sender{w.id, p.Source}
	d.mu.Unlock()
	if p.Names > 0 {
		q.waits.Observe(time.Since(p.Joined()).Seconds())
	}
	d.operator.Pack(w.request, func(receipt *request.HeldReceipt, err error) {
		d.mu.Lock()
		defer d.mu.Unlock()
		if q.arrived += p.Names; err != nil {
			refund()
		}
		if err != nil || w.decided {
			w.answer(receipt, err)
			return
		}
		d.withhold(p.Ticket, w.id, receipt, w.seats...)
		w.seats = nil
	})
}

// A sender is the source of a request that this door has let in.
type sender struct {
	id     request.ID
	source string
}

// NoteRequest takes this operator's verdict on a request, through whichever door it came.
func (d *Desk) NoteRequest(id request.ID, account string, passed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	o := line.Owner{Account: account}
	if s := d.senders[binary.LittleEndian.Uint16(id[len(id)-2:])]; s.id == id {
		o.Source = s.source
	}
	d.record.Note(o, passed)
}
