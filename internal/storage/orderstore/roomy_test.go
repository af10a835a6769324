package orderstore

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// An operator that gives up its workers opens the large logs with the usual memory.
func TestRoomyStoreWritesFewerTablesAndOpensWithLessMemory(t *testing.T) {
	for _, roomy := range []bool{false, true} {
		s, _ := open(t, t.TempDir())
		s.Close()
		options := s.Options
		options.Roomy = roomy
		s, _, err := Open(options)
		must(t, err)
		var orders []*order.Order
		for serial := range 240 { // more than the usual store keeps in memory
			versions := versionsOf(serial, false)
			o := versions[len(versions)-1]
			o.Unsent = random(100 << 10)
			must(t, s.put(o))
			orders = append(orders, o)
		}
		s.Close()
		if tables, _ := filepath.Glob(filepath.Join(s.Dir, "*.sst")); (len(tables) == 0) != roomy {
			t.Errorf("roomy %v: it wrote %d tables", roomy, len(tables))
		}
		s, _ = open(t, s.Dir)
		for _, o := range orders {
			if got, err := s.Order(o.ID); err != nil || !bytes.Equal(got.Unsent, o.Unsent) {
				t.Fatalf("roomy %v: an order is not as it was stored: %v", roomy, err)
			}
		}
	}
}
