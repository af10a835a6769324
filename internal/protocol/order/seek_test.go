package order_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

// deny has every peer of operator 2 answer a question with no.
func deny(m *order.Machine, id mtc.Hash, number uint64) []order.Sought {
	for _, peer := range []int{1, 3, 4, 5, 6, 7} {
		m.Receive(peer, order.Found{Number: number, Order: id})
	}
	return m.Ready().Sought
}

func TestADenialEndsOnlyTheSearchThatItAnswers(t *testing.T) {
	m, id := newCast().operators[2].machine, mtc.Hash{1}
	first, second := m.Seek(id), m.Seek(id)
	if ended := deny(m, id, first); len(ended) != 1 || ended[0].Number == second || !errors.Is(ended[0].Err, order.ErrUnknown) {
		t.Fatalf("the answers to the first search end %v", ended)
	}
	if ended := deny(m, id, first); len(ended) > 0 {
		t.Errorf("those to its repeated question end %v", ended)
	}
	config := m.Config
	config.Life += 1 << 40
	m = order.New(config)
	if m.Seek(id); len(deny(m, id, first)) > 0 {
		t.Error("they end a search after a restart")
	}
}
