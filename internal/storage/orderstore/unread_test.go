package orderstore

import (
	"errors"
	"os"
	"path/filepath"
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

func TestACheckReportsAStoreThatCannotBeOpened(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "orders")
	must(t, os.WriteFile(dir, nil, 0o600))
	if Check(dir) == nil {
		t.Error("it passes")
	}
}
