package client

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxLetDowns is how many acknowledged requests of one order may come to
	// nothing. A site that two operators cannot reach, while a third is down,
	// would otherwise be asked for without end.
	maxLetDowns = 3
	// parallelCallbacks lets callers that write to disk share their syncs.
	parallelCallbacks = 16
)

// An Order is a signed request and the means to see it through.
type Order struct {
	Request *request.Request
	Solver  Solver
	// Account, if set, signs a new request whenever the last came to nothing
	// through no fault of the site: it grew too old while the operators were
	// busy, too few of them checked it, or too few of those signed.
	Account crypto.Signer
	// Operator is the one to try first; 0 means any.
	Operator int
	// Receipt, from an earlier attempt, resumes the order without submitting.
	Receipt *request.Receipt

	// Acknowledged, if set, is given each new receipt to keep.
	Acknowledged func(Ack) error
	// Replaced, if set, is given each new request to keep before it is sent,
	// and what became of the one before.
	Replaced func(next *request.Request, cause error) error
}

// Obtain presents the challenge responses, submits the request, and waits for
// its certificate, which it returns in DER. Its errors are those of
// [Client.Submit], [Client.Wait], the solver and the order's functions. If only
// removing the responses fails, it returns the certificate with that error.
//
// The responses stay up until the certificate is usable, because an operator
// that validates late can stand in for one that never signs. If ctx ends they
// are left up, so that validation goes on and the order can be resumed.
func (c *Client) Obtain(ctx context.Context, o Order) (der []byte, err error) {
	c.ObtainAll(ctx, []Order{o}, func(_ int, certificate []byte, failure error) { der, err = certificate, failure })
	return der, err
}

// ObtainAll is [Client.Obtain] for any number of orders, which travel together
// and so share a batch. It calls done once for each, by its index, as soon as
// that one has ended: no order waits for another's outcome.
//
// Functions of different orders, done among them, may be called at once.
// Solvers are called one at a time.
func (c *Client) ObtainAll(ctx context.Context, orders []Order, done func(index int, der []byte, err error)) {
	p := &pursuit{Client: c, done: done}
	attempts := make([]*attempt, len(orders))
	for i, o := range orders {
		attempts[i] = &attempt{Order: o, index: i}
	}
	p.begin(ctx, attempts)
	p.running.Wait()
}

// A pursuit is one call of ObtainAll. Its orders move from step to step in
// groups, which split wherever some get an answer sooner than others.
type pursuit struct {
	*Client
	done    func(int, []byte, error)
	running sync.WaitGroup
	solving sync.Mutex // held while any solver is called
}

// An attempt is an order with its current request. It belongs to one group.
type attempt struct {
	Order
	index      int
	challenges []Challenge
	letDowns   int
	result     Outcome // of the current request
}

// begin puts a group's responses up, and sends those that have no receipt.
func (p *pursuit) begin(ctx context.Context, group []*attempt) {
	var unsent, held, failed []*attempt
	var delay time.Duration
	for _, a := range group {
		wait, err := p.present(ctx, a)
		delay = max(delay, wait)
		switch {
		case err != nil:
			a.result, failed = Outcome{Err: err}, append(failed, a)
		case a.Receipt == nil:
			unsent = append(unsent, a)
		default:
			held = append(held, a)
		}
	}
	p.running.Go(func() { p.end(ctx, failed) })
	p.running.Go(func() { p.await(ctx, held) })
	if len(unsent) == 0 {
		return
	}
	pace.For(ctx, delay)
	acks := make([]Ack, len(unsent))
	p.submit(ctx, unsent[0].Operator, requestsOf(unsent), acks, func(indices []int) {
		p.running.Go(func() { p.acknowledge(ctx, pick(unsent, indices), pick(acks, indices)) })
	})
}

// present returns how long the responses still need to reach the world.
func (p *pursuit) present(ctx context.Context, a *attempt) (delay time.Duration, err error) {
	if a.Solver.Method() != a.Request.Method {
		return 0, fmt.Errorf("the request is for %v, but the solver answers %v", a.Request.Method, a.Solver.Method())
	}
	if a.challenges, err = Challenges(p.policy, a.Request); err != nil {
		return 0, err
	}
	solver := a.Solver
	if hook, ok := solver.(DNSHook); ok { // one wait serves the whole group
		delay, hook.Propagation = hook.Propagation, 0
		solver = hook
	}
	p.solving.Lock()
	defer p.solving.Unlock()
	return delay, solver.Present(ctx, a.challenges)
}

// acknowledge takes the answers to a group's requests.
func (p *pursuit) acknowledge(ctx context.Context, group []*attempt, acks []Ack) {
	inParallel(group, func(i int, a *attempt) {
		a.Receipt, a.result = acks[i].Receipt, Outcome{Err: acks[i].Err}
		if a.Receipt != nil && a.Acknowledged != nil {
			a.result.Err = a.Acknowledged(acks[i])
		}
	})
	var held, failed []*attempt
	for _, a := range group {
		if a.result.Err == nil {
			held = append(held, a)
		} else {
			failed = append(failed, a)
		}
	}
	p.running.Go(func() { p.end(ctx, failed) })
	p.await(ctx, held)
}

func (p *pursuit) await(ctx context.Context, group []*attempt) {
	outcomes := make([]Outcome, len(group))
	p.wait(ctx, requestsOf(group), outcomes, func(indices []int) {
		for _, i := range indices {
			group[i].result = outcomes[i]
		}
		p.running.Go(func() { p.end(ctx, pick(group, indices)) })
	})
}

// end takes a group's responses down, and either reports each order or begins
// it again with a new request.
func (p *pursuit) end(ctx context.Context, group []*attempt) {
	var mu sync.Mutex
	var again []*attempt
	inParallel(group, func(_ int, a *attempt) {
		der, err := a.result.Certificate, a.result.Err
		replace := ctx.Err() == nil && p.deservesAnother(a)
		if der != nil || ctx.Err() == nil {
			p.solving.Lock()
			err = errors.Join(err, a.Solver.Remove(ctx, a.challenges))
			p.solving.Unlock()
		}
		if replace {
			err = p.replace(a, err)
		}
		if !replace || err != nil {
			p.done(a.index, der, err)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		again = append(again, a)
	})
	if len(again) > 0 {
		p.begin(ctx, again)
	}
}

// deservesAnother reports whether a new request could fare better than the last.
func (p *pursuit) deservesAnother(a *attempt) bool {
	return a.Account != nil && a.letDowns+1 < maxLetDowns && p.cameToNothing(a.Request, a.result.Err)
}

// cameToNothing reports whether a request failed through no fault of its owner.
func (c *Client) cameToNothing(r *request.Request, err error) bool {
	// One request a period at most: if our clock is hours behind, each is too old.
	if r.Batch >= c.policy.OpenBatch(time.Now()) {
		return false
	}
	if rejection, ok := errors.AsType[*RejectedError](err); ok {
		return rejection.noes() <= c.policy.Faults()
	}
	if refusal, ok := errors.AsType[*RefusedError](err); ok {
		return refusal.stale()
	}
	return errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown) || errors.As(err, new(*UnusableError))
}

// replace gives a a new request for the same key and names.
func (p *pursuit) replace(a *attempt, cause error) error {
	next, err := p.NewRequest(a.Account.Public(), a.Request.Key, a.Request.Method, a.Request.Names...)
	if err != nil {
		return err
	}
	if err := request.Sign(p.policy, a.Account, next); err != nil {
		return err
	}
	if a.Receipt != nil {
		a.letDowns++
	}
	a.Request, a.Receipt = next, nil
	if a.Replaced == nil {
		return nil
	}
	return a.Replaced(next, cause)
}

func requestsOf(group []*attempt) []*request.Request {
	reqs := make([]*request.Request, len(group))
	for i, a := range group {
		reqs[i] = a.Request
	}
	return reqs
}

func pick[T any](all []T, indices []int) []T {
	some := make([]T, len(indices))
	for i, index := range indices {
		some[i] = all[index]
	}
	return some
}

func inParallel(group []*attempt, f func(int, *attempt)) {
	var calls errgroup.Group
	calls.SetLimit(parallelCallbacks)
	for i, a := range group {
		calls.Go(func() error { f(i, a); return nil })
	}
	_ = calls.Wait()
}
