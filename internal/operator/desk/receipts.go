package desk

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxWithheld is how many receipts are kept for owners who are not calling. One takes under
	// 1 KiB. A request whose receipt is dropped gets another, at the price of a second parcel.
	maxWithheld = 1 << 17
	// lookPause is the least time between two looks at the verdicts. Looks take at
	// most one part in lookShare of the node's time.
	lookPause, lookShare = 50 * time.Millisecond, 8
	// lookCost is more than the node takes over one request.
	lookCost = time.Microsecond
	// elsewherePause lets an owner collect a receipt at the door that has it, before this one makes another.
	elsewherePause = time.Second
)

// A withheld is a request that a quorum holds, and whose verdicts are not in.
type withheld struct {
	id      request.ID
	receipt *request.HeldReceipt // nil if it came through another door
	since   time.Time
	seats   []seat
}

// receipts has the requests that wait for verdicts. The desk's lock guards it.
type receipts struct {
	awaited map[line.Ticket]*withheld // some call is held for each
	kept    map[line.Ticket]*withheld // their owners are to come back
	swept   uint64                    // the batch that was open when kept was last swept
	looking chan struct{}             // has a value if awaited may have some
}

func newReceipts() receipts {
	return receipts{awaited: map[line.Ticket]*withheld{}, kept: map[line.Ticket]*withheld{}, looking: make(chan struct{}, 1)}
}

func (r *receipts) find(t line.Ticket) *withheld {
	if w := r.awaited[t]; w != nil {
		return w
	}
	return r.kept[t]
}

// has reports whether this door has a request's receipt.
func (r *receipts) has(t line.Ticket) bool {
	w := r.find(t)
	return w != nil && w.receipt != nil
}

// ErrLapsed is the answer to a request that has been rejected for want of verdicts.
func ErrLapsed() error {
	return &api.Problem{Type: api.TypeLapsed, Detail: "the request has been rejected, because too few operators gave a verdict in time; make a new one"}
}

// withhold has some seats wait for a request's verdicts. The receipt may be nil. It needs mu.
func (d *Desk) withhold(t line.Ticket, id request.ID, receipt *request.HeldReceipt, seats ...seat) {
	w := d.receipts.find(t)
	if w == nil {
		w = &withheld{id: id, since: time.Now()}
	}
	if w.receipt == nil {
		w.receipt = receipt
	}
	for _, s := range seats {
		s.leaveLine(receipt != nil)
	}
	w.seats = append(w.seats, seats...)
	d.file(t, w)
}

// file answers the calls that are no longer held, and puts a request where it then belongs. It needs mu.
func (d *Desk) file(t line.Ticket, w *withheld) {
	r := &d.receipts
	w.seats = slices.DeleteFunc(w.seats, func(s seat) bool {
		if isCutOff(s.closed) {
			s.answer(nil, s.closed)
		} else if s.dismissed { // A site that is slow to answer is asked about ever less often.
			s.answer(nil, errChecking(max(min(time.Since(w.since)/8, d.operator.Newest().Period/120), s.away)))
		}
		return s.dismissed
	})
	delete(r.awaited, t)
	delete(r.kept, t)
	switch {
	case len(w.seats) > 0:
		if r.awaited[t] = w; len(r.looking) == 0 {
			r.looking <- struct{}{}
		}
	case w.receipt != nil:
		d.makeRoom()
		r.kept[t] = w
	}
}

// isCutOff reports whether a door is closed for a reason that may keep the verdicts from it too.
func isCutOff(closed error) bool {
	retry, ok := errors.AsType[*api.RetryError](closed)
	return ok && retry.Reason != node.ShareFull
}

func errChecking(after time.Duration) error {
	return &api.RetryError{Reason: "the operators are checking the request", After: after.Round(time.Millisecond), InLine: true, Checking: true}
}

// makeRoom drops the receipts of requests that are too old to be sent, and one more if none may be added. It needs mu.
func (d *Desk) makeRoom() {
	r, p := &d.receipts, d.operator.Newest()
	if open := p.OpenBatch(d.now()); open != r.swept {
		r.swept = open
		maps.DeleteFunc(r.kept, func(_ line.Ticket, w *withheld) bool { return !w.id.CountsIn(p, open) })
	}
	for t := range r.kept {
		if len(r.kept) < maxWithheld {
			break
		}
		delete(r.kept, t)
	}
}

// release answers the calls for a request, unless they should wait on. It needs mu.
func (d *Desk) release(t line.Ticket, b node.Backing) {
	w := d.receipts.awaited[t]
	if w == nil || b == node.Undecided || b == node.Unheld && w.receipt != nil {
		return
	}
	delete(d.receipts.awaited, t)
	for _, s := range w.seats {
		switch s.hasNews(); {
		case b == node.Lapsed:
			s.answer(nil, ErrLapsed())
		case w.receipt == nil:
			s.answer(nil, errChecking(elsewherePause))
		default:
			s.answer(w.receipt, nil)
		}
	}
}

// takeBack keeps the receipts of a call whose owner has gone, who would otherwise have to stand in line again.
func (d *Desk) takeBack(c *call, entries []frontdoor.Entry) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, e := range entries {
		if receipt := c.results[i].Receipt; receipt != nil {
			d.withhold(e.Ticket, e.ID, receipt)
		}
	}
}

// watchVerdicts releases receipts until ctx ends. It asks only about requests whose owners are calling.
func (d *Desk) watchVerdicts(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.receipts.looking:
		}
		pace.For(ctx, max(lookPause, lookShare*d.look()))
	}
}

// look returns about how long it has kept the node busy.
func (d *Desk) look() time.Duration {
	d.mu.Lock()
	tickets := slices.Collect(maps.Keys(d.receipts.awaited))
	ids := make([]request.ID, len(tickets))
	for i, t := range tickets {
		ids[i] = d.receipts.awaited[t].id
	}
	d.mu.Unlock()
	if len(ids) == 0 {
		return 0
	}
	backings := d.operator.Backings(ids)
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, t := range tickets {
		d.release(t, backings[i])
	}
	if r := &d.receipts; len(r.awaited) > 0 && len(r.looking) == 0 {
		r.looking <- struct{}{}
	}
	return time.Duration(len(ids)) * lookCost
}
