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
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A stock client abandons an order whose finalize fails. So the front door gets a request its
// receipt apart from the call, and keeps trying until the order expires.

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

// insist returns how the submission ended, as a change to the order, or nil if ctx did.
func (s *Server) insist(ctx context.Context, o *order.Order, r *request.Request) func(*order.Machine) error {
	var (
		due     = s.published()
		receipt *request.Receipt
		gotAt   time.Time
		why     error
	)
	for pause := 20 * time.Millisecond; !s.expired(o); pause = min(pause+pause/2, s.Policy.Period/20, 2*time.Second) {
		if receipt == nil {
			receipt, why = s.offer(ctx, o, r)
			gotAt = time.Now()
		}
		// Those that are up now get the request, and their verdicts need no more checks.
		if receipt != nil && s.Orders.PassersSeen(o, holders(receipt), gotAt) {
			return func(m *order.Machine) error { return m.Acknowledge(o.ID, sha256.Sum256(r.Key), due, receipt) }
		}
		if p, ok := errors.AsType[*api.Problem](why); ok && p.Type == api.TypeLapsed {
			return func(m *order.Machine) error { return m.Withdraw(o.ID, "too few operators gave a verdict") }
		}
		if !pace.For(ctx, jitter(pause)) {
			return nil
		}
	}
	reason := "the order expired before five operators took its request"
	if why != nil {
		reason += ": " + why.Error()
	}
	return func(m *order.Machine) error { return m.Withdraw(o.ID, reason) }
}

// slowReceipt is several times what one takes across continents, also during a close.
const slowReceipt = 4 * time.Second

var errFewPassers = errors.New("too few of the operators that passed it are up")

// offer makes one attempt at a receipt. An operator that missed the challenge cannot take the
// place of one that passed it, so without five of those a receipt would end in a rejection.
func (s *Server) offer(ctx context.Context, o *order.Order, r *request.Request) (*request.Receipt, error) {
	var up bool
	if s.Orders.Look(func(m *order.Machine) { up = m.PassersUp(o) }); !up {
		return nil, errFewPassers
	}
	if !s.Now().Before(o.Expiry(s.newest())) {
		return nil, errors.New("batches are overdue, or this operator's clock is wrong")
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

func holders(r *request.Receipt) (operators policy.Set) {
	for _, hold := range r.Holds {
		operators = operators.With(hold.Operator)
	}
	return operators
}
