package client

import (
	"context"
	"crypto"
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxLetDowns is how many requests of one order may be checked and come to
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
	// After is the index of a certificate for the same key and names that the caller has already.
	// An entry does not name its request, so one of the same batch would pass for the answer.
	After uint64
	// Abandoned, if set, is an earlier request whose responses are taken down first.
	Abandoned *request.Request

	// Acknowledged, if set, is given each new receipt to keep.
	Acknowledged func(Ack) error
	// Replaced, if set, is given each new request to keep before it is sent,
	// and what became of the one before.
	Replaced func(next *request.Request, cause error) error
	// Rekey, if set with Account, returns another key to certify when the operators
	// refuse the request's as compromised. It is called at most once.
	Rekey func() (subject []byte, err error)
	// Issued, if set, is given the certificate at once. The order ends only when its
	// responses are down, which a slow solver can put off.
	Issued func(der []byte)
}

// Obtain presents the challenge responses, submits the request, and waits for
// its certificate, which it returns in DER: the standalone form, or the compact one if its
// batch has closed. Its errors are those of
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

// ObtainAll is [Client.Obtain] for any number of orders, which travel together.
// It calls done once for each, by its index, as soon as
// that one has ended: no order waits for another's outcome.
//
// Functions of different orders, done among them, may be called at once.
// The programs of [DNSHook]s run one at a time, unless they are Parallel, and so do the
// caller's own solvers. No order waits for any other solver.
func (c *Client) ObtainAll(ctx context.Context, orders []Order, done func(index int, der []byte, err error)) {
	ctx = withFloor(ctx, max(c.policy.Period/patiencesPerPeriod, 2*time.Second))
	ctx = withLeastAfter(ctx, orders)
	p := &pursuit{Client: c, done: done, turns: make(map[lane]chan struct{})}
	attempts, seen := make([]*attempt, len(orders)), make(programs)
	for i, o := range orders {
		o.Solver = byValue(o.Solver)
		attempts[i] = &attempt{Order: o, index: i, resumed: o.Receipt != nil, inLane: seen.laneOf(o.Solver)}
	}
	lanes := split(attempts, (*attempt).lane)
	for l := range lanes {
		p.turns[l] = make(chan struct{}, 1+l.beside)
	}
	for _, group := range lanes {
		p.running.Go(func() { p.begin(ctx, group) })
	}
	p.running.Wait()
}

// A pursuit is one call of ObtainAll. Its orders move from step to step in
// groups, which split wherever some get an answer sooner than others.
type pursuit struct {
	*Client
	done    func(int, []byte, error)
	running sync.WaitGroup
	turns   map[lane]chan struct{} // each holds a token while a solver of its lane is called
}

// An attempt is an order with its current request. It belongs to one group.
type attempt struct {
	Order
	index       int
	inLane      lane
	challenges  []Challenge
	letDowns    int
	resumed     bool    // Receipt is the caller's
	taken       bool    // an operator has told of the request, which has no receipt
	unpresented error   // why the responses of a request with a receipt could not be put up again
	leftUp      error   // why the responses of Abandoned are still up
	result      Outcome // of the current request
}

// acknowledge takes the answers to a group's requests.
func (p *pursuit) acknowledge(ctx context.Context, group []*attempt, acks []Ack) {
	inParallel(group, func(i int, a *attempt) {
		if a.Receipt, a.result = acks[i].Receipt, (Outcome{Certificate: acks[i].Certificate}); !acks[i].Awaitable() {
			a.result.Err = acks[i].Err
		}
		if a.taken = acks[i].Checked; a.Receipt != nil && a.Acknowledged != nil {
			a.result.Err = a.Acknowledged(acks[i])
		}
	})
	over := split(group, func(a *attempt) bool { return a.result.Err != nil || a.result.Certificate != nil })
	p.running.Go(func() { p.end(ctx, over[true]) })
	p.await(ctx, over[false])
}

func (p *pursuit) await(ctx context.Context, group []*attempt) {
	outcomes := make([]Outcome, len(group))
	p.wait(ctx, requestsOf(group), outcomes, func(indices []int) {
		for _, i := range indices {
			group[i].result = outcomes[i]
		}
		again := split(pick(group, indices), (*attempt).dropReceipt)
		p.running.Go(func() { p.dispatch(ctx, again[true], 0) })
		p.running.Go(func() { p.end(ctx, again[false]) })
	})
}

// dropReceipt forgets a saved receipt that the log does not bear out, so that the request is
// sent again. A receipt from before format 3 was only a promise.
func (a *attempt) dropReceipt() (dropped bool) {
	if dropped = a.resumed && errors.Is(a.result.Err, api.ErrUnknown); dropped {
		a.Receipt = nil
	}
	a.resumed = false
	return dropped
}

// end hands over a group's certificates, and has each lane take its responses down.
func (p *pursuit) end(ctx context.Context, group []*attempt) {
	inParallel(group, func(_ int, a *attempt) {
		if a.result.Certificate != nil && a.Issued != nil {
			a.Issued(a.result.Certificate)
		}
	})
	for _, part := range split(group, (*attempt).lane) {
		p.running.Go(func() { p.cleanUp(ctx, part) })
	}
}

// cleanUp takes the responses of a group of one lane down, and either reports each
// order or begins it again with a new request.
func (p *pursuit) cleanUp(ctx context.Context, group []*attempt) {
	var mu sync.Mutex
	var again []*attempt
	ctx, leave := group[0].lane().join(ctx)
	inParallel(group, func(_ int, a *attempt) {
		der, err := a.result.Certificate, a.result.Err
		if der == nil {
			err = errors.Join(err, a.unpresented)
		}
		p.checkClock(ctx, err)
		refusal, refused := errors.AsType[*RefusedError](err)
		rekey := refused && refusal.compromised() && a.Rekey != nil && a.Account != nil
		replace := ctx.Err() == nil && (rekey || p.deservesAnother(a))
		if der != nil || ctx.Err() == nil {
			err = errors.Join(err, p.remove(ctx, a))
		}
		if replace && rekey {
			err = p.rekey(a, err)
		} else if replace {
			err = p.replace(a, a.Request.Key, err)
		}
		if !replace || err != nil {
			p.done(a.index, der, err)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		again = append(again, a)
	})
	if leave(); len(again) > 0 {
		p.begin(ctx, again)
	}
}

// rekey gives a a new request for another key.
func (p *pursuit) rekey(a *attempt, cause error) error {
	subject, err := a.Rekey()
	if a.Rekey = nil; err != nil {
		return errors.Join(cause, err)
	}
	return p.replace(a, subject, cause)
}

// deservesAnother reports whether a new request could fare better than the last.
func (p *pursuit) deservesAnother(a *attempt) bool {
	return a.Account != nil && a.letDowns+1 < maxLetDowns && p.cameToNothing(a.Request, a.result.Err)
}

// cameToNothing reports whether a request failed through no fault of its owner.
func (c *Client) cameToNothing(r *request.Request, err error) bool {
	// One request a period at most, whatever the operators say.
	if r.Batch >= c.openBatch() {
		return false
	}
	if rejection, ok := errors.AsType[*RejectedError](err); ok {
		return rejection.noes() <= c.policy.Faults()
	}
	return errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown) || errors.As(err, new(*UnusableError))
}

// wasJudged reports whether a request that failed was checked.
func wasJudged(err error) bool {
	return errors.As(err, new(*RejectedError)) || errors.As(err, new(*UnusableError))
}

// replace gives a a new request for the same names.
func (p *pursuit) replace(a *attempt, subject []byte, cause error) error {
	next, err := p.NewRequest(a.Account.Public(), subject, a.Request.Method, a.Request.Names...)
	if err != nil {
		return err
	}
	if err := request.Sign(p.policy, a.Account, next); err != nil {
		return err
	}
	if a.Receipt != nil || a.taken || wasJudged(cause) {
		a.letDowns++
	}
	a.Request, a.Receipt, a.taken = next, nil, false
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
	if len(group) > 0 {
		pace.Each(group, parallelCallbacks+group[0].lane().beside, f)
	}
}
