package accountstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/lantern-trust/lantern/internal/lab/volatile/volatiletest"
	"github.com/lantern-trust/lantern/internal/protocol/order/account"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// laterFile has madeUp(0, 120), half from life 7 and half from life 8, and a cursor for peer 2.
const laterFile, firstFile = "testdata/btree/" + OldFile, "testdata/release/" + OldFile

func folderWith(t *testing.T, file []byte) string {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, OldFile), file, 0o600))
	return dir
}

func isWholeLater(s *Store) bool {
	page, at, _ := s.Changes(account.Cursor{Change: 60, Life: 7})
	return hasAll(s, madeUp(0, 120)) && reflect.DeepEqual(page, madeUp(60, 120)) && at == account.Cursor{Change: 120, Life: 8} &&
		must(s.Cursor(2)) == account.Cursor{Change: 1, Life: 2}
}

// The accounts in firstFile, which the first release wrote.
const (
	firstOpen      = "4y80ekG1mIE5BqzWeiTyv1tXoo3tqHdYSKbdf6QVupg"
	firstClosed    = "uwXkLaTO446whjJJfjwsa9f1ALxBwA76TmKmLF-fXOg"
	firstElsewhere = "rTZA7_nIT0EnHBZCU8eA9Plfr6gB6qCUJtKSFG2EZrw" // deactivated at another front door
)

func isWholeFirst(s *Store) bool {
	open, closed, elsewhere := must(s.Record(firstOpen)), must(s.Record(firstClosed)), must(s.Record(firstElsewhere))
	feed, _, _ := s.Changes(account.Cursor{})
	return open.Key != nil && open.Old == nil && slices.Equal(open.Contacts.URLs, []string{"mailto:a@a.test"}) &&
		closed.Old.HasEnded() && elsewhere.Old.HasEnded() && len(feed) == 3 && slices.Equal(must(s.OldEndings()), []string{firstElsewhere, firstClosed})
}

var oldFiles = map[string]func(*Store) bool{laterFile: isWholeLater, firstFile: isWholeFirst}

func TestAConversionSurvivesEveryFault(t *testing.T) {
	t.Parallel()
	for name, isWhole := range oldFiles {
		file := must(os.ReadFile(name))
		volatiletest.Strike(t, func(t *testing.T) volatiletest.Trial {
			placed, stored := false, false
			work := func(dir string, d disk.Disk) error {
				if !placed {
					if err := d.Replace(filepath.Join(dir, OldFile), dir, 0o600, file); err != nil {
						return err
					}
					placed = true
				}
				s, err := Open(d, dir, nil)
				if err != nil {
					return err
				}
				err = s.Commit(nil, map[int]account.Cursor{3: {Life: 1}})
				stored = stored || err == nil
				return errors.Join(err, s.Close(), d.SyncDir(dir)) // Close hides a fault.
			}
			return volatiletest.Trial{Work: work, Check: func(dir string) {
				if !placed {
					return
				}
				s := must(Open(neverSyncing, dir, nil))
				defer s.Close()
				if stored && must(s.Cursor(3)).Life != 1 {
					t.Error("a commit after the conversion is lost")
				}
				if left := must(filepath.Glob(filepath.Join(dir, "*accounts*"))); !isWhole(s) || len(left) != 1 {
					t.Errorf("%s is not whole, or more than the store is left: %v", name, left)
				}
			}}
		})
	}
}

// The last release listed a key that had ended only among the endings.
func TestOldEndingsJoinTheFeed(t *testing.T) {
	dir := folderWith(t, must(os.ReadFile(laterFile)))
	ended := account.Record{ID: firstClosed, Old: &account.Old{Closed: true}}
	db := must(bbolt.Open(filepath.Join(dir, OldFile), 0o600, nil))
	check(t, db.Update(func(tx *bbolt.Tx) error {
		put := func(table string, key, value []byte) error {
			return tableIn(tx, table).Put(key, append(binary.BigEndian.AppendUint32(nil, checksum(key, value)), value...))
		}
		change := number(must(tableIn(tx, endingsTable).NextSequence()))
		return errors.Join(put(recordTable, []byte(ended.ID), ended.Marshal()), put(endingsTable, change, append(number(8), ended.ID...)))
	}))
	if check(t, db.Close()); !must(HasEnded(dir, ended.ID)) || must(HasEnded(dir, madeUp(0, 1)[0].ID)) {
		t.Error("the file's ending is not read before its conversion")
	}
	s := must(Open(neverSyncing, dir, nil))
	defer s.Close()
	page, _, _ := s.Changes(account.Cursor{Change: 120, Life: 8})
	if len(page) != 1 || !page[0].Old.HasEnded() || !slices.Equal(must(s.OldEndings()), []string{ended.ID}) {
		t.Errorf("it has %v to import, and offers peers %+v", must(s.OldEndings()), page)
	}
}

func TestEndingsAreReadFromAFileThatIsNotConverted(t *testing.T) {
	file := must(os.ReadFile(firstFile))
	converted, dir := folderWith(t, file), folderWith(t, file)
	s := must(Open(neverSyncing, converted, nil))
	endings := must(s.OldEndings())
	records, _, _ := s.Changes(account.Cursor{})
	check(t, s.Close())
	for _, r := range append(records, madeUp(0, 1)...) {
		if ended := must(HasEnded(dir, r.ID)); ended != slices.Contains(endings, r.ID) || ended != must(HasEnded(converted, r.ID)) {
			t.Errorf("of %+v it says %t", r, ended)
		}
	}
	if !slices.Equal(must(os.ReadFile(filepath.Join(dir, OldFile))), file) {
		t.Error("the file has changed")
	}
}

// damaged returns a file with each of its sectors zeroed, and cut short there.
func damaged(file []byte) map[string][]byte {
	const sector = 512
	all := map[string][]byte{"all zeros": make([]byte, len(file))}
	for at := 0; at < len(file); at += sector {
		if zeroed := slices.Concat(file[:at], make([]byte, sector), file[at+sector:]); !slices.Equal(zeroed, file) {
			all[fmt.Sprint("zeros at ", at)] = zeroed
		}
		if at%(8*sector) <= sector {
			all[fmt.Sprint("cut at ", at)] = file[:at]
		}
	}
	return all
}

// convertDamaged demands that nothing is lost unless the file is named and kept.
func convertDamaged(t *testing.T, what string, file []byte, isWhole func(*Store) bool) {
	dir := folderWith(t, file)
	before := Check(dir)
	s := must(Open(neverSyncing, dir, nil))
	defer s.Close()
	kept, _ := os.ReadFile(filepath.Join(dir, OldFile+DamagedSuffix))
	if named := Check(dir) != nil; named != errors.Is(before, ErrDamaged) || named && !bytes.Equal(kept, file) || !named && !isWhole(s) {
		t.Errorf("%s: whole is %t; Check said %v, and now %v", what, isWhole(s), before, Check(dir))
	}
	if !isWhole(s) && must(s.Cursor(2)).Change > 0 {
		t.Errorf("%s: what is lost would not be copied again", what)
	}
}

func TestDamageIsNeverTakenForAbsence(t *testing.T) {
	t.Parallel()
	for name, isWhole := range oldFiles {
		for what, file := range damaged(must(os.ReadFile(name))) {
			convertDamaged(t, name+" with "+what, file, isWhole)
		}
	}
}

func TestNoBitOfAPagesHeadHidesAnAccount(t *testing.T) {
	t.Parallel()
	f, file := must(openBTree(laterFile)), must(os.ReadFile(laterFile))
	defer f.Close()
	var branch int
	check(t, f.view(func(tx *bbolt.Tx) error {
		branch = int(tableIn(tx, recordTable).Root()) * f.pageSize
		return nil
	}))
	leaf := int(binary.NativeEndian.Uint64(file[branch+headerSize+childOffset:])) * f.pageSize
	secondKey := branch + headerSize + elementSize + int(binary.NativeEndian.Uint32(file[branch+headerSize+elementSize:]))
	for _, at := range []int{leaf + countOffset, branch + countOffset, branch + headerSize + childOffset, secondKey + 42} {
		for bit := range 8 {
			flipped := bytes.Clone(file)
			flipped[at] ^= 1 << bit
			convertDamaged(t, fmt.Sprintf("bit %d at %d", bit, at), flipped, isWholeLater)
		}
	}
	binary.NativeEndian.PutUint64(file[branch+headerSize+childOffset:], uint64(branch/f.pageSize))
	convertDamaged(t, "a page that is its own child", file, isWholeLater)
}

func TestAReadThatFailsIsNoDamage(t *testing.T) {
	path := filepath.Join(folderWith(t, must(os.ReadFile(laterFile))), OldFile)
	f := must(openBTree(path))
	defer f.Close()
	read := func() error { return f.readLaterRelease(func(func(*draft)) error { return nil }) }
	sound := f.raw
	f.raw = must(os.OpenFile(path, os.O_WRONLY, 0))
	if err := read(); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("while reads fail: %v", err)
	}
	check(t, f.raw.Close())
	f.raw = sound
	check(t, read())
}
