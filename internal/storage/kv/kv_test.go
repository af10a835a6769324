package kv_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func key(i int) []byte { return fmt.Appendf(nil, "%04d", i) }

// value is large enough for two commits to fill Pebble's first table in memory.
func value(i int) []byte {
	v := make([]byte, 70<<10)
	_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(v)
	return v
}

// commit stores pair i.
func commit(db *kv.DB, i int) error {
	var b kv.Batch
	b.Set(key(2*i), value(2*i))
	b.Set(key(2*i+1), value(2*i+1))
	return db.Commit(&b)
}

// wantPairs checks that db has so many whole pairs, or one more.
func wantPairs(t *testing.T, db *kv.DB, promised int) {
	t.Helper()
	n := 0
	must(t, db.Scan(nil, nil, func(k, v []byte) bool {
		if !bytes.Equal(k, key(n)) || !bytes.Equal(v, value(n)) {
			t.Errorf("key %d is %s, or has the wrong value", n, k)
		}
		n++
		return true
	}))
	if n != 2*promised && n != 2*promised+2 {
		t.Fatalf("it has %d keys, after %d pairs were stored", n, promised)
	}
}

func TestNothingConfirmedIsLostWhicheverWriteFails(t *testing.T) {
	for call, struck := int64(2), true; struck; call++ {
		synctest.Test(t, func(t *testing.T) {
			var calls atomic.Int64
			root := filepath.Join(t.TempDir(), "root")
			must(t, os.Mkdir(root, 0o700))
			tree, err := volatile.New(root, func(volatile.Op, string) error {
				if calls.Add(1) > call/2 {
					return syscall.ENOSPC
				}
				return nil
			})
			must(t, err)
			dir, promised := filepath.Join(root, "db"), 0
			db, err := kv.Open(tree.Open, dir, nil)
			for must(t, err); promised < 3 && commit(db, promised) == nil; {
				if promised++; promised == 2 { // An opening writes a table.
					must(t, db.Close())
					db, err = kv.Open(tree.Open, dir, nil)
					must(t, err)
				}
			}
			struck = promised < 3
			if wantPairs(t, db, promised); struck && commit(db, promised) == nil {
				t.Fatal("a full disk takes a write")
			}
			if wantPairs(t, db, promised); call%2 == 0 {
				calls.Store(-1 << 30)
				time.Sleep(time.Second)
				must(t, commit(db, promised))
				promised++
			}
			image := tree.Cut()
			must(t, db.Close())
			_, err = image.Restore(volatile.Outage{KeepMetadata: call%3 == 0})
			must(t, errors.Join(err, kv.Check(dir)))
			db, err = kv.Open(nil, dir, nil)
			must(t, err)
			wantPairs(t, db, promised)
			must(t, db.Close())
		})
	}
}

func TestADamagedTableIsNotTakenForAbsence(t *testing.T) {
	dir, table := withATable(t)
	copies, _ := filepath.Glob(filepath.Join(dir, "*sst"))
	for _, path := range copies {
		flip(t, path, 100)
	}
	db, err := kv.Open(nil, dir, nil)
	must(t, err)
	_, err = db.Get(key(0))
	if must(t, db.Close()); !errors.Is(err, wal.ErrDamaged) || !errors.Is(kv.Check(dir), wal.ErrDamaged) {
		t.Errorf("a look-up gives %v, and a check %v", err, kv.Check(dir))
	}
	must(t, os.Remove(table))
	if _, err := kv.Open(nil, dir, nil); !errors.Is(err, wal.ErrDamaged) {
		t.Errorf("without the table, it opens with %v", err)
	}
}

func TestDeletionsAndAppends(t *testing.T) {
	db, err := kv.Open(nil, t.TempDir(), nil)
	must(t, err)
	var b kv.Batch
	b.Delete(key(0))
	b.Append(key(3), key(3))
	b.DeleteRange(key(1), key(3))
	must(t, errors.Join(commit(db, 0), commit(db, 1), db.Commit(&b)))
	for i := range 4 {
		if v, err := db.Get(key(i)); err != nil || (v != nil) != (i == 3) || i == 3 && !bytes.Equal(v, append(value(3), key(3)...)) {
			t.Errorf("key %d has %d bytes: %v", i, len(v), err)
		}
	}
	must(t, db.Close())
}
