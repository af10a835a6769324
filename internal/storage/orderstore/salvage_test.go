package orderstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

const manyOrders = 1000

// versionOf differs from the one before in its request, which is stored whole, or for 2 in its key, which is appended.
func versionOf(i, version int) *order.Order {
	o, unsent := placedIn(1), sha256.Sum256(fmt.Append(nil, i, min(version, 1)))
	o.ID, o.Unsent, o.Reserved = sha256.Sum256(fmt.Append(nil, i)), unsent[:], sha256.Sum256(fmt.Append(nil, version, i))
	return o
}

// dropTablesTwins leaves the tables as a release that keeps no twins wrote them.
func dropTablesTwins(t *testing.T, dir string) {
	twins, _ := filepath.Glob(filepath.Join(dir, "twin-*sst"))
	for _, twin := range twins {
		must(t, os.Remove(twin))
	}
}

func TestADamagedBlockLosesOnlyItsOrdersAndUndoesNone(t *testing.T) {
	whole := filepath.Join(t.TempDir(), "orders")
	for version := range 3 { // An opening writes a table, so the last version is only in Pebble's log.
		s, _ := open(t, whole)
		var orders []*order.Order
		for i := range manyOrders {
			orders = append(orders, versionOf(i, version))
		}
		must(t, s.Commit(orders, nil))
		s.Close()
	}
	dropTablesTwins(t, whole)
	tables, _ := filepath.Glob(filepath.Join(whole, "*.sst"))
	lost := 0
	for _, table := range tables {
		for eighth := range 8 {
			dir := filepath.Join(t.TempDir(), "orders")
			data, err := os.ReadFile(table)
			must(t, err, os.CopyFS(dir, os.DirFS(whole)))
			data[20+len(data)*eighth/8] ^= 1
			must(t, os.WriteFile(filepath.Join(dir, filepath.Base(table)), data, 0o600))
			lost += lostIn(t, dir)
		}
	}
	if lost == 0 {
		t.Error("no damage reached an order")
	}
}

// lostIn lets a store meet its damage, and checks what it has after a restart.
func lostIn(t *testing.T, dir string) (lost int) {
	s, _ := open(t, dir)
	_ = s.db.Load().Scan(nil, nil, func(_, _ []byte) bool { return true })
	must(t, s.put(placedIn(2)))
	s.Close()
	must(t, os.Rename(dir, dir+".salvaged")) // as after a crash between the two renames
	s, unsent := open(t, dir)
	defer s.Close()
	for i := range manyOrders {
		want := versionOf(i, 2)
		if o, err := s.Order(want.ID); errors.Is(err, order.ErrUnknown) {
			lost++
		} else if err != nil || !bytes.Equal(o.Unsent, want.Unsent) || o.Reserved != want.Reserved {
			t.Fatalf("order %d is not as it was last stored: %v", i, err)
		}
	}
	if lost > manyOrders/10 || len(unsent) != manyOrders-lost {
		t.Fatalf("%d of %d orders are lost, and %d are to be sent", lost, manyOrders, len(unsent))
	}
	t.Log("lost", lost)
	return lost
}

func TestAnOrderIsStoredBesideADamagedTable(t *testing.T) { must(t, storeBesideDamage(t, true)) }

func TestKnownBugNoOrderIsStoredDuringASalvage(t *testing.T) {
	knownbug.Shows(t, storeBesideDamage(t, false))
}

func storeBesideDamage(t *testing.T, twins bool) error {
	dir := filepath.Join(t.TempDir(), "orders")
	s, _ := open(t, dir)
	var orders []*order.Order
	for i := range manyOrders {
		orders = append(orders, versionOf(i, 0))
		orders[i].Unsent = nil // or a start would read it
	}
	must(t, s.Commit(orders, nil))
	s.Close()
	s, _ = openOn(t, func(path string, flag int, perm os.FileMode) (disk.File, error) {
		if strings.Contains(path, salvagedSuffix) { // so the copy never ends
			return nil, &os.PathError{Op: "open", Path: path, Err: syscall.ENOSPC}
		}
		return disk.Disk(nil).Open(path, flag, perm)
	}, dir)
	if !twins {
		dropTablesTwins(t, dir)
	}
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	table, err := os.OpenFile(tables[0], os.O_WRONLY, 0)
	must(t, err)
	_, err = table.WriteAt([]byte("damage"), 20_000)
	must(t, err, table.Close())
	_ = s.db.Load().Scan(nil, nil, func(_, _ []byte) bool { return true })
	return s.put(placedIn(2))
}

func TestASecondDamageKeepsTheFirstFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "orders")
	for _, table := range []string{"first", "second", "third"} { // Each has lost its manifest, so nothing is copied from it.
		must(t, os.RemoveAll(dir), os.Mkdir(dir, 0o700), os.WriteFile(filepath.Join(dir, "000005.sst"), []byte(table), 0o600))
		s, _ := open(t, dir)
		s.Close()
	}
	for folder, want := range map[string]string{".": "first", "latest": "third"} {
		if got, err := os.ReadFile(filepath.Join(dir+damagedSuffix, folder, "000005.sst")); string(got) != want {
			t.Errorf("in place of the %s is %q: %v", want, got, err)
		}
	}
}
