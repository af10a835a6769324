package mirror_test

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/policy"
)

var withOpen = mirror.Options{Open: true}

// instantLog has a short period, so that a mirror looks often, and no batch that is ever due.
func instantLog(t *testing.T) *logtest.Log {
	return logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(time.Hour).Truncate(time.Second), Period: time.Second, Instant: true})
}

// grow waits until each copy serves an open batch of so many entries, and audits it.
func grow(t *testing.T, l *logtest.Log, entries int, copies ...*logtest.Copy) {
	t.Helper()
	s := l.Grow(entries, logtest.Everyone)
	for _, c := range copies {
		logtest.Eventually(t, "the copy has the slice", func() bool { return c.Shown().Has(s.Size - 1) })
		for index := c.Shown().Start; index < s.Size; index++ {
			want, _, _ := l.ProveIn(index, s.Size)
			if got, _, err := c.ProveIn(index, s.Size); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("entry %d differs: %v", index, err)
			}
		}
		awaitWhole(t, c, l)
	}
}

func TestFollowsTheOpenBatchThroughAnotherMirrorAndAChangeOfKeys(t *testing.T) {
	t.Parallel()
	l := instantLog(t)
	first, second := emptyCopy(t, l), emptyCopy(t, l)
	follow(t, first, withOpen)
	follow(t, second, withOpen, first.URL)
	grow(t, l, 1, first, second)
	grow(t, l, 1500, first, second)
	l.Append(1600, logtest.Everyone)
	l.Amend(policytest.Rotate(3))
	for range policy.Delay {
		grow(t, l, 256, second)
		l.Append(256, logtest.Everyone)
	}
	awaitWhole(t, second, l)
}

func TestNothingOfTheOpenBatchIsFetchedTwice(t *testing.T) {
	t.Parallel()
	t.Run("closed in place", func(t *testing.T) { fetchesNothingTwice(t, 900) })
	t.Run("copied", func(t *testing.T) { fetchesNothingTwice(t, 1900) })
}

func fetchesNothingTwice(t *testing.T, closesWith int) {
	l := instantLog(t)
	var held atomic.Bool
	source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if held.Load() && (r.URL.Query().Get("from") == "0" || r.URL.Path == api.Tile{Level: api.EntryLevel, Index: 1, Width: 256}.Path()) {
			t.Errorf("it asks for %v", r.URL)
		}
		l.Handler.ServeHTTP(w, r)
	}))
	c := emptyCopy(t, l)
	_, stop := follow(t, c, withOpen, source)
	grow(t, l, 600, c)
	stop()
	held.Store(true)
	c = logtest.Open(t, c.Dir, l.Policy(), logstore.Config{})
	follow(t, c, withOpen, source)
	grow(t, l, 600, c)
	l.Append(closesWith, logtest.Everyone)
	awaitWhole(t, c, l)
}

func TestTwoSourcesCannotHideOrChangeTheOpenBatch(t *testing.T) {
	t.Parallel()
	l := instantLog(t)
	l.Append(3, logtest.Everyone)
	behind, fork := l.Fork(), l.Fork()
	fork.Grow(600, logtest.Everyone)
	lying := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, api.PathTiles) || r.URL.Path == api.BundlesPath(1) {
			fork.Handler.ServeHTTP(w, r)
		} else {
			l.Handler.ServeHTTP(w, r)
		}
	}))
	c := emptyCopy(t, l)
	l.Grow(600, logtest.Everyone)
	f, stop := follow(t, c, withOpen, lying)
	logtest.Eventually(t, "the liar is dropped", func() bool { return f.Sources()[0].State == "dropped" })
	if stop(); c.Shown() != nil {
		t.Fatal("it serves a slice without its entries")
	}
	follow(t, c, withOpen, behind.URL, lying, l.URL)
	grow(t, l, 600, c)
}

func TestABatchThatCameWhileOpenIsClosedInPlace(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		l := instantLog(t)
		var tiles atomic.Int64
		source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if tile, ok := api.ParseTile(r.URL.Path); ok && tile.Level == api.EntryLevel && tile.Width == 256 {
				tiles.Add(1)
			}
			l.Handler.ServeHTTP(w, r)
		}))
		c := emptyCopy(t, l)
		follow(t, c, withOpen, source)
		grow(t, l, 300, c)
		grow(t, l, 6000, c)
		growing, _ := filepath.Glob(filepath.Join(c.Dir, "open", "batch-*"))
		was, err := os.Open(growing[0]) // which keeps its number from being used again
		logtest.Must(t, err)
		defer was.Close()
		if damaged {
			logtest.FlipBit(t, growing[0], 50_000)
		}
		l.Append(6700, logtest.Everyone)
		awaitWhole(t, c, l)
		before, _ := was.Stat()
		if after, err := os.Stat(c.BatchFile(0)); err != nil || !damaged && !os.SameFile(before, after) || tiles.Load() > 0 {
			t.Errorf("the batch was copied again, or %d full bundles came as tiles: %v", tiles.Load(), err)
		}
	}
}

func TestASourceThatChangesAnOpenBundleIsDropped(t *testing.T) {
	t.Parallel()
	l := instantLog(t)
	fork := l.Fork()
	fork.Grow(600, logtest.Everyone)
	l.Grow(600, logtest.Everyone)
	lying := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.BundlesPath(0) {
			fork.Handler.ServeHTTP(w, r)
		} else {
			l.Handler.ServeHTTP(w, r)
		}
	}))
	c := emptyCopy(t, l)
	f, stop := follow(t, c, withOpen, lying)
	logtest.Eventually(t, "the liar is dropped", func() bool { return f.Sources()[0].State == "dropped" })
	stop()
	onlyTiles := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.BundlesPath(0) {
			http.NotFound(w, r)
		} else {
			l.Handler.ServeHTTP(w, r)
		}
	}))
	follow(t, c, withOpen, onlyTiles)
	grow(t, l, 600, c)
}

func TestASourceThatForgesASliceIsDropped(t *testing.T) {
	t.Parallel()
	l := instantLog(t)
	l.Grow(3, 0b11110)
	f, _ := follow(t, emptyCopy(t, l), withOpen, l.URL)
	logtest.Eventually(t, "the liar is dropped", func() bool { return f.Sources()[0].State == "dropped" })
}

func TestASourceThatHangsHoldsUpNoEntry(t *testing.T) {
	t.Parallel()
	l := instantLog(t)
	hung := logtest.Serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	c := emptyCopy(t, l)
	l.Append(300, logtest.Everyone)
	follow(t, c, mirror.Options{Open: true, Timeout: time.Hour}, hung, l.URL)
	awaitWhole(t, c, l)
	grow(t, l, 3, c)
}

func TestADamagedBundleOfTheOpenBatchIsFetchedAgain(t *testing.T) {
	t.Parallel()
	l := instantLog(t)
	s, c := l.Grow(300, logtest.Everyone), emptyCopy(t, l)
	follow(t, c, withOpen, l.URL)
	logtest.Eventually(t, "the copy has the slice", func() bool { return c.Shown().Has(s.Size - 1) })
	growing, _ := filepath.Glob(filepath.Join(c.Dir, "open", "batch-*"))
	logtest.FlipBit(t, growing[0], 100)
	if _, err := c.Entry(c.Shown().Start); err == nil {
		t.Fatal("the damage is not met")
	}
	logtest.Eventually(t, "the entry is back", func() bool { _, err := c.Entry(c.Shown().Start); return err == nil })
}

func TestABatchThatClosesWithOtherEntriesIsAFork(t *testing.T) {
	t.Parallel()
	for _, closesWith := range []int{0, 2, 3, 900} {
		l := instantLog(t)
		fork, c := l.Fork(), emptyCopy(t, l)
		_, stop := follow(t, c, withOpen, l.URL)
		grow(t, l, 3, c)
		stop()
		fork.Append(closesWith, logtest.Everyone)
		follow(t, c, withOpen, fork.URL)
		logtest.Eventually(t, "it has judged the batch", func() bool { return c.Progress().Forks > 0 || c.Latest() != nil })
		if c.Latest() != nil || c.Shown().Hash() != l.Shown().Hash() {
			t.Errorf("it has taken a batch of %d", closesWith)
		}
	}
}

func TestAForkWithinTheOpenBatchIsKept(t *testing.T) {
	t.Parallel()
	for _, other := range []int{2, 256, 300, 900} {
		l := instantLog(t)
		fork, c := l.Fork(), emptyCopy(t, l)
		var source atomic.Pointer[logtest.Log]
		source.Store(l)
		url := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { source.Load().Handler.ServeHTTP(w, r) }))
		_, stop := follow(t, c, withOpen, url)
		grow(t, l, 300, c)
		fork.Grow(other, logtest.Everyone)
		if source.Store(fork); other <= 300 { // One that runs asks only for a larger log.
			stop()
			follow(t, c, withOpen, url)
		}
		logtest.Eventually(t, "it has kept the fork", func() bool { return c.Progress().Forks > 0 })
		if c.Shown().Hash() != l.Shown().Hash() {
			t.Errorf("it has taken a slice of %d", other)
		}
	}
}
