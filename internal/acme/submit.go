package acme

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A stock client abandons an order whose finalize fails. So the front door gets a request its
// receipt apart from the call, and keeps trying until the order expires. The request may have
// reached the others even so, and only the log can say that it has not.

// submissions are the requests that are on their way to a receipt. It is safe for concurrent use.
type submissions struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu      sync.Mutex
	byOrder map[mtc.Hash]chan struct{}
}

func newSubmissions() *submissions {
	ctx, cancel := context.WithCancel(context.Background())
	return &submissions{ctx: ctx, cancel: cancel, byOrder: map[mtc.Hash]chan struct{}{}}
}

// start calls work, unless that is under way for the order, and returns a channel that is closed at its end.
func (s *submissions) start(id mtc.Hash, work func(context.Context)) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	done := s.byOrder[id]
	if done != nil || s.ctx.Err() != nil {
		return done
	}
	done = make(chan struct{})
	s.byOrder[id] = done
	s.running.Go(func() {
		defer close(done)
		work(s.ctx)
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.byOrder, id)
	})
	return done
}

func (s *submissions) stop() {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.running.Wait()
}

// resumeSubmissions goes on with those that the last run left.
func (s *Server) resumeSubmissions() {
	for _, o := range s.Orders.TakeUnsent() {
		if r, err := request.Parse(o.Unsent); err == nil {
			s.submit(o, r)
		}
	}
}

// submit returns a channel that is closed once the order has its receipt on disk, or never will.
func (s *Server) submit(o *order.Order, r *request.Request) <-chan struct{} {
	return s.submissions.start(o.ID, func(ctx context.Context) {
		end := s.insist(ctx, o, r)
		for end != nil && errors.Is(s.Orders.Do(ctx, o.ID, end), runner.ErrFailing) && pace.For(ctx, time.Second) {
		}
	})
}

// insist returns how the submission ended, as a change to the order, or nil if ctx did or the
// order is no longer kept.
func (s *Server) insist(ctx context.Context, o *order.Order, r *request.Request) func(*order.Machine) error {
	var (
		id, due = r.ID(s.Policy), s.published()
		receipt *request.HeldReceipt
		why     error
	)
	for pause := firstLook; o.Batch >= s.Orders.OldestKept(); pause = min(pause+pause/2, s.Policy.Period/20, 2*time.Second) {
		if receipt == nil && !s.expired(o) {
			if receipt, why = s.offer(ctx, o, r); receipt != nil {
				s.Orders.PlanAudit(o, id)
				pause = firstLook
			}
		}
		if !pace.For(ctx, jitter(pause)) {
			return nil
		}
		if receipt == nil && s.published() <= o.Batch {
			continue
		}
		over := s.isOver(o)
		status, err := s.status(ctx, id)
		if isLost(err, over) {
			return func(m *order.Machine) error { return m.Withdraw(o.ID, whyLost(err, why)) }
		}
		if status == nil {
			continue
		}
		if status.Batch != nil {
			due = *status.Batch
		} else if status.State != api.Pending {
			due = o.Batch
		}
		if approved := receipt != nil && s.isApproved(status, receipt); approved || status.State != api.Pending {
			if !approved {
				receipt = nil // It would promise what the owner is not going to get.
			}
			return func(m *order.Machine) error { return m.Acknowledge(o.ID, sha256.Sum256(r.Key), due, receipt) }
		}
	}
	return nil
}

// newestCopy returns an order's request with the proof of the last call to finalize it, which may be
// by a new key. No request leaves before the disk has its subject key.
func (s *Server) newestCopy(o *order.Order, r *request.Request) (*request.Request, error) {
	switch stored, err := s.Orders.Store.Order(o.ID); {
	case err != nil:
		return nil, err
	case len(stored.Unsent) > 0:
		return request.Parse(stored.Unsent)
	case stored.IsFinalized():
		return r, nil
	}
	return nil, runner.ErrFailing
}

// slowReceipt is several times what one takes across continents, also during a close.
const slowReceipt = 4 * time.Second

var (
	errFewPassers = errors.New("too few of the operators that passed it are up")
	errKeyChanged = errors.New("the account changed its key, and did not finalize again with the new one")
)

// offer makes one attempt at a receipt. An operator that missed the challenge cannot take the
// place of one that passed it, so without five of those the request would be rejected.
func (s *Server) offer(ctx context.Context, o *order.Order, r *request.Request) (*request.HeldReceipt, error) {
	var up bool
	if s.Orders.Look(func(m *order.Machine) { up = m.PassersUp(o) }); !up {
		return nil, errFewPassers
	}
	if !s.Now().Before(o.Expiry(s.newest())) {
		return nil, errors.New("batches are overdue, or this operator's clock is wrong")
	}
	r, err := s.newestCopy(o, r)
	if err != nil {
		return nil, err
	}
	// Each operator gives a request one verdict, so a no to this copy would also be one to the next.
	signer := order.NewCase(s.Policy, r).Signer
	if owner, err := account.ByKey(s.Accounts, signer); err == nil && errors.Is(owner.Allows(signer), account.ErrReplaced) {
		return nil, errKeyChanged
	}
	// Orders that are slow to get their receipts take room in the line, so that fewer follow them.
	lagging := time.AfterFunc(slowReceipt, func() { s.Orders.Line.Lag(len(o.Names)) })
	receipts, err := s.Issuer.Submit(ctx, []*request.Request{r})
	if !lagging.Stop() {
		s.Orders.Line.Lag(-len(o.Names))
	}
	if err != nil {
		return nil, err
	}
	return receipts[0], nil
}

// hasLeft reports whether this operator's seat is gone. Its clock counts too, since nothing final follows.
func (s *Server) hasLeft() bool {
	p := s.newest()
	return !p.Members().Has(s.Self) && !p.At(max(s.published(), s.Policy.OpenBatch(s.Now()))).Members().Has(s.Self)
}

// checkCanGoOn refuses to show an order as waiting for a receipt that this operator will never get. Nor
// can it learn that the request was not taken, so the order would not end.
func (s *Server) checkCanGoOn(o *order.Order, shown response) error {
	if shown.untilBatch && o.IsOwn() && o.Receipt == nil && s.hasLeft() {
		return errLeft()
	}
	return nil
}

func errLeft() error {
	return tryLater(time.Second, "this operator has left the consortium; poll the order at another, or order again there")
}
