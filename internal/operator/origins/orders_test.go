package origins_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/request"
)

func TestAnEntryIsFoundByItsOrder(t *testing.T) {
	s := newStory(t)
	items := s.fresh(300)
	items[7].Request.Method = request.ACME
	items[7] = sealtest.Wrap(s.Policy(), items[7].Request)
	order := items[7].Request.OrderID(s.Policy())
	check := func(o *origins.Origins) {
		t.Helper()
		if r, err := o.FindOrder(order, 0, s.Batch()); err != nil || r.ID != items[7].ID {
			t.Fatalf("in batch %d it has %v: %v", s.Batch(), r.ID, err)
		}
		_, native := o.FindOrder(items[8].Request.OrderID(s.Policy()), 0, s.Batch())
		if _, later := o.FindOrder(order, 1, s.Batch()+1); !errors.Is(native, origins.ErrNotFound) || !errors.Is(later, origins.ErrNotFound) {
			t.Fatalf("of a native request it says %v, and of later batches %v", native, later)
		}
	}
	o := s.open(newDisks(0))
	for s.slice(items...); s.Batch() < 4; s.close() {
		logtest.Must(t, o.Append(max(s.Batch(), 2)-2, s.slices...))
		check(o)
	}
	o = s.open(newDisks(0))
	s.skip(o, 2)
	if _, err := o.FindOrder(order, 0, 0); !errors.Is(err, origins.ErrGap) {
		t.Fatalf("in a gap it says %v", err)
	}
	for !o.Gap().IsEmpty() {
		logtest.Must(t, s.fill(o, 300))
	}
	check(o)
}
