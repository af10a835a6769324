package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// Outcomes come just after acknowledgements or closes. So the steps between status
	// calls start short at each, and grow with the time since.
	minStep = 2 * time.Second
	maxStep = 2 * time.Minute
	// idleStep is for entries that only the close can complete, in case our clock is slow.
	idleStep = 15 * time.Minute
	// The owners of a batch come back spread over this fraction of a period,
	// 30 s of an hour, and not all in the moment when operators are agreeing.
	spread = 120
	// maxHold is as long as a lying operator can sit on an outcome.
	maxHold = 20 * time.Second

	// An operator has minGrace to answer beyond the hold. That doubles when
	// more time out in a row than can be faulty: the slowness is then our own.
	minGrace = 3 * time.Second
	maxGrace = time.Minute
)

// An Outcome is how one request ended.
type Outcome struct {
	Certificate []byte // verified, in DER; nil if Err is set, and for a revocation
	// Batch is, for a revocation, the one whose signed list has it.
	Batch uint64
	// Err is a *RejectedError or an *UnusableError, or wraps api.ErrUnknown,
	// api.ErrExpired, verify.ErrRevoked or the context's error.
	Err error
}

// Wait returns the outcome of each of any number of acknowledged requests. It
// asks the operators in turn until each request has a certificate that
// verifies, or enough of them agree that it never will, or ctx ends.
// A revocation, and any request where the policy is not instant, waits for its batch's close.
func (c *Client) Wait(ctx context.Context, reqs ...*request.Request) []Outcome {
	outcomes := make([]Outcome, len(reqs))
	c.wait(ctx, reqs, outcomes, func([]int) {})
	return outcomes
}

// wait fills in outcomes, and tells ended of each as soon as it is there.
func (c *Client) wait(ctx context.Context, reqs []*request.Request, outcomes []Outcome, ended func(indices []int)) {
	watched := make([]*watch, len(reqs))
	for i, r := range reqs {
		watched[i] = &watch{index: i, hearsay: hearsay{req: r, id: r.ID(c.policy)}, outcome: &outcomes[i]}
	}
	var group sync.WaitGroup
	for chunk := range slices.Chunk(watched, api.MaxBulk) {
		v := &vigil{Client: c, rota: c.newRota(0), open: chunk, ended: ended, began: time.Now(), lag: rand.N(c.policy.Period / spread), grace: minGrace}
		group.Go(func() { v.run(ctx) })
	}
	group.Wait()
}

// A watch is one request that is being waited for.
type watch struct {
	hearsay
	index   int
	outcome *Outcome
	revoked bool
	receipt *request.Receipt // the last that was verified
	// shortAt has the operators that have said, since it was last sent, that its entry lacks signatures which are due.
	shortAt policy.Set
	// pendingAt has the doors that say they are still working on it.
	pendingAt policy.Set
}

func (w *watch) done() bool { return w.outcome.Certificate != nil || w.revoked || w.outcome.Err != nil }

// A vigil waits for one call's worth of requests, on one goroutine.
type vigil struct {
	*Client
	rota     *rota
	open     []*watch // without an outcome yet
	ended    func(indices []int)
	began    time.Time
	lag      time.Duration // its own share of the spread
	asked    policy.Set
	grace    time.Duration
	timeouts int   // since the last answer
	lastErr  error // the latest call's setback, to explain giving up
}

func (v *vigil) run(ctx context.Context) {
	var next time.Time
	for len(v.open) > 0 {
		if !pace.For(ctx, max(time.Until(next), time.Until(v.rota.ready()))) {
			for _, w := range v.open {
				w.outcome.Err = explain(pace.Why(ctx), "outcome", v.lastErr)
			}
			v.sweep()
			return
		}
		hold, resume := v.pace()
		d := v.rota.take()
		if next = (time.Time{}); v.ask(ctx, d, hold) {
			next = resume
			v.resend(ctx, d, hold)
		}
		v.sweep()
	}
}

// sweep hands over the requests that have their outcomes.
func (v *vigil) sweep() {
	var ended []int
	for _, w := range v.open {
		if w.done() {
			ended = append(ended, w.index)
		}
	}
	v.open = slices.DeleteFunc(v.open, (*watch).done)
	if len(ended) > 0 {
		v.ended(ended)
	}
}

// pace returns how long a call made now may be held, and when to make the next
// if it brings no news. A call is not held while nothing can settle: all the
// owners of a batch would otherwise keep connections open for the whole period.
func (v *vigil) pace() (hold time.Duration, resume time.Time) {
	now, lagged := time.Now(), v.Now().Add(-v.lag)
	open := v.policy.OpenBatch(lagged)
	untilClose := v.policy.Close(open).Sub(lagged)
	step := min(max(now.Sub(v.began), minStep), maxStep)
	if slices.ContainsFunc(v.open, func(w *watch) bool { return w.req.Batch < open }) {
		step = min(step, max(v.policy.Period-untilClose, minStep))
		hold = min(step, maxHold)
	} else if v.inForce().Instant && slices.ContainsFunc(v.open, func(w *watch) bool { return w.req.Revocation == nil }) {
		hold = min(step, maxHold)
	} else if !slices.ContainsFunc(v.open, func(w *watch) bool { return w.receipt == nil }) {
		step = idleStep
	}
	return hold, now.Add(min(step, untilClose))
}

// ask makes one status call, and reports whether the operator answered that
// there is nothing to do but wait. Anything else is worth a second opinion now.
func (v *vigil) ask(ctx context.Context, d *door, hold time.Duration) (quiet bool) {
	call, cancel := context.WithTimeout(ctx, hold+v.grace)
	defer cancel()
	x := Exchange{Operator: d.number, Start: time.Now(), IDs: make([]request.ID, len(v.open))}
	for i, w := range v.open {
		x.IDs[i] = w.id
	}
	x.Statuses, x.Errs, x.Err = d.api.Statuses(call, x.IDs, hold)
	x.End, v.asked = time.Now(), v.asked.With(d.number)
	if ctx.Err() != nil {
		return false
	}

	for i, status := range x.Statuses {
		if kindOf(status, x.Errs[i]) != noClaim {
			v.askAmendments(ctx, d) // to know whose claims count
			break
		}
	}
	quiet = x.Err == nil
	source := &viewSource{door: d}
	for i, status := range x.Statuses {
		var news bool
		if news, x.Errs[i] = v.take(ctx, source, v.open[i], status, x.Errs[i]); news {
			quiet = false
		}
	}
	v.finish(d, x)
	return quiet
}

// take takes one operator's answer about one request. It reports whether that is worth
// a second opinion now, and what is wrong with it.
func (v *vigil) take(ctx context.Context, source *viewSource, w *watch, status *api.Status, err error) (news bool, _ error) {
	switch {
	case status == nil:
	case status.State == api.Included && status.Inclusion == nil && len(status.Certificate) == 0 && v.hasExpired(status.Batch):
		err = api.ErrExpired
	case status.State == api.Revoked:
		if err = v.checkRevoked(ctx, source, w.req, status.Batch); err == nil {
			w.revoked, w.outcome.Batch = true, *status.Batch
		} else if status.Batch != nil && *status.Batch >= v.openBatch() {
			err = nil // There is no list yet.
		} else if v.hasExpired(status.Batch) {
			err = api.ErrExpired // The list need be kept no longer.
			break
		}
		return w.revoked || w.req.Revocation == nil, err
	case status.Inclusion != nil || len(status.Certificate) > 0:
		var ack Ack
		if ack, err = v.proven(ctx, source, w.req, status); ack.Certificate != nil || err != nil && kindOf(nil, err) == noClaim {
			w.outcome.Certificate = ack.Certificate
			return true, err
		}
		w.receipt = ack.Receipt
	}
	p := v.inForce()
	if err == nil && status.State == api.Included && (p.Instant || status.Batch != nil && *status.Batch < v.openBatch()) {
		w.shortAt = w.shortAt.With(source.door.number)
	}
	news, w.outcome.Err = w.hear(p, source.door.number, status, err, time.Now())
	if w.pendingAt &^= policy.Set(0).With(source.door.number); err == nil && status.State == api.Pending {
		w.pendingAt = w.pendingAt.With(source.door.number)
	}
	// Only its door knows of a request that is still being checked.
	if errors.Is(w.outcome.Err, api.ErrUnknown) && w.id.CountsIn(v.Policy(), v.openBatch()) && (w.pendingAt != 0 && v.mayFinish(&w.hearsay) || p.Members()&^v.asked != 0) {
		w.outcome.Err = nil
	}
	return news || errors.As(err, new(*api.RetryError)), err
}

// hasExpired reports whether the certificates of a batch have.
func (c *Client) hasExpired(batch *uint64) bool {
	return batch != nil && *batch < c.openBatch() && c.Now().After(c.Policy().NotAfter(*batch))
}

// resend submits the requests whose entries stay short. Only a door that has a request
// can have it entered again, and the first may have forgotten it.
func (v *vigil) resend(ctx context.Context, d *door, hold time.Duration) {
	var short []*item
	for i, w := range v.open {
		if !w.done() && w.shortAt.Len() > v.policy.Faults() && !w.req.Expired(v.Policy(), v.openBatch()) {
			w.shortAt, short = 0, append(short, &item{index: i, hearsay: w.hearsay})
		}
	}
	if len(short) == 0 {
		return
	}
	r := v.send(ctx, d, min(hold, checkWait), short)
	v.observe(r.Exchange)
	for i, it := range short {
		v.open[it.index].outcome.Certificate = r.acks[i].Certificate
	}
}

// finish accounts for a call.
func (v *vigil) finish(d *door, x Exchange) {
	v.observe(x)
	if x.Err == nil {
		v.timeouts = 0
	} else {
		d.shun()
	}
	if errors.Is(x.Err, context.DeadlineExceeded) {
		if v.timeouts++; v.timeouts > v.policy.Faults() {
			v.grace = min(2*v.grace, maxGrace)
		}
	}
	errs := append([]error{x.Err}, x.Errs...)
	v.rota.giveBack(d, errs...)
	v.lastErr = nil
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		v.lastErr = fmt.Errorf("operator %d: %w", d.number, errs[i])
	}
}
