package runner

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// Show is [order.Machine.Show], and waits for that to succeed until a deadline. Every stored order passes it before a client is told of it.
func (s *Orders) Show(ctx context.Context, deadline time.Time, stored *order.Order, authzs bool) (o *order.Order, err error) {
	if stored.IsPlain(s.thisRun) {
		return stored, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for {
		var progress *promise
		s.Look(func(m *order.Machine) {
			o, err = m.Show(stored, authzs)
			progress = s.progress
		})
		if err == nil {
			return o, nil
		}
		if progress.wait(ctx) != nil {
			if s.DiskFails() { // No peer is heard meanwhile.
				return nil, ErrFailing
			}
			return nil, err
		}
	}
}

// AwaitKnowing returns once [Orders.Knows] is true, or else [order.ErrUnrecovered] when ctx ends.
func (s *Orders) AwaitKnowing(ctx context.Context) error {
	for !s.Knows() {
		var progress *promise
		if s.Look(func(*order.Machine) { progress = s.progress }); !s.Knows() && progress.wait(ctx) != nil {
			return order.ErrUnrecovered
		}
	}
	return nil
}

// Knows is [order.Machine.Knows]. It waits for no lock.
func (s *Orders) Knows() bool { return s.knows.Load() }

// HasForgotten reports whether this front door may have lost orders that it would still keep.
func (s *Orders) HasForgotten() (has bool) {
	oldest := s.OldestKept()
	s.Look(func(m *order.Machine) { has = m.HasForgotten(oldest) })
	return has
}

// Remembered is [order.Machine.Remembered].
func (s *Orders) Remembered(o *order.Order) *order.Order {
	if o != nil && o.IsOwn() && o.Run != s.thisRun {
		s.Look(func(m *order.Machine) { o = m.Remembered(o) })
	}
	return o
}

// TakeUnsent yields, once, the orders whose requests the last run left in the slicer. Those that have
// no stamp come only when the disk is known not to be old, since they may have had one since.
func (s *Orders) TakeUnsent(ctx context.Context) iter.Seq[*order.Order] {
	return func(yield func(*order.Order) bool) {
		var stamped, rest []*order.Order
		s.Look(func(*order.Machine) {
			stamped = slices.DeleteFunc(slices.Clone(s.unsent), func(o *order.Order) bool { return !o.Stamped })
			rest, s.unsent = slices.DeleteFunc(s.unsent, func(o *order.Order) bool { return o.Stamped }), nil
		})
		for _, o := range slices.Concat(stamped, rest) {
			if !o.Stamped && s.AwaitKnowing(ctx) != nil {
				return
			}
			if o = s.Remembered(o); len(o.Unsent) > 0 && !yield(o) {
				return
			}
		}
	}
}

// noteProgress wakes the calls that wait in Show, if that may now succeed. It needs mu.
func (s *Orders) noteProgress() {
	if m := s.machine; m.Confirmed() != s.confirmed || m.Knows() != s.Knows() {
		s.knows.Store(m.Knows())
		s.progress.settle(nil)
		s.progress, s.confirmed = newPromise(), m.Confirmed()
	}
}

// pokeLater asks for the step that [order.Machine.HasLateNews] wants. It needs mu.
func (s *Orders) pokeLater() {
	if !s.latePoke {
		s.latePoke = true
		time.AfterFunc(order.StoreCommitsWithin, func() { s.ahead(func(*order.Machine) { s.latePoke = false }) })
	}
}
