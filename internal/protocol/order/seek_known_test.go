package order_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

// A search repeats its question, so on slow links more denials are on their way when it ends. The order may be issued before they arrive.
func TestKnownBugALateDenialEndsTheNextSearch(t *testing.T) {
	m, id := newCast().operators[2].machine, mtc.Hash{1}
	deny := func() []order.Sought {
		for _, peer := range []int{1, 3, 4, 5, 6, 7} {
			m.Receive(peer, order.Found{Order: id})
		}
		return m.Ready().Sought
	}
	m.Seek(id)
	if first := deny(); len(first) != 1 {
		t.Fatalf("the first search ends with %v", first)
	}
	m.Seek(id)
	var failure error
	if second := deny(); len(second) > 0 && errors.Is(second[0].Err, order.ErrUnknown) {
		failure = errors.New("answers to the first search made the second call the order unknown")
	}
	knownbug.Shows(t, failure)
}
