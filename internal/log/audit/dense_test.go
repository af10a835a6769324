package audit_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/wrong"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const allBut7 = policy.Set(0b1111110)

// diedInBatch appends a batch of which operator 7 signed only a slice, and returns a copy that lacks that signature.
func diedInBatch(l *logtest.Log) (without *logtest.Log) {
	w := l.Append(300, allBut7)
	without = l.Fork()
	l.Slice(7, w.Head().Start+270)
	return without
}

// mixing serves one path from another handler.
func mixing(t *testing.T, rest http.Handler, path string, other http.Handler) string {
	mux := http.NewServeMux()
	mux.Handle("/", rest)
	mux.Handle(path, other)
	return logtest.Serve(t, mux)
}

func TestAnHonestDenseLogPasses(t *testing.T) {
	logtest.EachDense(t, []int{0, 3, 700, 256, 0, 0, 1}, func(t *testing.T, l *logtest.Log) {
		diedInBatch(l)
		l.Append(2, allBut7)
		r := run(t, l, audit.Options{}, l.URL)
		if expect(t, l, r, audit.OK, ""); r.Windows != l.Count() || r.Entries < 1262 {
			t.Errorf("checked %+v", r)
		}
		expect(t, l, run(t, l, audit.Options{Sample: 9}, l.URL), audit.OK, "")
		pruning := logtest.Open(t, l.Fork().Dir, l.Policy(), logstore.Config{RetainBatches: uint64(l.Policy().WindowLength)})
		logtest.Must(t, pruning.Prune())
		expect(t, l, run(t, l, audit.Options{}, pruning.URL), audit.OK, "")
	})
}

func TestAChangeAtAnyPathOfADenseLogIsFlagged(t *testing.T) {
	logtest.EachDense(t, []int{256, 0, 300}, func(t *testing.T, l *logtest.Log) {
		diedInBatch(l)
		top := l.Latest()
		empty, _ := top.Batch(top.Number - 2)
		for _, path := range []string{
			api.PathView, api.PathUpdate, api.PathCheckpoint, api.PathLandmarks, api.WindowPath(top.Number - 1),
			api.EdgePath(top.Number), api.EdgePath(top.Number - 2), api.OutlinePath(top.Number), api.BundlesPath(top.Number - 1),
			api.Tile{Level: api.EntryLevel, Index: empty.Start/bundle.Width - 1, Width: bundle.Width}.Path(), // null entries
			api.Tile{Level: api.EntryLevel, Index: top.Head().Start/bundle.Width - 1, Width: bundle.Width}.Path(),
			api.Tile{Level: 0, Index: top.Head().Start / bundle.Width, Width: bundle.Width}.Path(),
		} {
			expect(t, l, run(t, l, audit.Options{}, altering(t, l.Handler, path, flip)), audit.Wrong, path)
		}
		expect(t, l, run(t, l, audit.Options{Sample: 1}, mixing(t, l.Handler, api.EdgePath(top.Number), http.NotFoundHandler())), audit.Stale, "edge")
	})
}

func TestEachFaultIsFlaggedInADenseLog(t *testing.T) {
	logtest.EachDense(t, []int{300, 20, 300}, func(t *testing.T, l *logtest.Log) {
		for _, fault := range scenario.MirrorFaults() {
			want := audit.Wrong
			switch fault {
			case scenario.Frozen, scenario.Stalling: // These are of no format.
				continue
			case scenario.WithheldSignatures:
				want = audit.Stale
			}
			expect(t, l, run(t, l, audit.Options{}, logtest.Serve(t, wrong.Mirror(l.Policy(), fault, l.Handler))), want, "")
		}
	})
}

func TestTheLandmarksOfTheOtherDraftAreWrong(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft9, 3, 3)
	url := altering(t, l.Handler, api.PathLandmarks, func([]byte) []byte { return mtc.LandmarkList(1, 0, l.Latest().Batches) })
	expect(t, l, run(t, l, audit.Options{}, url), audit.Wrong, "not the list of window 1")
}

func TestAForkOfADenseLogIsProved(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		fork := l.Fork()
		l.Append(3, logtest.Everyone)
		fork.Append(3, logtest.Everyone)
		expect(t, l, run(t, l, audit.Options{}, fork.URL), audit.Wrong, "two windows")
	})
}

func TestAQuorumThatRewritesWhatItsSubtreesReachBackToIsCaught(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		hidden := l.Fork()
		hidden.Append(5, logtest.Everyone)
		l.Append(5, logtest.Everyone)
		l.AppendOver(hidden, 5)
		expect(t, l, run(t, l, audit.Options{Sample: 1, SkipTiles: true}, l.URL), audit.Wrong, "does not extend")
	})
}

func TestACosignatureMustBeRightAndMustNotBeWithheld(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		without := diedInBatch(l)
		c := l.Latest().Cosignatures()[0]
		for _, part := range [][]byte{c.Signature, c.Root[:], c.Proof[0][:]} {
			forged := altering(t, l.Handler, api.PathView, func(view []byte) []byte { return bytes.Replace(view, part, flip(bytes.Clone(part)), 1) })
			expect(t, l, run(t, l, audit.Options{}, forged), audit.Wrong, "operator 7's")
		}
		expect(t, l, run(t, l, audit.Options{}, without.URL), audit.Stale, "withholds signatures that others have on the log")
		expect(t, l, run(t, l, audit.Options{}, mixing(t, l.Handler, api.PathUpdate, without.Handler)), audit.Stale, "its updates withhold")
		expect(t, l, run(t, l, audit.Options{}, mixing(t, l.Handler, api.PathTip, without.Handler)), audit.Stale, "its tip does not list")

		// One reference of three may be the signer itself, and have shown nobody else.
		references := []string{l.URL, without.Fork().URL, without.Fork().URL}
		expect(t, l, run(t, l, audit.Options{References: references}, without.URL), audit.OK, "")
		// Its signature on the window, however late, is as good.
		without.Sign(without.Latest().Window, logtest.Everyone)
		expect(t, l, run(t, l, audit.Options{}, without.URL), audit.OK, "")
		expect(t, l, run(t, l, audit.Options{References: []string{without.URL}}, l.URL), audit.Stale, "withholds")
	})
}

func TestEitherFormOfACertificateIsFoundInADenseLog(t *testing.T) {
	logtest.EachDense(t, []int{3, 700}, func(t *testing.T, l *logtest.Log) {
		auditOf := func(der []byte, url string) ([]audit.Result, error) {
			c, err := mtc.ParseCertificate(der)
			logtest.Must(t, err)
			return audit.Run(t.Context(), audit.Options{Policy: l.Policy().Founding(), Sources: []string{url}, Certificate: c})
		}
		n := l.Latest().Number
		liar := altering(t, l.Handler, api.BundlesPath(n), flip)
		for _, der := range [][]byte{l.Certificate(n, 0), l.Certificate(n, 699), l.Standalone(n, 300)} {
			for url, want := range map[string]audit.Verdict{l.URL: audit.OK, liar: audit.Wrong} {
				if results, err := auditOf(der, url); err != nil || results[0].Verdict != want {
					t.Errorf("got %+v, %v; want %s", results, err, want)
				}
			}
		}
		if results, err := auditOf(l.Certificate(0, 1), l.URL); err != nil || results[0].Verdict != audit.OK {
			t.Errorf("of the first batch: %+v, %v", results, err)
		}

		other := l.Fork()
		other.Append(3, logtest.Everyone)
		if _, err := auditOf(other.Standalone(n+1, 1), l.URL); err == nil || !strings.Contains(err.Error(), "still open") {
			t.Errorf("before its batch has closed: %v", err)
		}
		l.Append(3, logtest.Everyone)
		for _, der := range [][]byte{other.Certificate(n+1, 1), other.Standalone(n+1, 1)} {
			if _, err := auditOf(der, l.URL); !errors.Is(err, audit.ErrNotInLog) {
				t.Errorf("of another log: %v", err)
			}
		}
	})
}

func TestATrueEdgeIsNoEvidence(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft9, 3, 3)
	r := run(t, l, audit.Options{}, altering(t, l.Handler, api.EdgePath(1), flip))
	flip(r.Evidence.Answers[api.EdgePath(1)])
	data, _ := json.Marshal(r.Evidence)
	e, err := audit.ParseEvidence(data)
	logtest.Must(t, err)
	if shown, err := e.Check(t.Context(), l.Policy()); err == nil {
		t.Errorf("it shows %q", shown)
	}
}

func TestOneFailureOfEachBatchsAnswersFailsNoAudit(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft9, 700, 3)
	var failed sync.Map
	url := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, again := failed.LoadOrStore(r.URL.Path, true); !again && (strings.HasPrefix(r.URL.Path, api.PathBatches) || strings.HasPrefix(r.URL.Path, api.PathTiles)) {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		l.Handler.ServeHTTP(w, r)
	}))
	expect(t, l, run(t, l, audit.Options{}, url), audit.OK, "")
}

func TestADenseLogPassesWhileKeysChangeAndIfItIsNotInstant(t *testing.T) {
	for _, change := range []policytest.Change{policytest.Rotate(7), policytest.Instant(false)} {
		l := logtest.NewDense(t, mtc.Draft5, 3)
		l.Enact(policytest.Amendment(l.Author.Policy, change), allBut7)
		diedInBatch(l) // the last batch before the change
		for range logtest.WindowLength + 1 {
			l.Append(2, allBut7)
			results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy().Founding(), Sources: []string{l.URL}})
			logtest.Must(t, err)
			expect(t, l, results[0], audit.OK, "")
		}
	}
}
