package accountstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/bbolt"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// filled returns a store whose records need a branch, and where that page begins.
func filled(t *testing.T) (s *Store, branch int) {
	s = must(Open(nil, t.TempDir()))
	check(t, s.Commit(madeUp(0, 120), nil))
	check(t, s.view(func(tx *bbolt.Tx) error {
		branch = int(tableIn(tx, recordTable).Root()) * s.pageSize
		return nil
	}))
	return s, branch
}

func TestNoBitOfAPagesHeadHidesAnAccount(t *testing.T) {
	t.Parallel()
	s, branch := filled(t)
	check(t, s.Close())
	file := must(os.ReadFile(s.path))
	leaf := int(binary.NativeEndian.Uint64(file[branch+headerSize+childOffset:])) * s.pageSize
	secondKey := branch + headerSize + elementSize + int(binary.NativeEndian.Uint32(file[branch+headerSize+elementSize:]))
	for _, at := range []int{leaf + countOffset, branch + countOffset, branch + headerSize + childOffset, secondKey + 42} {
		for bit := range 8 {
			flipped := bytes.Clone(file)
			flipped[at] ^= 1 << bit
			s := must(Open(nil, folderWith(t, flipped)))
			damage := s.Scrub()
			for _, want := range madeUp(0, 120) {
				if got, _ := s.Record(want.ID); !errors.Is(damage, ErrDamaged) && !reflect.DeepEqual(got, want) {
					t.Fatalf("bit %d at %d: the scrub says %v, and a record is %+v", bit, at, damage, got)
				}
			}
			check(t, s.Close())
		}
	}
}

func TestAPageThatIsItsOwnChildIsDamage(t *testing.T) {
	first := slices.MinFunc(madeUp(0, 120), byID)
	for name, use := range map[string]func(*Store) error{
		"a read":  func(s *Store) error { _, err := s.Record(first.ID); return err },
		"a write": func(s *Store) error { return s.Commit([]account.Record{first}, nil) },
		"a scrub": (*Store).Scrub,
	} {
		s, branch := filled(t)
		must(s.raw.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(branch/s.pageSize)), int64(branch+headerSize+childOffset)))
		if err := use(s); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
		check(t, s.Close())
	}
}

func TestAPageThatRunsPastTheFileIsDamage(t *testing.T) {
	for _, kind := range []string{"branch", "root", "freelist"} {
		s, at := filled(t)
		check(t, s.view(func(tx *bbolt.Tx) error {
			switch kind {
			case "root":
				at = int(tx.Cursor().Bucket().Root()) * s.pageSize
			case "freelist":
				for at = 0; must(tx.Page(at/s.pageSize)).Type != kind; {
					at += s.pageSize
				}
			}
			return nil
		}))
		must(s.raw.WriteAt(binary.NativeEndian.AppendUint32(nil, 1<<16), int64(at+headerSize-4)))
		if err := s.Commit(madeUp(0, 1), nil); !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "runs past") {
			t.Errorf("the %s: %v", kind, err)
		}
		check(t, s.Close())
	}
}

func byID(a, b account.Record) int { return strings.Compare(a.ID, b.ID) }

func TestAReadThatFailsIsNoDamage(t *testing.T) {
	s, _ := filled(t)
	defer s.Close()
	sound := s.raw
	s.raw = must(os.OpenFile(s.path, os.O_WRONLY, 0))
	if err := s.Scrub(); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("while reads fail: %v", err)
	}
	check(t, s.raw.Close())
	s.raw = sound
	check(t, s.Scrub())
}

func TestTheFirstDamagedFileIsKept(t *testing.T) {
	dir := folderWith(t, []byte("first"))
	path := filepath.Join(dir, FileName)
	check(t, SetAside(nil, dir))
	check(t, os.WriteFile(path, []byte("second"), 0o600))
	check(t, SetAside(nil, dir))
	if _, err := os.Stat(path); err == nil || string(must(os.ReadFile(path+DamagedSuffix))) != "first" {
		t.Error("the second took its place, or stayed")
	}
}
