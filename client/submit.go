package client

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

const (
	// hedgeDelay is how long an operator has to itself before the next is
	// called as well. A receipt takes two round trips, under a second across
	// continents; and two silent operators in a row must cost under five.
	hedgeDelay    = 1500 * time.Millisecond
	submitTimeout = 15 * time.Second // beyond the wait
	parallelCalls = 16               // of one Submit that does not fit in a call
)

// An Ack is the answer to one submitted request.
type Ack struct {
	Receipt  *request.HeldReceipt // verified; nil if Err is set
	Operator int              // that gave the receipt
	// Err is a *RefusedError, or wraps api.ErrExpired or the context's error.
	Err error
	// Checked says that some operator has told of checks under way. The request
	// may then have an outcome, even if it has no receipt.
	Checked bool
}

// Awaitable reports whether [Client.Wait] has an outcome to look for. A request with
// no receipt has one if it grew too old, or lapsed, while it was being checked.
func (a Ack) Awaitable() bool {
	if refusal, ok := errors.AsType[*RefusedError](a.Err); ok {
		return a.Checked && refusal.stale()
	}
	return a.Err == nil || a.Checked && errors.Is(a.Err, api.ErrExpired)
}

// Submit gets a receipt for each of any number of signed requests. It starts at
// the operator numbered first, or at any for 0, and moves on when one is dead,
// slow or gives no valid receipt. In a busy operator's line it waits. A receipt
// follows the operators' verdicts, so a site that is silent can take minutes. It keeps
// trying until a request is acknowledged, refused or out of date, or ctx ends.
// Sending a request twice is harmless: it is settled once.
func (c *Client) Submit(ctx context.Context, first int, reqs ...*request.Request) []Ack {
	acks := make([]Ack, len(reqs))
	c.submit(ctx, first, reqs, acks, func([]int) {})
	return acks
}

// SubmitEach is [Client.Submit] for those who cannot wait for the slowest site. It calls
// done once for each request, by its index, as soon as it has its answer. Calls may overlap.
func (c *Client) SubmitEach(ctx context.Context, first int, reqs []*request.Request, done func(index int, ack Ack)) {
	acks := make([]Ack, len(reqs))
	c.submit(ctx, first, reqs, acks, func(indices []int) {
		for _, i := range indices {
			done(i, acks[i])
		}
	})
}

// submit fills in acks, and tells answered of each as soon as it is there.
func (c *Client) submit(ctx context.Context, first int, reqs []*request.Request, acks []Ack, answered func(indices []int)) {
	var group sync.WaitGroup
	slots := make(chan struct{}, parallelCalls)
	for start := 0; start < len(reqs); {
		end := start + fit(reqs[start:])
		s := &submission{Client: c, rota: &queuer{rota: c.newRota(first), began: time.Now(), period: c.policy.Period, most: c.policy.Faults() + 1}, answered: answered}
		for i := start; i < end; i++ {
			s.open = append(s.open, &item{index: i, req: reqs[i], id: reqs[i].ID(c.policy), ack: &acks[i]})
		}
		slots <- struct{}{}
		s.makeWay = sync.OnceFunc(func() { <-slots })
		group.Go(func() { s.run(ctx) })
		start = end
	}
	group.Wait()
}

// fit returns how many of reqs go in one call.
func fit(reqs []*request.Request) int {
	size := len(`{"requests":[]}`)
	for n, r := range reqs {
		size += base64.StdEncoding.EncodedLen(r.Size()) + len(`"",`)
		if n == api.MaxBulk || n > 0 && size > api.MaxBodySize {
			return n
		}
	}
	return len(reqs)
}

// A submission carries one call's worth of requests from operator to operator.
// Only the goroutine in run touches it, and its items' answers.
type submission struct {
	*Client
	rota     *queuer
	open     []*item // without an answer yet
	answered func(indices []int)
	makeWay  func() // lets another submission begin
	lastErr  error  // the latest setback, to explain giving up
}

type item struct {
	index    int
	req      *request.Request
	id       request.ID
	ack      *Ack
	refusals map[int]*api.Problem // by operator
}

func (it *item) answered() bool { return it.ack.Receipt != nil || it.ack.Err != nil }

// A reply is a finished call.
type reply struct {
	door  *door
	wait  time.Duration
	items []*item
	Exchange
}

// run keeps calls in flight until every item has an answer. It calls the next
// operator at once after a failure, and after hedgeDelay of silence. At most
// f+1 calls overlap: one of them is to a working operator, and more would only
// feed an overload.
func (s *submission) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		replies  = make(chan reply, s.policy.Seats())
		inFlight int
		latest   *door // the last one called, while it has not replied
		hedgeAt  time.Time
	)
	for len(s.open) > 0 {
		var next <-chan time.Time
		if inFlight <= s.policy.Faults() {
			next = time.After(max(time.Until(s.rota.ready()), time.Until(hedgeAt)))
		}
		select {
		case <-next:
			if latest != nil {
				latest.shun()
				s.rota.leave(latest)
			}
			var wait time.Duration
			latest, wait = s.rota.take(ctx)
			hedgeAt = time.Now().Add(wait - shortWait + hedgeDelay)
			inFlight++
			go func(d *door, items []*item) { replies <- s.send(ctx, d, wait, items) }(latest, s.open)
		case r := <-replies:
			inFlight--
			if r.door == latest {
				latest, hedgeAt = nil, time.Time{}
			}
			if ctx.Err() == nil {
				s.receive(r)
			}
		case <-ctx.Done():
			for _, it := range s.open {
				it.ack.Err = explain(ctx.Err(), "receipt", s.lastErr)
			}
			s.sweep()
			return
		}
	}
}

// send makes one call, and checks its receipts.
func (c *Client) send(ctx context.Context, d *door, wait time.Duration, items []*item) reply {
	ctx, cancel := context.WithTimeout(ctx, wait+submitTimeout)
	defer cancel()
	x := Exchange{Operator: d.number, Start: time.Now(), IDs: make([]request.ID, len(items))}
	reqs := make([]*request.Request, len(items))
	for i, it := range items {
		reqs[i], x.IDs[i] = it.req, it.id
	}
	x.Receipts, x.Errs, x.Err = d.api.submit(ctx, wait, reqs)
	x.End = time.Now()
	for i, receipt := range x.Receipts {
		if receipt == nil {
			continue
		}
		if x.Errs[i] = c.verifyReceipt(ctx, d, receipt, x.IDs[i]); x.Errs[i] != nil {
			x.Receipts[i] = nil
			d.shun()
		}
	}
	if slices.ContainsFunc(x.Errs, isRefusal) {
		c.askAmendments(ctx, d) // to know whose refusals count
	}
	return reply{door: d, wait: wait, items: items, Exchange: x}
}

func (s *submission) receive(r reply) {
	s.observe(r.Exchange)
	s.rota.note(r)
	if r.Err != nil {
		r.door.shun()
		s.lastErr = fmt.Errorf("operator %d: %w", r.Operator, r.Err)
	} else {
		for i, it := range r.items {
			if !it.answered() {
				s.answer(it, r.Operator, r.Receipts[i], r.Errs[i])
			}
		}
	}

	p, batch := s.Policy(), s.openBatch()
	for _, it := range s.open {
		if !it.answered() && it.req.Expired(p, batch) {
			it.ack.Err = explain(api.ErrExpired, "receipt", s.lastErr)
		}
	}
	s.sweep()
}

// sweep hands over the items that have their answers.
func (s *submission) sweep() {
	var open []*item // a new slice: calls in flight have the old one
	var answered []int
	for _, it := range s.open {
		if it.answered() {
			answered = append(answered, it.index)
		} else {
			open = append(open, it)
		}
	}
	s.open = open
	// What has had its turn waits only for its sites, which may be silent for minutes.
	if !slices.ContainsFunc(open, func(it *item) bool { return !it.ack.Checked }) {
		defer s.makeWay()
	}
	if len(answered) > 0 {
		s.answered(answered)
	}
}

// isRefusal reports whether an operator's answer says more than "not now".
func isRefusal(err error) bool {
	if err == nil {
		return false
	}
	kind := api.NewProblem(err).Type
	return kind != api.TypeTryLater && kind != request.ServerInternal.String()
}

// answer takes what one operator said of one request.
func (s *submission) answer(it *item, operator int, receipt *request.HeldReceipt, err error) {
	if receipt != nil {
		*it.ack = Ack{Receipt: receipt, Operator: operator}
		return
	}
	s.lastErr = fmt.Errorf("operator %d: %w", operator, err)
	if retry, ok := errors.AsType[*api.RetryError](err); ok && retry.Checking {
		it.ack.Checked = true
	}
	if !isRefusal(err) {
		return
	}
	problem, members := api.NewProblem(err), s.inForce().Members()
	if it.refusals == nil {
		it.refusals = make(map[int]*api.Problem)
	}
	it.refusals[operator] = problem
	// The two kinds are counted apart, or liars could make an honest "too late"
	// pass for "never", and the other way round.
	alike := maps.Clone(it.refusals)
	maps.DeleteFunc(alike, func(number int, other *api.Problem) bool {
		return isStale(other) != isStale(problem) || !members.Has(number)
	})
	if len(alike) > s.policy.Faults() {
		it.ack.Err = &RefusedError{Problems: alike}
	}
}
