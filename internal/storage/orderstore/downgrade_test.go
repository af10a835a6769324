package orderstore

import (
	"reflect"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

func TestDowngradeKeepsEveryOrderInTheReleasedForm(t *testing.T) {
	from, to := wal.Dir(t.TempDir()), wal.Dir(t.TempDir())
	s, _ := open(t, from)
	acknowledged, waiting, postponed := full(), placedIn(2), placedIn(3)
	acknowledged.Unsent, acknowledged.Abandoned, postponed.Unsent = nil, "", []byte("request")
	for _, o := range []*order.Order{acknowledged, waiting, postponed} {
		if err := s.Commit([]*order.Order{o}); err != nil {
			t.Fatal(err)
		}
	}
	s.Close()
	if orders, unsent, err := Downgrade(from, to); orders != 3 || unsent != 1 || err != nil {
		t.Fatalf("%d orders, %d unsent: %v", orders, unsent, err)
	}
	log, err := wal.Open(to, func(e wal.Entry, load func() ([]byte, error)) error {
		data, err := load()
		if err == nil && data[0] != 2 {
			t.Errorf("entry %v begins with %d", e.Key, data[0])
		}
		return err
	})
	if err != nil || log.Close() != nil {
		t.Fatal(err)
	}
	s, unfinalized := open(t, to)
	if got, err := s.Order(acknowledged.ID); err != nil || !reflect.DeepEqual(got, acknowledged) {
		t.Errorf("got %+v, %v\nwant %+v", got, err, acknowledged)
	}
	if ids, _ := s.List(acknowledged.Owner, 0, 10); len(unfinalized) != 2 || !slices.Equal(ids, []mtc.Hash{acknowledged.ID, waiting.ID, postponed.ID}) {
		t.Errorf("%d orders are open, and the account has %v", len(unfinalized), ids)
	}
}
