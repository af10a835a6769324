package audit_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

func TestTheTilesOfAnEarlierWindowAreChecked(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 3, 300)
	for _, path := range []string{"/1/tile/entries/001.p/3", "/1/tile/0/001.p/3", "/1/tile/1/000.p/1"} {
		expect(t, l, run(t, l, audit.Options{}, altering(t, l.Handler, path, flip)), audit.Wrong, "")
	}
}

func TestTheTilesAbovePrunedEntriesAreChecked(t *testing.T) {
	l := logtest.New(t, 3, 16385, 1, 16385, 1, 1, 1, 1) // a tree of over 65,536, mostly padding
	c := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	logtest.Must(t, c.Prune())
	pruning := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tile, ok := api.ParseTile(r.URL.Path); ok && tile.Level == api.EntryLevel && tile.Index < 256 { // the padding too
			w.WriteHeader(http.StatusGone)
		} else {
			c.Handler.ServeHTTP(w, r)
		}
	})
	expect(t, l, run(t, l, audit.Options{}, logtest.Serve(t, pruning)), audit.OK, "")
	expect(t, l, run(t, l, audit.Options{}, altering(t, pruning, "/1/tile/1/000", flip)), audit.Wrong, "/1/tile/1/000")
}

func TestACacheThatGivesAllOneUpdateConvictsNobody(t *testing.T) {
	l := logtest.New(t, 1, 1)
	first := "have=" + l.View().Summary().String()
	l.Append(1, logtest.Everyone)
	cache := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathUpdate {
			r.URL.RawQuery = first
		}
		l.Handler.ServeHTTP(w, r)
	}))
	expect(t, l, run(t, l, audit.Options{}, cache), audit.OK, "")
}

func TestTwoOperatorsThatStopInTurnMakeNobodyStale(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5)
	l.Slice(7, l.Append(3, allBut7).Size-1)
	l.Append(3, allBut7&^policy.Set(0).With(6))
	expect(t, l, run(t, l, audit.Options{}, l.URL), audit.OK, "")
}

func TestNobodyIsBlamedForABatchThatIsOverdue(t *testing.T) {
	for closed := range 2 {
		l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(-3 * time.Hour).Truncate(time.Second), Instant: true}, make([]int, closed)...)
		l.Grow(1, logtest.Everyone)
		c, err := mtc.ParseCertificate(l.Instant(0))
		logtest.Must(t, err)
		results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy(), Sources: []string{l.URL}, Certificate: c, Grace: time.Millisecond})
		if err == nil || !strings.Contains(err.Error(), "not published yet") {
			t.Errorf("got %+v, %v", results, err)
		}
	}
}
