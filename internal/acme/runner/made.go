package runner

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/window"
)

// Made returns the order that an earlier try of a call has placed, in this batch or the last, or [order.ErrUnknown].
func (s *Orders) Made(key []byte, names []string, wishes order.Wishes, random order.Random) (*order.Order, error) {
	under := func(w *window.Signed) (*order.Order, error) {
		terms := order.NewTerms(w, s.Self, key, names, wishes, random)
		return s.Store.OrderIn(terms.Hash(s.Policy), terms.Batch)
	}
	newest := s.Log.Latest()
	o, err := under(newest)
	if newest == nil || !errors.Is(err, order.ErrUnknown) {
		return o, err
	}
	return under(s.windowBefore(newest))
}

// windowBefore returns nil before window 0, and if this operator has only the newest.
func (s *Orders) windowBefore(newest *window.Signed) *window.Signed {
	w := s.earlierWindow.Load()
	if newest.Number > 0 && (w == nil || w.Number+1 != newest.Number) {
		w, _ = s.Log.Window(newest.Number - 1)
		s.earlierWindow.Store(w)
	}
	return w
}
