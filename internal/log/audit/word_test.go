package audit_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
)

// No verdict rests on the word of one party.

func TestEntriesThatATipCallsPrunedAreChecked(t *testing.T) {
	l := logtest.New(t, slices.Repeat([]int{300}, logtest.WindowLength+2)...)
	pruning := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	expect(t, l, run(t, l, audit.Options{}, altering(t, pruning.Handler, api.BundlesPath(0), flip)), audit.Wrong, "")
	logtest.Must(t, pruning.Prune())
	expect(t, l, run(t, l, audit.Options{}, pruning.URL), audit.OK, "")
}

func TestSignaturesWithheldFromAnOlderWindow(t *testing.T) {
	l := logtest.New(t, 1)
	older := l.Append(1, 0b111110)
	bare, err := l.Window(older.Number)
	logtest.Must(t, err)
	l.Sign(older, l.Policy().Members())
	l.Append(1, l.Policy().Members())
	url := altering(t, l.Handler, api.WindowPath(older.Number), func([]byte) []byte { return bytes.Clone(bare.Marshal()) })
	expect(t, l, run(t, l, audit.Options{}, url), audit.Stale, "withholds")
}

func TestASignatureShownToTheAuditorAloneBlamesNobody(t *testing.T) {
	l := logtest.New(t, 1)
	w := l.Append(1, 0b1111110)
	odd := l.Fork()
	odd.Sign(w, l.Policy().Members())
	references := []string{odd.URL, l.Fork().URL, l.Fork().URL}
	expect(t, l, run(t, l, audit.Options{References: references}, l.URL), audit.OK, "")
	expect(t, l, run(t, l, audit.Options{References: references[:1]}, l.URL), audit.Stale, "withholds")
}

func TestATrueCheckpointIsNoEvidence(t *testing.T) {
	l := logtest.NewWithPolicy(t, policy.Policy{WindowLength: logtest.WindowLength, Start: time.Now().Truncate(time.Second).Add(-24 * time.Hour)}, 1)
	founding := l.Policy()
	for operator := 1; operator <= 3; operator++ {
		l.Amend(policytest.Rotate(operator))
		for range policy.Delay {
			l.Append(1, logtest.Everyone)
		}
	}
	framed := audit.Evidence{
		Policy: founding.Hash(), Path: api.PathCheckpoint,
		Answers: map[string][]byte{api.PathCheckpoint: l.Latest().Checkpoint(l.Policy())},
	}
	if shown, err := framed.Check(t.Context(), founding); err == nil || !strings.Contains(err.Error(), "cannot be judged") {
		t.Errorf("it shows %q: %v", shown, err)
	}
}

func TestASignatureThatOnlyATipNamesBlamesNobody(t *testing.T) {
	l := logtest.New(t, 1)
	l.Append(1, 0b1111110)
	boaster := altering(t, l.Handler, api.PathTip, func(tip []byte) []byte { return bytes.ReplaceAll(tip, []byte("5,6]"), []byte("5,6,7]")) })
	expect(t, l, run(t, l, audit.Options{References: []string{boaster}}, l.URL), audit.OK, "")
}

func TestAStoreMaySayForbiddenForWhatIsPruned(t *testing.T) {
	l := logtest.New(t, slices.Repeat([]int{300}, logtest.WindowLength+2)...)
	pruning := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	logtest.Must(t, pruning.Prune())
	store := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		if pruning.Handler.ServeHTTP(answer, r); answer.Code == http.StatusGone {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		pruning.Handler.ServeHTTP(w, r)
	}))
	expect(t, l, run(t, l, audit.Options{}, store), audit.OK, "")
}

func TestTilesAreCheckedThoughTheBulkReadSaysPruned(t *testing.T) {
	l := logtest.New(t, slices.Repeat([]int{300}, logtest.WindowLength+2)...)
	pruning := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: logtest.WindowLength})
	mux := http.NewServeMux()
	mux.Handle("/", pruning.Handler)
	mux.HandleFunc(api.BundlesPath(0), func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
	expect(t, l, run(t, l, audit.Options{}, logtest.Serve(t, mux)), audit.OK, "")
	tile := api.Tile{Level: api.EntryLevel, Index: 1, Width: 256}.Path()
	expect(t, l, run(t, l, audit.Options{}, altering(t, mux, tile, flip)), audit.Wrong, tile)

	first := api.Tile{Level: api.EntryLevel, Index: 2, Width: 256}.Path() // Those before are padding.
	mux.HandleFunc(first, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
	later := api.Tile{Level: api.EntryLevel, Index: 3, Width: 256}.Path()
	expect(t, l, run(t, l, audit.Options{}, altering(t, mux, later, flip)), audit.Wrong, later)
}
