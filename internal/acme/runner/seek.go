package runner

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// Doubts reports whether this front door may have forgotten that it finalized an order.
func (s *Orders) Doubts(o *order.Order) (doubtful bool) {
	if o.IsFinalized() || len(o.Unsent) > 0 {
		return false
	}
	s.Look(func(*order.Machine) { _, doubtful = s.doubtful[o.ID] })
	return doubtful
}

// Seek asks the other operators for a finalized order. The error may be
// [order.ErrUnknown], [order.ErrUnsure] or [ErrFailing].
func (s *Orders) Seek(ctx context.Context, id mtc.Hash) (*order.Order, error) {
	var sought *promise
	s.with(func(m *order.Machine) {
		if s.seeks[id] == nil && !s.failing.Load() { // No question leaves while the disk fails.
			s.seeks[id] = newPromise()
			m.Seek(id)
		}
		sought = s.seeks[id]
	})
	if sought == nil {
		return nil, ErrFailing
	}
	ctx, cancel := context.WithTimeout(ctx, order.SeekWithin+time.Second) // The disk may fail, or hang, meanwhile.
	defer cancel()
	if err := sought.wait(ctx); errors.Is(err, context.DeadlineExceeded) {
		return nil, order.ErrUnsure
	} else if err != nil {
		return nil, err
	}
	return s.Store.Order(id)
}

// weighClaims ends a search with the claim whose request is in the log, if there is one.
func (s *Orders) weighClaims(ctx context.Context, sought order.Sought) {
	for _, claim := range sought.Claims {
		status, err := s.Logged(ctx, request.NewID(s.Policy, claim.Terms.Batch, claim.Order, claim.KeyHash))
		if status != nil && status.State != api.Rejected {
			sought.Err = s.Do(ctx, sought.Order, func(m *order.Machine) error { return m.Adopt(claim) })
			break
		}
		if errors.As(err, new(*api.RetryError)) {
			sought.Err = order.ErrUnsure
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endSeek(sought.Order, sought.Err)
}

// endSeek needs mu.
func (s *Orders) endSeek(id mtc.Hash, err error) {
	if err == nil || errors.Is(err, order.ErrUnknown) {
		delete(s.doubtful, id)
	}
	s.seeks[id].settle(err)
	delete(s.seeks, id)
}
