package orderstore

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

func openWithCommits(t *testing.T, dir string) (s *Store, commits order.Commits) {
	s, _, err := Open(Options{Dir: dir, Period: time.Hour, Logger: slog.New(slog.DiscardHandler), Begin: func(c order.Commits) { commits = c }})
	must(t, err)
	t.Cleanup(s.Close)
	return s, commits
}

// dae14858 wrote testdata/sixth.
func TestTheDeactivationsOfTheSixthReleaseAreRead(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/sixth")))
	s, commits := openWithCommits(t, dir)
	for i, is := range []func(*order.Order) bool{
		func(o *order.Order) bool { return o.Has(order.Deactivated) && o.Run == commits.KeptFrom },
		func(o *order.Order) bool { return o.Results[0].Failed() && !o.Results[0].ShowsControl() },
		func(o *order.Order) bool { return o.Results[0].Passed() && !o.Results[0].ShowsControl() },
		func(o *order.Order) bool { return o.Abandoned == order.EntryRevoked },
	} {
		if o, err := s.Order(mtc.Hash{byte(i + 1)}); err != nil || !is(o) {
			t.Errorf("order %d is %+v, %v", i+1, o, err)
		}
	}
}

func TestASalvageKeepsTheCommitNumbersOrOutranksEveryRun(t *testing.T) {
	for _, lost := range []bool{false, true} {
		dir, o := filepath.Join(t.TempDir(), "orders"), placedIn(2)
		s, _ := openWithCommits(t, dir)
		o.Run = 5
		must(t, s.Commit([]*order.Order{o}, &order.Commits{Run: 6, KeptFrom: 6, Highest: []order.Commit{{Door: 1, Number: 9}}}))
		if lost {
			var b kv.Batch
			b.Delete([]byte(commitsKey))
			must(t, s.db.Load().Commit(&b))
		}
		s.commits = nil // as at a start that meets the damage before it has read them
		_, err := s.setAside(wal.ErrDamaged)
		must(t, err)
		s.Close()
		if _, got := openWithCommits(t, dir); got.Run < o.Run || lost == (got.KeptFrom == 6 && len(got.Highest) == 1) {
			t.Errorf("it has %+v", got)
		}
	}
}
