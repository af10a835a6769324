package orderstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// rotten returns a store of two orders, each in a file, with a bit of one flipped, and nothing cached.
func rotten(t *testing.T, file int) (s *Store, dir string) {
	dir = filepath.Join(t.TempDir(), "orders")
	err := os.Mkdir(dir, 0o700)
	s, _ = open(t, wal.Dir(dir))
	err = errors.Join(err, s.Commit([]*order.Order{placedIn(1)}), s.Commit([]*order.Order{placedIn(2)}))
	clear(s.recent)
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	data, _ := os.ReadFile(files[file])
	data[bytes.Index(data, []byte("a.test"))] ^= 1
	err = errors.Join(err, os.WriteFile(files[file], data, 0o600))
	if err != nil {
		t.Fatal(err)
	}
	return s, dir
}

func TestADamagedOrderIsAsOnALostDisk(t *testing.T) {
	s, _ := rotten(t, 0)
	if _, err := s.Order(placedIn(1).ID); !errors.Is(err, order.ErrUnknown) || s.Damage() == nil {
		t.Fatalf("it says %v, and reports %v", err, s.Damage())
	}
	err := s.Commit([]*order.Order{placedIn(1)})
	clear(s.recent)
	for batch := range uint64(2) {
		if _, read := s.Order(placedIn(batch + 1).ID); err != nil || read != nil {
			t.Errorf("order %d: %v, %v", batch+1, err, read)
		}
	}
}

func TestDamageAfterAFailedWriteStopsNoLaterOne(t *testing.T) {
	s, dir := rotten(t, 1)
	s.failed = true
	s.SetAside = func(error) error { return errors.Join(os.Rename(dir, dir+".damaged"), os.Mkdir(dir, 0o700)) }
	if err := s.Commit([]*order.Order{placedIn(3)}); err != nil || s.Damage() == nil {
		t.Errorf("it says %v, and reports %v", err, s.Damage())
	}
}
