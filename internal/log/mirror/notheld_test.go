package mirror_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// failing serves l, but for the entries of batch 0.
func failing(l *logtest.Log) http.Handler {
	source := http.NewServeMux()
	source.Handle("/", l.Handler)
	source.HandleFunc(api.BundlesPath(0), func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) })
	return source
}

func prunedCopy(t *testing.T, l *logtest.Log) *logtest.Copy {
	c := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	logtest.Must(t, c.Prune())
	return c
}

// openFirst waits for the outline of batch 0, and for every window, and returns what its entries give.
func openFirst(t *testing.T, c *logtest.Copy) error {
	logtest.Eventually(t, "the outline has come", func() bool { _, err := c.Outline(0); return err == nil && c.Progress().Gaps <= 1 })
	b, err := c.OpenBatch(0)
	if err == nil {
		b.Close()
	}
	return err
}

// exported returns the folder of an export of c, and the batches that it reports as not held.
func exported(t *testing.T, c *logtest.Copy) (dir string, notHeld []uint64) {
	snapshot, err := logstore.OpenSnapshot(c.Dir, c.Policy(), logtest.Logger(t))
	logtest.Must(t, err)
	dir = t.TempDir()
	_, err = export.Run(t.Context(), snapshot, export.Options{Dir: dir, NotHeld: func(batches []uint64) { notHeld = batches }})
	logtest.Must(t, err)
	return dir, notHeld
}

func TestAnExportAndAnAuditTellEntriesThatAreNotHeldFromPrunedOnes(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	lacking, pruned := emptyCopy(t, l), prunedCopy(t, l)
	follow(t, lacking, mirror.Options{}, logtest.Serve(t, failing(l)))
	if lacks, prunes := openFirst(t, lacking), openFirst(t, pruned); !errors.Is(lacks, logstore.ErrNotHeld) || !errors.Is(prunes, logstore.ErrPruned) {
		t.Fatalf("opening gives %q and %q", lacks, prunes)
	}
	for _, c := range []struct {
		*logtest.Copy
		reference string
		notHeld   []uint64
		verdict   audit.Verdict
	}{
		{pruned, l.URL, nil, audit.OK},
		{lacking, l.URL, []uint64{0}, audit.Stale},
		{lacking, pruned.URL, []uint64{0}, audit.OK},
		{lacking, logtest.Serve(t, failing(l)), []uint64{0}, audit.OK}, // A claim alone may be a lie.
	} {
		dir, notHeld := exported(t, c.Copy)
		if !slices.Equal(notHeld, c.notHeld) {
			t.Errorf("an export reports %v as not held, want %v", notHeld, c.notHeld)
		}
		sources := []string{c.URL, logtest.Serve(t, http.FileServer(http.Dir(dir)))}
		results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy(), Sources: sources, References: []string{c.reference}, Grace: time.Millisecond})
		logtest.Must(t, err)
		for _, r := range results {
			if r.Verdict != c.verdict || r.NotHeld != uint64(len(c.notHeld)) {
				t.Errorf("an audit gives %+v, want %s with %v not held", r, c.verdict, c.notHeld)
			}
		}
	}
}

// mirrorOfClaimants follows seven operators, of which some claim batch 0 and fail to serve it. The rest have pruned it.
func mirrorOfClaimants(t *testing.T, claimants int) *logtest.Copy {
	template := policy.Policy{WindowLength: logtest.WindowLength, Period: time.Second, Start: time.Now().Truncate(time.Second).Add(-24 * time.Hour)}
	muxes := make([]*http.ServeMux, 7)
	for i := range muxes {
		muxes[i] = http.NewServeMux()
		template.Operators = append(template.Operators, policy.Operator{URL: logtest.Serve(t, muxes[i])})
	}
	p, keys := policytest.New(template, len(muxes))
	l := &logtest.Log{Copy: logtest.NewCopy(t, p, logstore.Config{}), Author: &history.Author{Policy: p, Keys: keys, Format: window.Format2}}
	for range logtest.WindowLength + 1 {
		l.Append(3, logtest.Everyone)
	}
	pruned := prunedCopy(t, l)
	for i, mux := range muxes {
		if i < claimants {
			mux.Handle("/", failing(l))
		} else {
			mux.Handle("/", pruned.Handler)
		}
	}
	c := emptyCopy(t, l)
	follow(t, c, mirror.Options{})
	return c
}

func TestNoCountOfClaimsHasEntriesCalledPrunedOrStopsAnExport(t *testing.T) {
	t.Parallel()
	for _, claimants := range []int{0, 2, 7} {
		c := mirrorOfClaimants(t, claimants)
		if err := openFirst(t, c); !errors.Is(err, logstore.ErrNotHeld) {
			t.Errorf("with %d claims, opening gives: %v", claimants, err)
		}
		logtest.Eventually(t, "the live log has come", func() bool { g, _ := c.Gap(0); return c.LiveGaps() == 0 && !g.Window && !g.Edge })
		if _, notHeld := exported(t, c); !slices.Equal(notHeld, []uint64{0}) {
			t.Errorf("with %d claims, an export reports %v as not held", claimants, notHeld)
		}
	}
}

func TestAMirrorOfAMirrorGetsWhatThatOneDidNotHold(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	first, second := emptyCopy(t, l), emptyCopy(t, l)
	_, stop := follow(t, first, mirror.Options{}, logtest.Serve(t, failing(l)))
	if err := openFirst(t, first); !errors.Is(err, logstore.ErrNotHeld) {
		t.Fatalf("the first mirror gives: %v", err)
	}
	follow(t, second, mirror.Options{}, first.URL)
	if err := openFirst(t, second); !errors.Is(err, logstore.ErrNotHeld) {
		t.Fatalf("the second mirror gives: %v", err)
	}

	stop()
	follow(t, first, mirror.Options{}, l.URL)
	awaitWhole(t, second, l)
	if tip := second.Tip(); tip.NotHeld > 0 {
		t.Errorf("a whole mirror does not hold %d batches", tip.NotHeld)
	}
}

func TestAnEarlierReleasesMarkOfAMissingBatchIsRemoved(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	dir := prunedCopy(t, l).Dir
	mark := filepath.Join(dir, "incoming", "0-"+strings.Repeat("0", 64)+".awaited")
	logtest.Must(t, os.WriteFile(mark, nil, 0o644))
	c := logtest.Open(t, dir, l.Policy(), logstore.Config{})
	if _, err := os.Stat(mark); err == nil || !errors.Is(openFirst(t, c), logstore.ErrNotHeld) || !c.LacksHistory() {
		t.Errorf("the mark gives %v, and opening %v", err, openFirst(t, c))
	}
}

func TestHistoryIsLackingOnlyWhileItIsToBeHad(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	for source, lacking := range map[string]bool{logtest.Serve(t, failing(l)): true, prunedCopy(t, l).URL: false} {
		c := emptyCopy(t, l)
		follow(t, c, mirror.Options{}, source)
		_ = openFirst(t, c)
		logtest.Eventually(t, "the live log has come", func() bool { g, _ := c.Gap(0); return c.LiveGaps() == 0 && !g.Window })
		if c.LacksHistory() != lacking {
			t.Errorf("it lacks history: %t", !lacking)
		}
	}
}

func TestHistoryIsLackingWhileEvenOneOperatorClaimsIt(t *testing.T) {
	t.Parallel()
	for claimants := range 3 {
		c := mirrorOfClaimants(t, claimants)
		_ = openFirst(t, c)
		logtest.Eventually(t, fmt.Sprintf("it goes by %d claims", claimants), func() bool {
			g, _ := c.Gap(0)
			return c.LiveGaps() == 0 && !g.Window && !g.Edge && c.LacksHistory() == (claimants > 0)
		})
	}
}

func TestDamageThatStopsAnExportIsMendedWithoutTheRoutineCheck(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, 3, 3)
	c := l.Fork().Copy
	c.Damage(0, 5)
	follow(t, c, mirror.Options{ScrubInterval: time.Hour}, l.URL)
	dir := t.TempDir()
	logtest.Eventually(t, "an export succeeds", func() bool {
		snapshot, err := logstore.OpenSnapshot(c.Dir, l.Policy(), slog.New(slog.DiscardHandler))
		logtest.Must(t, err)
		_, err = export.Run(t.Context(), snapshot, export.Options{Dir: dir})
		return err == nil
	})
}
