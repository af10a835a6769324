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
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

const (
	// Outcomes come just after closes. So the steps between status calls start
	// short at each close, and grow with the time since.
	minStep = 2 * time.Second
	maxStep = 2 * time.Minute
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
func (c *Client) Wait(ctx context.Context, reqs ...*request.Request) []Outcome {
	outcomes := make([]Outcome, len(reqs))
	c.wait(ctx, reqs, outcomes, func([]int) {})
	return outcomes
}

// wait fills in outcomes, and tells ended of each as soon as it is there.
func (c *Client) wait(ctx context.Context, reqs []*request.Request, outcomes []Outcome, ended func(indices []int)) {
	watched := make([]*watch, len(reqs))
	for i, r := range reqs {
		watched[i] = &watch{index: i, req: r, id: r.ID(c.policy), outcome: &outcomes[i]}
	}
	var group sync.WaitGroup
	for chunk := range slices.Chunk(watched, api.MaxBulk) {
		v := &vigil{Client: c, rota: c.newRota(0), open: chunk, ended: ended, began: time.Now(), lag: rand.N(c.policy.Period / spread), grace: minGrace}
		group.Go(func() { v.run(ctx) })
	}
	group.Wait()
}

// A vigil waits for one call's worth of requests, on one goroutine.
type vigil struct {
	*Client
	rota     *rota
	open     []*watch // without an outcome yet
	ended    func(indices []int)
	began    time.Time
	lag      time.Duration // its own share of the spread
	grace    time.Duration
	timeouts int   // since the last answer
	lastErr  error // the latest call's setback, to explain giving up
}

func (v *vigil) run(ctx context.Context) {
	var next time.Time
	for len(v.open) > 0 {
		if !pace.For(ctx, max(time.Until(next), time.Until(v.rota.ready()))) {
			for _, w := range v.open {
				w.outcome.Err = explain(ctx.Err(), "outcome", v.lastErr)
			}
			v.sweep()
			return
		}
		hold, resume := v.pace()
		if next = (time.Time{}); v.ask(ctx, v.rota.take(), hold) {
			next = resume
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
	x.End = time.Now()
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
	inForce := v.inForce()
	source := &viewSource{door: d}
	for i, status := range x.Statuses {
		w := v.open[i]
		if status != nil && len(status.Certificate) > 0 {
			if x.Errs[i] = v.check(ctx, source, w.req, status.Certificate); x.Errs[i] == nil {
				w.outcome.Certificate = status.Certificate
			} else if errors.Is(x.Errs[i], verify.ErrRevoked) {
				w.hear(inForce, d.number, status, x.Errs[i], x.End)
			}
			quiet = false
		} else if status != nil && status.State == api.Revoked {
			if x.Errs[i] = v.checkRevoked(ctx, source, w.req, status.Batch); x.Errs[i] == nil {
				w.revoked, w.outcome.Batch = true, *status.Batch
			}
			quiet = false
		} else if w.hear(inForce, d.number, status, x.Errs[i], x.End) || isRetry(x.Errs[i]) {
			quiet = false
		}
	}
	v.finish(d, x)
	return quiet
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

func isRetry(err error) bool {
	_, ok := errors.AsType[*api.RetryError](err)
	return ok
}
