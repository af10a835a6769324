package operator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxInFlight is the cost of the parcels that may be on their way to a
	// receipt. It keeps the queues between operators short: requests wait here.
	maxInFlight = 8192
	maxQueueing = 5 * time.Second
)

// A packer gathers the requests of concurrent calls into parcels.
type packer struct {
	expected atomic.Int64 // the names that the front door has let in, and that have no answer yet

	mu      sync.Mutex
	waiting []item
	last    time.Time // when a parcel last left
	timed   bool      // a timer will send what is waiting
}

// An item is one request of a call to Submit.
type item struct {
	request *request.Request
	index   int
	answers chan<- answer // has room for all of the call's
}

type answer struct {
	index   int
	receipt *request.Receipt
	err     error
}

// Submit implements frontdoor.Issuer.
func (o *Operator) Submit(ctx context.Context, requests []*request.Request) (receipts []*request.Receipt, _ error) {
	defer func() { o.counters.submitted(len(requests), receipts) }()
	s, err := o.ready()
	if err != nil {
		return nil, err
	}
	answers := make(chan answer, len(requests))
	o.distribute(requests, s.view.Load().Outcomes, answers)
	receipts = make([]*request.Receipt, len(requests))
	var refusal error
	for range requests {
		select {
		case a := <-answers:
			// The error stands for every request, so a final one yields to any other.
			if receipts[a.index] = a.receipt; a.err != nil && !errors.As(refusal, new(*api.RetryError)) {
				refusal = a.err
			}
		case <-ctx.Done():
			return nil, errCatchingUp()
		}
	}
	if !slices.ContainsFunc(receipts, func(r *request.Receipt) bool { return r != nil }) {
		return nil, refusal
	}
	return receipts, nil
}

// distribute gives each request to a packer. Those on their last chance travel
// apart, since their holds may have to wait, and one that has lapsed gets none.
func (o *Operator) distribute(requests []*request.Request, history tally.History, answers chan<- answer) {
	var usual, late []item
	for i, r := range requests {
		var outcome tally.Outcome
		var tallied bool
		if last := history.Last(); last != nil && r.Batch <= last.Batch {
			_, outcome, tallied = history.Latest(r.ID(o.policy))
		}
		switch {
		case outcome.Lapsed(o.policy):
			detail := "the request has been rejected, because too few operators gave a verdict in time; make a new one"
			answers <- answer{index: i, err: &api.Problem{Type: api.TypeLapsed, Detail: detail}}
		case tallied && outcome.State == tally.Waiting:
			late = append(late, item{r, i, answers})
		default:
			usual = append(usual, item{r, i, answers})
		}
	}
	o.enqueue(&o.packer, usual)
	o.enqueue(&o.latePacker, late)
}

// linger is the least time between two parcels that are not full. It bounds the
// number of parcels in a batch, and a request on its own does not wait.
func (o *Operator) linger() time.Duration {
	least := min(o.policy.Period/200, 50*time.Millisecond) // smaller parcels cost much more CPU
	return min(max(o.policy.Period/6000, least), 200*time.Millisecond)
}

func (o *Operator) enqueue(p *packer, items []item) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, it := range items {
		if p.waiting = append(p.waiting, it); len(p.waiting) == lane.MaxParcelRequests {
			go o.offer(p.waiting)
			p.waiting = nil
		}
	}
	if len(p.waiting) == 0 || p.timed {
		return
	}
	p.timed = true
	time.AfterFunc(o.linger()-time.Since(p.last), func() {
		p.mu.Lock()
		items := p.waiting
		p.waiting, p.timed, p.last = nil, false, time.Now()
		p.mu.Unlock()
		if len(items) > 0 {
			o.offer(items)
		}
	})
}

// offer sends items in a parcel, and answers each.
func (o *Operator) offer(items []item) {
	requests := make([]*request.Request, len(items))
	for i, it := range items {
		requests[i] = it.request
	}
	now := o.parts.now()
	body, packed := lane.Pack(o.number, o.policy.OpenBatch(now), now, requests)
	if packed < len(items) {
		go o.offer(items[packed:])
	}
	parcel, holds, err := o.collectHolds(body)
	if err != nil {
		for _, it := range items[:packed] {
			it.answers <- answer{index: it.index, err: err}
		}
		return
	}
	tree := mtc.NewTree(parcel.Leaves())
	for i, it := range items[:packed] {
		it.answers <- answer{index: it.index, receipt: &request.Receipt{
			Batch: holds[0].Batch, Digest: parcel.Digest, Count: packed, Index: i, Path: tree.Proof(i), Holds: holds,
		}}
	}
}

func (o *Operator) collectHolds(body []byte) (*lane.Parcel, []request.Hold, error) {
	s, err := o.ready()
	if err != nil {
		return nil, nil, err
	}
	m, err := message.Parse(s.view.Load().Policy, message.Join(message.Parcel, body))
	if err != nil {
		return nil, nil, err
	}
	parcel := m.Body.(*message.Unpacked).Parcel
	queueing, cancel := context.WithTimeout(s.ctx, maxQueueing)
	defer cancel()
	if s.inFlight.Acquire(queueing, int64(parcel.Cost)) != nil {
		return nil, nil, &api.RetryError{Reason: "requests are coming faster than the operators can take them", After: time.Second}
	}
	defer s.inFlight.Release(int64(parcel.Cost))
	done := make(chan node.Answer, 1)
	s.post(s.bulk, func() {
		if refusal := s.node.Offer(m); refusal != nil {
			done <- node.Answer{Refusal: refusal}
		} else {
			s.offers[parcel.Name] = done
		}
	})
	select {
	case a := <-done:
		if a.Refusal != nil {
			return nil, nil, retry(a.Refusal)
		}
		return parcel, a.Holds, nil
	case <-s.ctx.Done():
		return nil, nil, errCatchingUp()
	}
}

func retry(r *node.Refusal) error { return &api.RetryError{Reason: r.Reason, After: r.After} }
