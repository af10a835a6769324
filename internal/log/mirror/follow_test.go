package mirror_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/wrong"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/policy"
)

const firstFive = policy.Set(0b111110)

func follow(t *testing.T, c *logtest.Copy, o mirror.Options, urls ...string) (f *mirror.Follower, stop func()) {
	o.Logger = logtest.Logger(t)
	f, err := mirror.New(c.Store, urls, o)
	logtest.Must(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { f.Run(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return f, stop
}

func emptyCopy(t *testing.T, l *logtest.Log) *logtest.Copy {
	return logtest.NewCopy(t, l.Policy(), logstore.Config{})
}

// awaitWhole waits until c has all of l, and then audits it in full.
func awaitWhole(t *testing.T, c *logtest.Copy, l *logtest.Log) {
	t.Helper()
	logtest.Eventually(t, "the copy is whole", func() bool {
		return c.Progress().Gaps == 0 && slices.Equal(c.Tip().Windows, l.Tip().Windows)
	})
	results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy(), Sources: []string{c.URL}, References: []string{l.URL}})
	if err != nil || results[0].Verdict != audit.OK {
		t.Fatalf("audit: %+v, %v", results, err)
	}
}

func TestFollowsBatchesAndLateSignaturesThroughAnotherMirror(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 1, 0, 5000, 256, 0, 0, 300, 1, 1, 1, 1, 1)
	first, second := emptyCopy(t, l), emptyCopy(t, l)
	follow(t, first, mirror.Options{})
	follow(t, second, mirror.Options{}, first.URL)
	awaitWhole(t, second, l)

	older := l.Append(700, firstFive)
	l.Append(1, l.Policy().Members())
	awaitWhole(t, second, l)
	l.Sign(older, l.Policy().Members())
	awaitWhole(t, second, l)
}

func TestMergesSignaturesAndHistoryFromSeveralSources(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 300, 300)
	w := l.Append(300, firstFive)
	other := l.Fork()
	l.Sign(w, firstFive.With(6))
	other.Sign(w, firstFive.With(7))
	l.Damage(0, 20)
	other.Damage(1, 20)
	c := emptyCopy(t, l)
	follow(t, c, mirror.Options{}, l.URL, other.URL)
	logtest.Eventually(t, "it has more than either source", func() bool {
		return c.Latest() != nil && c.Latest().Signers() == l.Policy().Members() && c.Progress().Gaps == 0
	})
}

func TestCopiesNewestFirstWithoutPolling(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, slices.Repeat([]int{1}, 20)...)
	var oldest, tips atomic.Int64
	c := emptyCopy(t, l)
	follow(t, c, mirror.Options{}, logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/tip":
			tips.Add(1)
		case "/v1/batches/0/bundles":
			oldest.Store(int64(c.Progress().Gaps))
		}
		l.Handler.ServeHTTP(w, r)
	})))
	awaitWhole(t, c, l)
	time.Sleep(500 * time.Millisecond)
	if oldest.Load() > 4 || tips.Load() > 2 {
		t.Errorf("asked for the oldest batch with %d gaps left, and for the tip %d times", oldest.Load(), tips.Load())
	}
}

func TestStaysRightWithAWrongSource(t *testing.T) {
	l := logtest.New(t, 300, 300, 5000, 300)
	for _, fault := range []scenario.MirrorFault{
		scenario.ChangedByte, scenario.DroppedEntry, scenario.AddedEntry, scenario.SwappedEntries, scenario.CutOffBatch,
		scenario.FewSignatures, scenario.AlteredOldHead, scenario.TwoFaced, scenario.Stalling,
	} {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			// The honest source answers only once the other has been found out.
			opened := make(chan struct{})
			honest := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				select {
				case <-opened:
					l.Handler.ServeHTTP(w, r)
				case <-r.Context().Done():
				}
			}))
			c, options := emptyCopy(t, l), mirror.Options{}
			caught := func(s mirror.SourceStatus) bool { return s.State == "dropped" }
			if fault == scenario.Stalling {
				options.Timeout, caught = 300*time.Millisecond, func(s mirror.SourceStatus) bool { return s.Failures > 0 }
			}
			f, _ := follow(t, c, options, logtest.Serve(t, wrong.Mirror(l.Policy(), fault, l.Handler)), honest)
			logtest.Eventually(t, "the source is found out", func() bool { return caught(f.Sources()[0]) })
			close(opened)
			awaitWhole(t, c, l)
			if f.Sources()[1].Wrong > 0 {
				t.Error("dropped the honest source")
			}
		})
	}
}

func TestKeepsItsOwnSideOfAFork(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 5)
	fork := l.Fork()
	l.Append(5, firstFive)
	fork.Append(5, firstFive)
	c := l.Fork().Copy
	f, _ := follow(t, c, mirror.Options{}, fork.URL)
	logtest.Eventually(t, "the fork is noticed", func() bool { return f.Sources()[0].State == "dropped" })
	if c.Progress().Forks != 1 || c.Latest().Hash() != l.Latest().Hash() {
		t.Errorf("after the fork: %+v", c.Progress())
	}
}

func TestResumesWithoutFetchingAgain(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 40*256)
	c := emptyCopy(t, l)
	f, stop := follow(t, c, mirror.Options{}, logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/bundles") && r.URL.Query().Get("from") != "0" {
			<-r.Context().Done()
			return
		}
		l.Handler.ServeHTTP(w, r)
	})))
	logtest.Eventually(t, "the first run is in", func() bool { return f.Sources()[0].Bytes > 0 })
	stop()
	if c.Latest() != nil {
		t.Fatal("serves a window with part of its batch")
	}

	c = logtest.Open(t, c.Dir, l.Policy(), logstore.Config{})
	again, _ := follow(t, c, mirror.Options{}, l.URL)
	awaitWhole(t, c, l)
	if fetched := f.Sources()[0].Bytes + again.Sources()[0].Bytes; fetched != batchSize(t, l, 0) {
		t.Errorf("fetched %d bytes of %d", fetched, batchSize(t, l, 0))
	}
}

func batchSize(t *testing.T, l *logtest.Log, n uint64) (size uint64) {
	b, err := l.OpenBatch(n)
	logtest.Must(t, err)
	defer b.Close()
	for i := range int(b.Head.Size() / 256) {
		size += uint64(b.Size(i))
	}
	return size
}

func TestScrubbingRepairsOnlyWhatIsDamaged(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 10*256, 1, 1, 1, 1, 1)
	c := l.Fork().Copy
	c.Damage(0, 20)
	logtest.FlipBit(t, filepath.Join(c.Dir, "windows", "0000000001"), 500)
	f, _ := follow(t, c, mirror.Options{ScrubInterval: 50 * time.Millisecond}, l.URL)
	logtest.Eventually(t, "the damage is fetched", func() bool { return f.Sources()[0].Bytes > 0 })
	awaitWhole(t, c, l)
	if fetched := f.Sources()[0].Bytes; fetched > batchSize(t, l, 0)/5 {
		t.Errorf("fetched %d bytes to mend one bundle of ten", fetched)
	}
}

func TestRetention(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 300, 300, 300, 300, 300, 300)
	pruning := logtest.NewCopy(t, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	follow(t, pruning, mirror.Options{}, l.URL)
	awaitWhole(t, pruning, l)
	logtest.Must(t, pruning.Prune()) // it may have copied an old batch before it served the newest
	if _, _, _, err := pruning.Prove(1, 1024); !errors.Is(err, logstore.ErrPruned) {
		t.Errorf("an old batch: %v", err)
	}

	// A mirror that keeps everything takes what the pruned source has, and
	// the rest once a source has that.
	c := emptyCopy(t, l)
	_, stop := follow(t, c, mirror.Options{}, pruning.URL)
	logtest.Eventually(t, "the tree is whole", func() bool { return slices.Equal(c.Tip().Windows, l.Tip().Windows) })
	stop()
	if got := c.Progress(); got.Gaps != 2 || got.MissingEntries != 600 || c.Tip().RetainedFrom != 2 {
		t.Errorf("from a pruned source: %+v", got)
	}
	follow(t, c, mirror.Options{}, l.URL)
	awaitWhole(t, c, l)
}

func TestGraceLeavesNewBatchesToTheOperator(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 300, 300)
	c := l.Fork().Copy
	l.Append(300, firstFive)
	c.Damage(0, 20)
	logtest.Must(t, c.Scrub(0, func(int) error { return nil }))
	follow(t, c, mirror.Options{Grace: time.Hour}, l.URL)
	logtest.Eventually(t, "the old gap is filled", func() bool { return c.Progress().Gaps == 0 })
	if c.Count() != 2 {
		t.Error("took a new window within the grace")
	}
}

func TestAFollowerPrunesByItself(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, 300, 300)
	c := logtest.NewCopy(t, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	follow(t, c, mirror.Options{}, l.URL)
	awaitWhole(t, c, l)
	if _, err := os.Stat(c.BatchFile(0)); err != nil {
		t.Fatal(err)
	}
	file := c.BatchFile(0)
	for range logtest.WindowLength {
		l.Append(300, l.Policy().Members())
	}
	logtest.Eventually(t, "the oldest batch is gone", func() bool {
		_, err := os.Stat(file)
		return errors.Is(err, os.ErrNotExist)
	})
}
