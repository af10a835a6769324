package client

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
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
	// hedgeDelay is how long an operator has to answer a first call before the next is
	// called as well. Two silent operators in a row must cost under five seconds.
	hedgeDelay    = 1500 * time.Millisecond
	submitTimeout = 15 * time.Second // beyond the wait
	parallelCalls = 16               // of one Submit that does not fit in a call
)

// An Ack is the answer to one submitted request.
type Ack struct {
	// Receipt says where the log has the request, and is nil if Err is set. A revocation's
	// rests on the word of more operators than may be lying.
	Receipt *request.Receipt
	// Inclusion is the verified proof of the receipt. There is none for a revocation, and there
	// may be none beside a Certificate whose batch has closed.
	Inclusion *api.Inclusion
	// Certificate is verified and in DER, if it came with the receipt. Otherwise [Client.Wait] brings it.
	Certificate []byte
	Operator    int // that gave the receipt
	// Err is a *RefusedError or a *RejectedError, or wraps api.ErrExpired, verify.ErrRevoked or the context's error.
	Err error
	// Checked says that some operator has told of checks under way. The request
	// may then be included, even if it has no receipt.
	Checked bool
}

// Awaitable reports whether [Client.Wait] has an outcome to look for. A request with
// no receipt may have one if it grew too old while it was being checked.
func (a Ack) Awaitable() bool { return a.Err == nil || a.Checked && errors.Is(a.Err, api.ErrExpired) }

// Submit has each of any number of signed requests checked and put into the log. It starts at
// the operator numbered first, or at any for 0, and adds another when one is dead, slow or
// only makes promises. That takes seconds, but minutes for a site that is silent. It keeps
// sending until a request is acknowledged, rejected, refused or out of date, or ctx ends.
// Sending a request twice is harmless.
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
		s := &submission{Client: c, rota: c.newQueuer(first), answered: answered, group: &group}
		for i := start; i < end; i++ {
			s.open = append(s.open, &item{index: i, hearsay: hearsay{req: reqs[i], id: reqs[i].ID(c.policy)}, ack: &acks[i]})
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
	group    *sync.WaitGroup // runs it, and those that part from it
	makeWay  func()          // lets another submission begin
	lastErr  error           // the latest setback, to explain giving up
}

type item struct {
	hearsay
	index     int
	ack       *Ack
	refusals  map[int]*api.Problem // by operator
	pendingAt policy.Set           // the doors whose last word was that they are working on it
}

func (it *item) answered() bool { return it.ack.Receipt != nil || it.ack.Err != nil }

func (it *item) turnedDownBy(operator int) bool {
	return it.refusals[operator] != nil || it.claims[operator].kind != noClaim
}

// A reply is a finished call.
type reply struct {
	door  *door
	items []*item
	acks  []Ack // what each status proves
	Exchange
}

// run keeps calls in flight until every item has an answer, or has parted.
func (s *submission) run(ctx context.Context) {
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan reply)
	for len(s.open) > 0 {
		var ready <-chan time.Time
		d, when := s.rota.next()
		if d != nil && !s.rota.isTooLate(ctx, d, when) {
			ready = at(when)
		}
		select {
		case <-ready:
			wait, items := s.rota.call(ctx, d), slices.Clone(s.open)
			if d != s.rota.at[0] { // or all lines would give their turns to the same requests
				rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
			}
			go func() {
				select {
				case replies <- s.send(calls, d, wait, items):
				case <-calls.Done():
				}
			}()
		case r := <-replies:
			if ctx.Err() == nil {
				s.receive(ctx, r)
			}
		case <-ctx.Done():
			for _, it := range s.open {
				it.ack.Err = explain(pace.Why(ctx), "receipt", s.lastErr)
			}
			s.sweep()
		}
	}
}

// at is ready from a time on. It sets no timer for one that has passed: on fake time, such
// timers crash the race detector (go.dev/issue/78156).
func at(when time.Time) <-chan time.Time {
	if left := time.Until(when); left > 0 {
		return time.After(left)
	}
	now := make(chan time.Time)
	close(now)
	return now
}

// send makes one call, and checks its acknowledgements.
func (c *Client) send(ctx context.Context, d *door, wait time.Duration, items []*item) reply {
	call, cancel := context.WithTimeout(ctx, wait+submitTimeout)
	defer cancel()
	r := reply{door: d, items: items, acks: make([]Ack, len(items))}
	r.Exchange = Exchange{Operator: d.number, Submission: true, Start: time.Now(), IDs: make([]request.ID, len(items))}
	reqs := make([]*request.Request, len(items))
	for i, it := range items {
		reqs[i], r.IDs[i] = it.req, it.id
	}
	r.Statuses, r.Errs, r.Err = d.api.submit(call, wait, reqs)
	r.End = time.Now()
	source, badNews := &viewSource{door: d}, false
	for i, status := range r.Statuses {
		if status != nil {
			if r.acks[i], r.Errs[i] = c.proven(ctx, source, reqs[i], status); r.Errs[i] != nil {
				d.shun()
			}
		}
		badNews = badNews || isRefusal(r.Errs[i]) || kindOf(status, r.Errs[i]) != noClaim
	}
	if badNews {
		c.askAmendments(ctx, d) // to know whose word counts
	}
	c.confirm(ctx, &r)
	return r
}

func (s *submission) receive(ctx context.Context, r reply) {
	s.observe(r.Exchange)
	stays := s.rota.note(r)
	if r.Err != nil {
		r.door.shun()
		s.lastErr = fmt.Errorf("operator %d: %w", r.Operator, r.Err)
	}
	inReply := make(map[*item]int, len(r.Statuses))
	for i := range r.Statuses {
		inReply[r.items[i]] = i
	}
	p, batch := s.Policy(), s.openBatch()
	for _, it := range s.open {
		if i, ok := inReply[it]; ok {
			s.answer(it, r, i)
		} else {
			it.pendingAt &^= policy.Set(0).With(r.Operator)
		}
		if finishing := it.ack.Checked && it.id.CountsIn(p, batch); !it.answered() && !finishing && it.req.Expired(p, batch) {
			it.ack.Err = explain(api.ErrExpired, "receipt", s.lastErr)
		}
		if errors.Is(it.ack.Err, api.ErrExpired) {
			s.rota.shun(it.pendingAt) // or its replacement would wait there too
		}
	}
	if s.sweep(); stays {
		s.part(ctx, r.Operator)
	}
}

// part sends on the items that an operator has turned down, while the others wait there.
func (s *submission) part(ctx context.Context, operator int) {
	parts := split(s.open, func(it *item) bool { return it.turnedDownBy(operator) })
	if len(parts) < 2 {
		return
	}
	other := &submission{Client: s.Client, rota: s.newQueuer(0), open: parts[true], answered: s.answered, group: s.group, makeWay: func() {}, lastErr: s.lastErr}
	for _, d := range other.rota.known {
		if other.open[0].turnedDownBy(d.number) {
			other.rota.remove(d)
			other.rota.giveBack(d)
		}
	}
	s.open = parts[false]
	s.sweep()
	s.group.Go(func() { other.run(ctx) })
}

// sweep hands over the items that have their answers.
func (s *submission) sweep() {
	var open []*item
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
func (s *submission) answer(it *item, r reply, i int) {
	status, err := r.Statuses[i], r.Errs[i]
	if err != nil {
		s.lastErr = fmt.Errorf("operator %d: %w", r.Operator, err)
	}
	if it.pendingAt &^= policy.Set(0).With(r.Operator); status != nil && status.State == api.Pending {
		it.pendingAt = it.pendingAt.With(r.Operator)
	}
	switch {
	case r.acks[i].Receipt != nil:
		*it.ack = r.acks[i]
	case status != nil:
		delete(it.refusals, r.Operator)
		it.ack.Checked = true
		_, it.ack.Err = it.hear(s.inForce(), r.Operator, status, err, r.End)
	case isRefusal(err):
		s.refuse(it, r.Operator, err)
	}
}

// refuse counts one operator's refusal.
func (s *submission) refuse(it *item, operator int, err error) {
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
	if finishing := isStale(problem) && it.pendingAt != 0 && s.mayFinish(&it.hearsay); len(alike) > s.policy.Faults() && !finishing {
		// The outcome is sure. Its reason is worth more calls while liars could be hiding it.
		same := maps.Clone(alike)
		maps.DeleteFunc(same, func(_ int, other *api.Problem) bool {
			return other.Type != problem.Type || isCompromised(other) != isCompromised(problem)
		})
		if len(same) > s.policy.Faults() {
			it.ack.Err = &RefusedError{Problems: same}
		} else if len(alike) >= s.policy.Quorum {
			it.ack.Err = &RefusedError{Problems: alike}
		}
	}
}
