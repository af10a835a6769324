package orderstore

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
)

func TestAnOrderThatCannotBeReadIsInDoubt(t *testing.T) {
	s, _ := open(t, t.TempDir())
	o := placedIn(2)
	must(t, s.put(o))
	s.cache.forget()
	s.Close()
	if _, err := s.Order(o.ID); !errors.Is(err, order.ErrUnsure) {
		t.Errorf("it gives %v", err)
	}
}
