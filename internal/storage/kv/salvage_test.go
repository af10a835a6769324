package kv_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

func TestSalvageGivesNoEarlierValueAndGoesPastTheDamage(t *testing.T) {
	const keys = 200
	dir, version := t.TempDir(), func(i, n int) []byte { return value(i)[n<<10:][:1<<10] }
	db, err := pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatWALSyncChunks, DisableAutomaticCompactions: true})
	must(t, err)
	for n, step := range []int{2, 1} { // The earlier table has every other key.
		for i := 0; i < keys; i += step {
			must(t, db.Set(key(i), version(i, n), pebble.NoSync))
		}
		must(t, db.Flush())
	}
	must(t, db.Close())
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	data, err := os.ReadFile(tables[1])
	data[len(data)/2] ^= 1
	must(t, err)
	must(t, os.WriteFile(tables[1], data, 0o600))

	found := map[string][]byte{}
	must(t, kv.Salvage(dir, func(k, v []byte) error { found[string(k)] = v; return nil }))
	for i := range keys {
		if v, ok := found[string(key(i))]; ok && !bytes.Equal(v, version(i, 1)) {
			t.Errorf("key %d has not its last value", i)
		}
	}
	if lost := keys - len(found); lost < 2 || lost > 5 {
		t.Errorf("%d keys are lost, and a block has about four", lost)
	}
}

// contents returns what a map has, or what can be salvaged of it.
func contents(t *testing.T, dir string) map[string]string {
	found := map[string]string{}
	db, err := kv.Open(nil, dir, nil)
	if err == nil {
		err = errors.Join(db.Scan(nil, nil, func(k, v []byte) bool { found[string(k)] = string(v); return true }), db.Close())
	}
	if errors.Is(err, wal.ErrDamaged) {
		clear(found)
		err = kv.Salvage(dir, func(k, v []byte) error { found[string(k)] = string(v); return nil })
	}
	must(t, err)
	return found
}

func TestOneDamagedFileLosesNothing(t *testing.T) {
	whole, want := t.TempDir(), map[string]string{}
	for _, where := range []string{"table", "log"} { // An opening writes a table.
		db, err := kv.Open(nil, whole, nil)
		must(t, err)
		for _, k := range []string{"only in the " + where, "changed"} {
			var b kv.Batch
			b.Set([]byte(k), []byte(where))
			must(t, db.Commit(&b))
			want[k] = where
		}
		must(t, db.Close())
	}
	files, err := os.ReadDir(whole)
	must(t, err)
	for _, file := range files {
		for harm, change := range map[string]func([]byte) []byte{
			"deleted": nil,
			"emptied": func([]byte) []byte { return nil },
			"cut":     func(b []byte) []byte { return b[:len(b)/2] },
			"changed": func(b []byte) []byte { copy(b[len(b)*2/3:], "\xaa\x55"); return b },
		} {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(whole)))
			path := filepath.Join(dir, file.Name())
			data, err := os.ReadFile(path)
			if must(t, errors.Join(err, os.Remove(path))); change != nil {
				must(t, os.WriteFile(path, change(data), 0o600))
			}
			found := contents(t, dir)
			for k, v := range want {
				if found[k] != v {
					t.Errorf("with %s %s, the key %q has %q", file.Name(), harm, k, found[k])
				}
			}
		}
	}
}

// withATable returns a map of two pairs, and the table that has the first. Pebble alone stores that
// one: with a commit's own key, the table would overlap the next, and be compacted away.
func withATable(t *testing.T) (dir, table string) {
	dir = t.TempDir()
	first, err := pebble.Open(dir, &pebble.Options{FormatMajorVersion: pebble.FormatWALSyncChunks})
	must(t, err)
	must(t, errors.Join(first.Set(key(0), value(0), nil), first.Set(key(1), value(1), nil), first.Close()))
	db, err := kv.Open(nil, dir, nil) // An opening writes a table.
	must(t, err)
	must(t, errors.Join(commit(db, 1), kv.Check(dir), db.Close()))
	tables, _ := filepath.Glob(filepath.Join(dir, "*.sst"))
	return dir, tables[0]
}

func flip(t *testing.T, path string, at int) {
	data, err := os.ReadFile(path)
	must(t, err)
	data[at] ^= 1
	must(t, os.WriteFile(path, data, 0o600))
}

func TestALostTableLosesNoKeys(t *testing.T) {
	dir, table := withATable(t)
	must(t, os.Remove(table))
	full := func(string, int, os.FileMode) (disk.File, error) { return nil, syscall.ENOSPC }
	for _, d := range []disk.Disk{full, nil} {
		var mended error
		db, err := kv.Open(d, dir, func(damage error) { mended = damage })
		must(t, err)
		if wantPairs(t, db, 2); !errors.Is(mended, wal.ErrDamaged) {
			t.Errorf("it reports %v", mended)
		}
		must(t, db.Close())
	}
	must(t, kv.Check(dir))
}

func TestReadersThatMeetDamageGetEachKeyOnce(t *testing.T) {
	dir, table := withATable(t)
	var mended atomic.Int64
	flip(t, table, len(value(0))+200) // early in the second value, since Pebble searches for the bit
	db, err := kv.Open(nil, dir, func(error) { mended.Add(1) })
	must(t, err)
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() { wantPairs(t, db, 2) })
	}
	if readers.Wait(); mended.Load() != 1 {
		t.Errorf("%d files were made good", mended.Load())
	}
	must(t, errors.Join(commit(db, 2), db.Close(), kv.Check(dir)))
}

func TestDamageThatIsMendedDuringACommitIsNotThatCommitsError(t *testing.T) {
	dir, table := withATable(t)
	var during atomic.Pointer[func()]
	db, err := kv.Open(func(path string, flag int, perm os.FileMode) (disk.File, error) {
		f, err := disk.Disk(nil).Open(path, flag, perm)
		return syncing{f, &during}, err
	}, dir, nil)
	must(t, err)
	read := make(chan error, 1)
	during.Store(new(func() {
		flip(t, table, 100)
		go func() { _, err := db.Get(key(0)); read <- err }()
		time.Sleep(500 * time.Millisecond) // The reader meets the damage, and waits for the commit.
	}))
	if err := commit(db, 2); errors.Is(err, wal.ErrDamaged) {
		t.Errorf("the commit says %v", err)
	}
	must(t, errors.Join(<-read, commit(db, 2)))
	wantPairs(t, db, 3)
	must(t, db.Close())
}

type syncing struct {
	disk.File
	during *atomic.Pointer[func()]
}

func (f syncing) Sync() error {
	if do := f.during.Swap(nil); do != nil {
		(*do)()
	}
	return f.File.Sync()
}

func TestATableThatIsCutWhileOpenIsMended(t *testing.T) {
	dir, table := withATable(t)
	db, err := kv.Open(nil, dir, nil)
	must(t, err)
	_, err = db.Get(key(0))
	must(t, errors.Join(err, os.Truncate(table, 100)))
	wantPairs(t, db, 2)
	must(t, errors.Join(commit(db, 2), db.Close()))
}

func TestAKillBeforeAManifestsTwinLeavesTheTablesTheirs(t *testing.T) {
	dir, table := withATable(t)
	twins, _ := filepath.Glob(filepath.Join(dir, "twin-MANIFEST-*"))
	must(t, os.Remove(twins[len(twins)-1]))
	flip(t, table, 100)
	if found := contents(t, dir); len(found) != 4 {
		t.Errorf("%d of 4 keys are left", len(found))
	}
}

func TestAReleaseThatKeepsNoTwinsDoesNoDamage(t *testing.T) {
	dir := t.TempDir()
	for i := range 3 {
		db, err := kv.Open(nil, dir, nil)
		must(t, err)
		wantPairs(t, db, i)
		if must(t, errors.Join(commit(db, i), db.Close())); i == 0 {
			earlier, err := pebble.Open(dir, &pebble.Options{})
			must(t, err)
			must(t, errors.Join(earlier.Close(), kv.Check(dir)))
		}
	}
}
