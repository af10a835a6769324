package runner

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// logged returns an order that has an entry, or [order.ErrUnknown], or [order.ErrUnsure].
func (s *Orders) logged(id mtc.Hash) (*order.Order, error) {
	return s.loggedIn(id, s.OldestKept(), math.MaxUint64)
}

func (s *Orders) loggedIn(id mtc.Hash, from, to uint64) (*order.Order, error) {
	switch r, err := s.Entered(id, from, to); {
	case errors.Is(err, api.ErrUnknown):
		return nil, order.ErrUnknown
	case err != nil:
		return nil, order.ErrUnsure
	default:
		return order.Entered(id, r.Request, r.Stamp), nil
	}
}

// Find returns what this operator has of an order, or [order.ErrUnknown] if only [Orders.Seek] can say.
// The log outranks the store, which may be old.
func (s *Orders) Find(id mtc.Hash) (*order.Order, error) {
	o, err := s.Store.Order(id)
	if o = s.Remembered(o); err == nil && (o.Shrunk || o.Run == s.thisRun || o.Abandoned != "") {
		return o, nil
	}
	if entered, _ := s.logged(id); entered != nil && (o == nil || o.KeyHash != entered.KeyHash || !o.Stamped && !o.IsOwn()) {
		return entered, nil
	}
	return o, err
}

// Seek asks the other operators for a finalized order. The error may be
// [order.ErrUnknown], [order.ErrUnsure] or [ErrFailing].
func (s *Orders) Seek(ctx context.Context, id mtc.Hash) (*order.Order, error) {
	sought, err := s.askPeers(ctx, seeking(id))
	if sought == nil {
		return nil, err
	}
	if err != nil {
		if entered, unsure := s.logged(id); !errors.Is(unsure, order.ErrUnknown) {
			return entered, unsure
		}
		err = s.weighClaims(ctx, sought)
	}
	if err != nil {
		return nil, err
	}
	return s.Find(id)
}

// askPeers returns a search that has ended, with its error, or else nil.
func (s *Orders) askPeers(ctx context.Context, begin func(*order.Machine) uint64) (*search, error) {
	var sought *search
	s.with(func(m *order.Machine) {
		if !s.failing.Load() { // No question leaves while the disk fails.
			sought = &search{promise: newPromise()}
			s.seeks[begin(m)] = sought
		}
	})
	if sought == nil {
		return nil, ErrFailing
	}
	ctx, cancel := context.WithTimeout(ctx, order.SeekWithin+time.Second) // The disk may fail, or hang, meanwhile.
	defer cancel()
	err := sought.wait(ctx)
	if ctx.Err() != nil {
		return nil, order.ErrUnsure
	}
	return sought, err
}

// SeekPasses returns the passes that the other operators have of a finalized order which this front door has lost, or nil.
// It fails with [order.ErrUnsure] if the order may have a stamp that this door has not learnt, since it would give it another.
func (s *Orders) SeekPasses(ctx context.Context, o *order.Order) (order.Passes, error) {
	sought, err := s.askPeers(ctx, seeking(o.ID))
	if sought == nil {
		return nil, err
	}
	if now, err := s.Find(o.ID); !o.Stamped && !sought.Unstamped && (err != nil || !now.Stamped) {
		return nil, order.ErrUnsure
	}
	return sought.Passes, nil // They are of use however it has ended.
}

// A search is one call's wait for the peers. What it has found is set before it is settled.
type search struct {
	*promise
	order.Sought
}

// weighClaims adopts the claim whose request is in the log, if there is one. Formats 1 and 2 are not indexed by order.
func (s *Orders) weighClaims(ctx context.Context, sought *search) error {
	absence := sought.err
	for _, claim := range sought.Claims {
		status, err := s.Logged(ctx, request.NewID(s.Policy, claim.Terms.Batch, claim.Order, claim.KeyHash))
		if status != nil && status.State != api.Rejected {
			return s.Do(ctx, claim.Order, func(m *order.Machine) error { return m.Adopt(claim.WithoutStamp()) })
		}
		if errors.As(err, new(*api.RetryError)) {
			absence = order.ErrUnsure
		}
	}
	return absence
}

func seeking(id mtc.Hash) func(*order.Machine) uint64 {
	return func(m *order.Machine) uint64 { return m.Seek(id) }
}

// Survey is [order.Machine.Survey]. One that fails finds nothing.
func (s *Orders) Survey(ctx context.Context, o *order.Order) (peersShareStamp bool) {
	sought, err := s.askPeers(ctx, func(m *order.Machine) uint64 { return m.Survey(o) })
	return err == nil && sought.PeersShareStamp
}
