package mirror_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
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

func TestEntriesThatKeepFailingAreMissingUntilNoSourceHasThem(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	var source atomic.Pointer[http.Handler]
	source.Store(new(failing(l)))
	c := emptyCopy(t, l)
	follow(t, c, mirror.Options{}, logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.URL.RawQuery = strings.Replace(r.URL.RawQuery, "wait=50", "wait=1", 1)
		(*source.Load()).ServeHTTP(w, r)
	})))
	exportIt := func() error {
		snapshot, err := logstore.OpenSnapshot(c.Dir, l.Policy(), logtest.Logger(t))
		logtest.Must(t, err)
		_, err = export.Run(t.Context(), snapshot, export.Options{Dir: t.TempDir()})
		return err
	}
	verdict := func() audit.Verdict {
		results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy(), Sources: []string{c.URL}, Grace: time.Millisecond})
		logtest.Must(t, err)
		return results[0].Verdict
	}
	if opened, exported, got := openFirst(t, c), exportIt(), verdict(); !errors.Is(opened, logstore.ErrNotYet) || exported == nil || got != audit.Stale {
		t.Errorf("while a source has them, opening gives: %v; an export: %v; an audit: %s", opened, exported, got)
	}

	source.Store(&prunedCopy(t, l).Handler)
	logtest.Eventually(t, "they count as pruned", func() bool { return errors.Is(openFirst(t, c), logstore.ErrPruned) })
	if exported, got := exportIt(), verdict(); exported != nil || got != audit.OK {
		t.Errorf("once none has, an export gives: %v; an audit: %s", exported, got)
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

func TestKnownBugEntriesThatTwoOperatorsFailToServeLookPruned(t *testing.T) {
	t.Parallel()
	err := openFirst(t, mirrorOfClaimants(t, 2))
	if errors.Is(err, logstore.ErrNotYet) {
		err = nil
	}
	knownbug.Shows(t, err)
}

func TestTwoOperatorsCannotMakePrunedEntriesMissing(t *testing.T) {
	t.Parallel()
	for claimants, want := range map[int]error{2: logstore.ErrPruned, 7: logstore.ErrNotYet} {
		c := mirrorOfClaimants(t, claimants)
		logtest.Eventually(t, fmt.Sprintf("%d claims give %q", claimants, want), func() bool { return errors.Is(openFirst(t, c), want) })
	}
}

func TestAMirrorOfAMirrorAwaitsWhatThatOneAwaits(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	first, second := emptyCopy(t, l), emptyCopy(t, l)
	_, stop := follow(t, first, mirror.Options{}, logtest.Serve(t, failing(l)))
	if err := openFirst(t, first); !errors.Is(err, logstore.ErrNotYet) {
		t.Fatalf("the first mirror gives: %v", err)
	}
	follow(t, second, mirror.Options{}, first.URL)
	if err := openFirst(t, second); !errors.Is(err, logstore.ErrNotYet) {
		t.Fatalf("the second mirror gives: %v", err)
	}

	stop()
	follow(t, first, mirror.Options{}, l.URL)
	awaitWhole(t, second, l)
	if tip := first.Tip(); len(tip.Awaited) > 0 {
		t.Errorf("a whole mirror awaits %v", tip.Awaited)
	}
}

// behindAChain returns what a mirror makes of entries that its source awaits from so many hops away.
func behindAChain(t *testing.T, hops uint8) error {
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	last, c := prunedCopy(t, l), emptyCopy(t, l)
	follow(t, c, mirror.Options{}, logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != api.PathTip {
			last.Handler.ServeHTTP(w, r)
			return
		}
		tip := *last.Tip()
		tip.Awaited = []api.TipAwaited{{Hops: hops}}
		_ = json.NewEncoder(w).Encode(tip)
	})))
	return openFirst(t, c)
}

func TestTheNinthMirrorOfAChainAwaitsToo(t *testing.T) {
	t.Parallel()
	for _, before := range []uint8{8, 63} {
		if err := behindAChain(t, before); !errors.Is(err, logstore.ErrNotYet) {
			t.Errorf("after %d mirrors it gives: %v", before, err)
		}
	}
}

func TestKnownBugThe65thMirrorOfAChainCallsMissingEntriesPruned(t *testing.T) {
	t.Parallel()
	err := behindAChain(t, 64)
	if !errors.Is(err, logstore.ErrPruned) {
		err = nil
	}
	knownbug.Shows(t, err)
}

func TestTwoMirrorsDoNotKeepEachOtherWaiting(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	first, second := emptyCopy(t, l), emptyCopy(t, l)
	_, stop := follow(t, first, mirror.Options{}, logtest.Serve(t, failing(l)))
	if err := openFirst(t, first); !errors.Is(err, logstore.ErrNotYet) {
		t.Fatalf("the first mirror gives: %v", err)
	}
	follow(t, second, mirror.Options{}, first.URL)
	if err := openFirst(t, second); !errors.Is(err, logstore.ErrNotYet) {
		t.Fatalf("the second mirror gives: %v", err)
	}

	stop()
	follow(t, first, mirror.Options{}, second.URL)
	logtest.Eventually(t, "both call them pruned", func() bool {
		return errors.Is(openFirst(t, first), logstore.ErrPruned) && errors.Is(openFirst(t, second), logstore.ErrPruned)
	})
}

func TestARestartedMirrorSaysWhatItAwaitsAtOnce(t *testing.T) {
	t.Parallel()
	l := logtest.NewWithPeriod(t, time.Second, slices.Repeat([]int{3}, logtest.WindowLength+1)...)
	c := emptyCopy(t, l)
	_, stop := follow(t, c, mirror.Options{}, logtest.Serve(t, failing(l)))
	if err := openFirst(t, c); !errors.Is(err, logstore.ErrNotYet) {
		t.Fatalf("the mirror gives: %v", err)
	}
	stop()
	if got := logtest.Open(t, c.Dir, l.Policy(), logstore.Config{}).Tip().Awaited; !slices.Equal(got, []api.TipAwaited{{From: 0, Hops: 1}}) {
		t.Errorf("its tip awaits %v", got)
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
