package operator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/operator/desk"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/node"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A packer gathers requests into parcels.
type packer struct {
	mu      sync.Mutex
	waiting []item
	last    time.Time // when a parcel last left
	timed   bool      // a timer will send what is waiting
}

// An item is a request on its way to a parcel.
type item struct {
	request *request.Request
	done    func(*request.HeldReceipt, error)
}

// Submit gets receipts for requests that stand in no line: finalized orders, and
// revocations with no challenge. The caller has verified their proofs. Its error is
// an *api.RetryError, and a nil receipt means the same for that request; or, if all of
// them have lapsed, an *api.Problem.
func (o *Operator) Submit(ctx context.Context, requests []*request.Request) ([]*request.HeldReceipt, error) {
	receipts, errs := make([]*request.HeldReceipt, len(requests)), make(chan error, len(requests))
	for i, r := range requests {
		o.pack(r, func(receipt *request.HeldReceipt, err error) {
			receipts[i] = receipt
			errs <- err
		})
	}
	var refusal error
	for range requests {
		select {
		case err := <-errs:
			// The error stands for every request, so a final one yields to any other.
			if err != nil && !errors.As(refusal, new(*api.RetryError)) {
				refusal = err
			}
		case <-ctx.Done():
			return nil, errCatchingUp()
		}
	}
	if !slices.ContainsFunc(receipts, func(r *request.HeldReceipt) bool { return r != nil }) {
		return nil, refusal
	}
	return receipts, nil
}

// linger is the least time between two parcels that are not full. It bounds the
// number of parcels in a batch, and a request on its own does not wait.
func (o *Operator) linger() time.Duration {
	least := min(o.policy.Period/200, 50*time.Millisecond) // smaller parcels cost much more CPU
	return min(max(o.policy.Period/6000, least), 200*time.Millisecond)
}

func (o *Operator) pack(r *request.Request, done func(*request.HeldReceipt, error)) {
	p := &o.packer
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waiting = append(p.waiting, item{r, done}); len(p.waiting) == lane.MaxParcelRequests {
		go o.dispatch(p.waiting)
		p.waiting = nil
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
		o.dispatch(items)
	})
}

// A class is what a request's holds may have to wait for. A parcel is held whole, so it has only one.
type class int

const (
	decided    class = iota // the operators' revocations, for which room is kept
	revoking                // the disk's reserve, and the room for entries
	listing                 // the reserve, and the room for keys
	contested               // the reserve, the room for entries, and room for checks
	finalized               // the disk
	late                    // verdicts, on its last chance
	challenged              // the disk, and room for checks
	lapsed                  // gets no hold
)

func classOf(r *request.Request) class {
	switch cost, checked := ration.Of(r), r.Method.IsChallenge(); {
	case cost.Issues && checked:
		return challenged
	case cost.Issues:
		return finalized
	case checked:
		return contested
	case cost.Keys > 0:
		return listing
	case cost.Entries > 0:
		return revoking
	}
	return decided
}

// dispatch packs each class of items by itself.
func (o *Operator) dispatch(items []item) {
	s, err := o.ready()
	if err != nil {
		o.refuse(items, err)
		return
	}
	var classes [lapsed + 1][]item
	history := s.view.Load().Outcomes
	for _, it := range items {
		var outcome tally.Outcome
		var tallied bool
		if last := history.Last(); last != nil && it.request.Batch <= last.Batch {
			_, outcome, tallied = history.Latest(it.request.ID(o.policy))
		}
		c := classOf(it.request)
		if outcome.Lapsed(o.policy) {
			c = lapsed
		} else if tallied && outcome.State == tally.Waiting {
			c = late
		}
		classes[c] = append(classes[c], it)
	}
	o.refuse(classes[lapsed], desk.ErrLapsed())
	for _, items := range classes[:lapsed] {
		for len(items) > 0 {
			now := o.parts.now()
			body, packed := lane.Pack(o.number, o.policy.OpenBatch(now), now, firstParcel(items))
			go s.offer(body, items[:packed])
			items = items[packed:]
		}
	}
}

// firstParcel returns the requests of as many items as one hold may promise to check.
func firstParcel(items []item) (requests []*request.Request) {
	names := 0
	for _, it := range items {
		if it.request.Method.IsChallenge() {
			names += len(it.request.Names)
		}
		if names > node.MaxParcelNames {
			break
		}
		requests = append(requests, it.request)
	}
	return requests
}

func (o *Operator) refuse(items []item, err error) {
	o.counters.refused.Add(float64(len(items)))
	for _, it := range items {
		it.done(nil, err)
	}
}

// offer sends a parcel, and answers each of its items.
func (s *session) offer(body []byte, items []item) {
	parcel, holds, err := s.collectHolds(body)
	if err != nil {
		s.refuse(items, err)
		return
	}
	s.counters.acknowledged.Add(float64(len(items)))
	tree := mtc.NewTree(parcel.Leaves())
	for i, it := range items {
		it.done(&request.HeldReceipt{Batch: holds[0].Batch, Digest: parcel.Digest, Count: len(items), Index: i, Path: tree.Proof(i), Holds: holds}, nil)
	}
}

func (s *session) collectHolds(body []byte) (*lane.Parcel, []request.Hold, error) {
	m, err := message.Parse(s.view.Load().Policy, message.Join(message.Parcel, body))
	if err != nil {
		return nil, nil, err
	}
	parcel := m.Body.(*message.Unpacked).Parcel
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
