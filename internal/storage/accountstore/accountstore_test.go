package accountstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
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

func folderWith(t *testing.T, file []byte) string {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, FileName), file, 0o600))
	return dir
}

func TestFeedStartsAgainForACursorFromAnotherLife(t *testing.T) {
	dir := t.TempDir()
	s := must(Open(nil, dir))
	backup := must(os.ReadFile(s.path))
	check(t, s.Commit(madeUp(0, account.PageRecords+1), nil))
	first, at, _ := s.Changes(account.Cursor{})
	second, end, _ := s.Changes(at)
	if none, still, _ := s.Changes(end); len(first) != account.PageRecords || len(second) != 1 || none != nil || still != end {
		t.Errorf("pages of %d, %d and %d", len(first), len(second), len(none))
	}
	check(t, s.Close())

	s = must(Open(nil, folderWith(t, backup)))
	defer s.Close()
	others := madeUp(3000, 4200)
	check(t, s.Commit(others, nil))
	if page, _, _ := s.Changes(end); page[0].ID != others[0].ID {
		t.Error("after an old disk, a peer would miss the changes whose numbers were used again")
	}
}

func TestAnAccountSurvivesEveryFault(t *testing.T) {
	volatiletest.Strike(t, []string{FileName}, func(t *testing.T) volatiletest.Trial {
		stored, records := false, madeUp(0, 1)
		work := func(dir string, d disk.Disk) error {
			s, err := Open(d, dir)
			if err != nil {
				return err
			}
			if s.db.NoSync || s.db.NoGrowSync { // bbolt syncs by itself, out of reach of any Disk
				t.Error("a commit would not be synced")
			}
			err = s.Commit(records, nil)
			stored = err == nil
			return errors.Join(err, s.Close())
		}
		return volatiletest.Trial{Work: work, Check: func(dir string) {
			s := must(Open(nil, dir))
			defer s.Close()
			if r, err := s.Record(records[0].ID); stored && !r.Local {
				t.Errorf("the account is %+v, %v", r, err)
			}
		}}
	})
}

// A disk that is copied on write has no room even for an overwrite.
func TestOpeningWritesNothing(t *testing.T) {
	dir := t.TempDir()
	open := func() []byte {
		s := must(Open(nil, dir))
		check(t, s.Close())
		return must(os.ReadFile(s.path))
	}
	if first, second := open(), open(); !slices.Equal(first, second) {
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

func TestDamageIsNeverTakenForAbsence(t *testing.T) {
	s, records := must(Open(nil, t.TempDir())), madeUp(0, 120)
	check(t, s.Commit(records[:60], nil))
	check(t, s.Commit(records[60:], map[int]account.Cursor{2: {Change: 1, Life: 2}}))
	check(t, s.Close())
	for what, file := range damaged(must(os.ReadFile(s.path))) {
		dir := folderWith(t, file)
		seen := Check(dir)
		s, err := Open(nil, dir)
		if err == nil {
			if err = s.Scrub(); err != nil {
				check(t, s.Close())
			}
		}
		if errors.Is(err, ErrDamaged) != errors.Is(seen, ErrDamaged) {
			t.Errorf("%s: Check says %v, and Open and Scrub say %v", what, seen, err)
		}
		if errors.Is(err, ErrDamaged) {
			continue
		}
		check(t, err)
		for _, want := range records {
			if got, err := s.Record(want.ID); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("%s: no damage was named, and a record is %+v, %v", what, got, err)
			}
		}
		check(t, s.Close())
	}
}

// The accounts in testdata/release, which the first release wrote.
const (
	releasedOpen      = "4y80ekG1mIE5BqzWeiTyv1tXoo3tqHdYSKbdf6QVupg"
	releasedClosed    = "uwXkLaTO446whjJJfjwsa9f1ALxBwA76TmKmLF-fXOg"
	releasedElsewhere = "rTZA7_nIT0EnHBZCU8eA9Plfr6gB6qCUJtKSFG2EZrw" // deactivated at another front door
)

func isWhole(s *Store) bool {
	open, closed, elsewhere := must(s.Record(releasedOpen)), must(s.Record(releasedClosed)), must(s.Record(releasedElsewhere))
	return open.Key != nil && open.Old == nil && slices.Equal(open.Contacts.URLs, []string{"mailto:a@a.test"}) && closed.Old.HasEnded() && elsewhere.Old.HasEnded()
}

func TestReleasedFileIsConverted(t *testing.T) {
	file := must(os.ReadFile("testdata/release/" + FileName))
	dir := folderWith(t, file)
	check(t, Check(dir))
	for range 2 {
		s := must(Open(nil, dir))
		endings := must(s.OldEndings())
		keys, _, _ := s.Changes(account.Cursor{})
		if !isWhole(s) || len(endings) != 2 || len(keys) != 3+len(endings) {
			t.Errorf("it has %+v to import, and offers peers %+v", endings, keys)
		}
		check(t, s.Close())
	}

	for what, file := range damaged(file) {
		dir := folderWith(t, file)
		s, err := Open(nil, dir)
		if errors.Is(err, ErrDamaged) {
			continue
		}
		check(t, err)
		if !isWhole(s) && Check(dir) == nil {
			t.Errorf("%s: an account is lost, and no damage is named", what)
		}
		check(t, s.Close())
	}
}

func TestEndingsAreReadFromAFileThatIsNotConverted(t *testing.T) {
	file := must(os.ReadFile("testdata/release/" + FileName))
	s, dir := must(Open(nil, folderWith(t, file))), folderWith(t, file)
	defer s.Close()
	endings := must(s.OldEndings())
	records, _, _ := s.Changes(account.Cursor{})
	for _, r := range append(records, madeUp(0, 1)...) {
		if ended := must(HasEnded(dir, r.ID)); ended != slices.Contains(endings, r.ID) {
			t.Errorf("of %+v it says %t", r, ended)
		}
	}
	if !slices.Equal(must(os.ReadFile(filepath.Join(dir, FileName))), file) {
		t.Error("the file has changed")
	}
}

func BenchmarkOpenAMillion(b *testing.B) {
	dir := b.TempDir()
	s := must(Open(nil, dir))
	for part := range slices.Chunk(madeUp(0, 1_000_000), 20_000) {
		check(b, s.Commit(part, nil))
	}
	check(b, s.Close())
	for b.Loop() {
		check(b, must(Open(nil, dir)).Close())
	}
	b.ReportMetric(float64(must(os.Stat(s.path)).Size())/1e6, "MB")
}
