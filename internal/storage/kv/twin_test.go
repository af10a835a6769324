package kv_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/kv"
)

func TestAnOpeningRemakesATablesTwin(t *testing.T) {
	for _, harm := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 100) }} {
		dir, table := withATable(t)
		twins, _ := filepath.Glob(filepath.Join(dir, "twin-*_sst"))
		stray := filepath.Join(dir, disk.TempPrefix+"A")
		must(t, errors.Join(harm(twins[0]), os.WriteFile(stray, nil, 0o600)))
		all := contents(t, dir)
		if _, err := os.Stat(stray); err == nil {
			t.Error("a half-written file stays")
		}
		must(t, os.Remove(table))
		if found := contents(t, dir); len(found) != len(all) || len(all) == 0 {
			t.Errorf("%d of %d keys are left", len(found), len(all))
		}
	}
}

// A noting file tells of its syncs.
type noting struct {
	disk.File
	synced *sync.Map
}

func (f noting) Sync() error {
	f.synced.Store(f.Name(), true)
	return f.File.Sync()
}

func TestATablesTwinIsSynced(t *testing.T) {
	dir, synced := t.TempDir(), new(sync.Map)
	for i := range 2 { // An opening writes a table.
		db, err := kv.Open(func(path string, flag int, perm os.FileMode) (disk.File, error) {
			f, err := disk.Disk(nil).Open(path, flag, perm)
			return noting{f, synced}, err
		}, dir, nil)
		must(t, err)
		must(t, errors.Join(commit(db, i), db.Close()))
	}
	twins, _ := filepath.Glob(filepath.Join(dir, "twin-*_sst"))
	if _, ok := synced.Load(twins[0]); !ok {
		t.Error("a power cut can lose it")
	}
}

// An opening reads each log that it finds, and its twin.
func TestNoSpentLogIsKept(t *testing.T) {
	dir := t.TempDir()
	db, err := kv.OpenSized(nil, dir, 6<<20, nil)
	must(t, err)
	for i := range 100 {
		var b kv.Batch
		b.Set(key(i), make([]byte, 64<<10))
		must(t, db.Commit(&b))
	}
	must(t, db.Close())
	if logs, _ := filepath.Glob(filepath.Join(dir, "*log")); len(logs) > 4 {
		t.Errorf("it has %q, where only one log and one that is being flushed need be, with their twins", logs)
	}
}
