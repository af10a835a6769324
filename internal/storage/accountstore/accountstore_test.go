package accountstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/volatile/volatiletest"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func madeUp(from, to int) (records []account.Record) {
	for i := from; i < to; i++ {
		records = append(records, account.Record{ID: fmt.Sprintf("%043d", i*7919%1_000_003), Key: slices.Repeat([]byte{1}, 91), Local: i%3 == 0})
	}
	return records
}

func copyOf(t *testing.T, dir string) string {
	copied := t.TempDir()
	check(t, os.CopyFS(copied, os.DirFS(dir)))
	return copied
}

func hasAll(s *Store, records []account.Record) bool {
	return !slices.ContainsFunc(records, func(want account.Record) bool {
		got, err := s.Record(want.ID)
		return err != nil || !reflect.DeepEqual(got, want)
	})
}

func TestFeedStartsAgainForACursorFromAnotherLife(t *testing.T) {
	dir := t.TempDir()
	s := must(Open(nil, dir, nil))
	backup := copyOf(t, dir)
	check(t, s.Commit(madeUp(0, account.PageRecords+1), nil))
	first, at, _ := s.Changes(account.Cursor{})
	second, end, _ := s.Changes(at)
	if none, still, _ := s.Changes(end); len(first) != account.PageRecords || len(second) != 1 || none != nil || still != end {
		t.Errorf("pages of %d, %d and %d", len(first), len(second), len(none))
	}
	check(t, s.Close())

	s = must(Open(nil, backup, nil))
	defer s.Close()
	others := madeUp(3000, 4200)
	check(t, s.Commit(others, nil))
	if page, _, _ := s.Changes(end); page[0].ID != others[0].ID {
		t.Error("after an old disk, a peer would miss the changes whose numbers were used again")
	}
}

func TestAnAccountSurvivesEveryFault(t *testing.T) {
	t.Parallel()
	volatiletest.Strike(t, func(t *testing.T) volatiletest.Trial {
		stored, records := false, madeUp(0, 1)
		work := func(dir string, d disk.Disk) error {
			s, err := Open(d, dir, nil)
			if err != nil {
				return err
			}
			err = s.Commit(records, nil)
			stored = err == nil
			return errors.Join(err, s.Close(), d.SyncDir(dir)) // Close hides a fault.
		}
		return volatiletest.Trial{Work: work, Check: func(dir string) {
			s := must(Open(neverSyncing, dir, nil))
			defer s.Close()
			if r, err := s.Record(records[0].ID); stored && !r.Local {
				t.Errorf("the account is %+v, %v", r, err)
			}
		}}
	})
}

func TestFeedGoesOnAfterARestart(t *testing.T) {
	dir, records := t.TempDir(), madeUp(0, 5)
	s := must(Open(nil, dir, nil))
	check(t, s.Commit(records[:3], map[int]account.Cursor{2: {Change: 1, Life: 2}}))
	_, at, _ := s.Changes(account.Cursor{})
	check(t, s.Close())
	s = must(Open(nil, dir, nil))
	defer s.Close()
	check(t, s.Commit(records[3:], nil))
	if page, _, err := s.Changes(at); !reflect.DeepEqual(page, records[3:]) || must(s.Cursor(2)).Life != 2 {
		t.Errorf("the next page is %+v, %v", page, err)
	}
}

type fakeSync struct {
	disk.File
	sync func() error
}

func (f fakeSync) Sync() error { return f.sync() }

// syncingBy returns a disk that calls sync in place of syncing.
func syncingBy(sync func() error) disk.Disk {
	return func(path string, flag int, perm os.FileMode) (disk.File, error) {
		f, err := os.OpenFile(path, flag, perm)
		return fakeSync{f, sync}, err
	}
}

var neverSyncing = syncingBy(func() error { return nil })

func TestOnlyWhatIsSyncedIsShown(t *testing.T) {
	var fails atomic.Bool
	s := must(Open(syncingBy(func() error {
		if fails.Load() {
			return syscall.ENOSPC
		}
		return nil
	}), t.TempDir(), nil))
	defer s.Close()
	records := madeUp(0, 2)
	fails.Store(true)
	if s.Commit(records, nil) == nil {
		t.Fatal("a commit that was not synced has worked")
	}
	s.cache.of(records[0].ID).recent = nil
	if page, _, _ := s.Changes(account.Cursor{}); page != nil || must(s.Record(records[0].ID)).Key != nil {
		t.Error("a power failure could take what is shown")
	}
	fails.Store(false)
	check(t, s.Commit(records, nil))
	if page, _, _ := s.Changes(account.Cursor{}); !reflect.DeepEqual(page, records) {
		t.Errorf("after the second try the feed is %+v", page)
	}
}

func TestDamageIsMadeGoodOrNamed(t *testing.T) {
	sound, records := t.TempDir(), madeUp(0, 120)
	for part := range slices.Chunk(records, 60) { // An opening makes a table of the log.
		s := must(Open(nil, sound, nil))
		check(t, errors.Join(s.Commit(part, nil), s.Close()))
	}
	harms := map[string]func(path string) error{
		"removed": os.Remove,
		"halved":  func(path string) error { return os.Truncate(path, must(os.Stat(path)).Size()/2) },
		"zeroed": func(path string) error {
			data := must(os.ReadFile(path))
			clear(data[len(data)/4 : len(data)/2])
			return os.WriteFile(path, data, 0o600)
		},
	}
	named := 0
	for _, file := range must(os.ReadDir(filepath.Join(sound, Folder))) {
		twin := "twin-" + strings.ReplaceAll(file.Name(), ".", "_")
		if _, err := os.Stat(filepath.Join(sound, Folder, twin)); err != nil {
			continue
		}
		for how, harm := range harms {
			for _, twinToo := range []bool{false, true} {
				dir := copyOf(t, sound)
				if check(t, harm(filepath.Join(dir, Folder, file.Name()))); twinToo {
					check(t, harms["zeroed"](filepath.Join(dir, Folder, twin)))
				}
				seen := Check(dir)
				s, err := Open(neverSyncing, dir, nil)
				if err == nil {
					if err = s.Scrub(); err == nil && !hasAll(s, records) {
						t.Errorf("%s is %s: an account is lost, and no damage is named", file.Name(), how)
					}
					check(t, s.Close())
				}
				if err == nil {
					continue
				}
				if named++; !twinToo || !errors.Is(err, ErrDamaged) || !errors.Is(seen, ErrDamaged) {
					t.Errorf("%s is %s, and its twin too is %t: Check says %v, and Open and Scrub say %v", file.Name(), how, twinToo, seen, err)
				}
			}
		}
	}
	if named == 0 {
		t.Error("no harm was too much")
	}
}

func TestTheFirstDamagedStoreIsKept(t *testing.T) {
	dir := t.TempDir()
	for i := range 3 {
		s := must(Open(nil, dir, nil))
		if page, _, _ := s.Changes(account.Cursor{}); page != nil {
			t.Error("a store that was set aside is opened")
		}
		check(t, errors.Join(s.Commit(madeUp(i, i+1), nil), s.Close(), SetAside(nil, dir)))
	}
	s := must(open(nil, filepath.Join(dir, Folder+DamagedSuffix), nil))
	defer s.Close()
	if !hasAll(s, madeUp(0, 1)) || Check(dir) == nil {
		t.Error("a later one took its place, or it is not named")
	}
}
