package audit_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/wrong"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
)

func run(t *testing.T, l *logtest.Log, o audit.Options, url string) audit.Result {
	t.Helper()
	o.Policy, o.Sources, o.Grace = l.Policy(), []string{url}, time.Millisecond
	results, err := audit.Run(t.Context(), o)
	logtest.Must(t, err)
	return results[0]
}

// expect checks the verdict and, through JSON, that any evidence holds by itself.
func expect(t *testing.T, l *logtest.Log, r audit.Result, want audit.Verdict, reason string) {
	t.Helper()
	if r.Verdict != want || !strings.Contains(r.Reason, reason) || (r.Evidence != nil) != (want == audit.Wrong) {
		t.Fatalf("%s: %s; want %s: %s", r.Verdict, r.Reason, want, reason)
	}
	if want != audit.Wrong {
		return
	}
	data, _ := json.Marshal(r.Evidence)
	e, err := audit.ParseEvidence(data)
	logtest.Must(t, err)
	if shown, err := e.Check(t.Context(), l.Policy()); err != nil || shown != r.Reason {
		t.Errorf("the evidence for %q shows %q: %v", r.Reason, shown, err)
	}
}

// altering changes the answers at one path.
func altering(t *testing.T, honest http.Handler, path string, alter func([]byte) []byte) string {
	return logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding")
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		body := answer.Body.Bytes()
		if r.URL.Path == path {
			body = alter(body)
		}
		w.WriteHeader(answer.Code)
		_, _ = w.Write(body)
	}))
}

func flip(b []byte) []byte { b[len(b)-1] ^= 1; return b }

func TestAnHonestSourcePasses(t *testing.T) {
	l := logtest.New(t, 3, 0, 700, 256, 0, 1, 0)
	r := run(t, l, audit.Options{}, l.URL)
	if expect(t, l, r, audit.OK, ""); r.Windows != 7 || r.Entries != 960 || r.Tiles != 2*10+1+10 { // The last ten are of earlier windows.
		t.Errorf("checked %+v", r)
	}
	expect(t, l, run(t, l, audit.Options{Sample: 3}, l.URL), audit.OK, "")
	empty := logtest.New(t)
	expect(t, empty, run(t, empty, audit.Options{}, empty.URL), audit.OK, "")
}

func TestEachFaultIsFlagged(t *testing.T) {
	for _, fault := range scenario.MirrorFaults() {
		t.Run(string(fault), func(t *testing.T) {
			t.Parallel()
			l := logtest.New(t, 300, 20, 300)
			url := logtest.Serve(t, wrong.Mirror(l.Policy(), fault, l.Handler))
			want, options := audit.Wrong, audit.Options{}
			switch fault {
			case scenario.Frozen:
				expect(t, l, run(t, l, options, url), audit.OK, "")
				l.Append(1, l.Policy().Members())
				fallthrough
			case scenario.WithheldSignatures:
				want = audit.Stale
			case scenario.Stalling:
				want, options.Timeout = audit.Unreachable, 300*time.Millisecond
			}
			expect(t, l, run(t, l, options, url), want, "")
		})
	}
}

func TestAChangeAtAnyPathIsFlagged(t *testing.T) {
	l := logtest.New(t, 3, 16385, 1, 16385, 1, 1) // a tree of over 65,536, mostly padding
	for _, path := range []string{
		api.PathView, api.PathTip, api.PathCheckpoint, api.WindowPath(0), api.OutlinePath(0), api.BundlesPath(5),
		"/1/tile/2/000.p/1", "/1/tile/1/000", "/1/tile/1/001.p/66", "/1/tile/0/322.p/1", "/1/tile/0/256",
		"/1/tile/entries/000", "/1/tile/entries/001", "/1/tile/entries/322.p/1",
	} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			expect(t, l, run(t, l, audit.Options{}, altering(t, l.Handler, path, flip)), audit.Wrong, "")
		})
	}
	extended := altering(t, l.Handler, api.BundlesPath(5), func(b []byte) []byte { return append(b, 0) })
	expect(t, l, run(t, l, audit.Options{Sample: 1}, extended), audit.Wrong, "goes on after")
}

func TestMissingHistoryIsStaleAndNoAnswerUnreachable(t *testing.T) {
	l := logtest.New(t, 300, 300)
	c := l.Fork()
	c.Damage(0, 20)
	logtest.Must(t, c.Scrub(0, func(int) error { return nil }))
	expect(t, l, run(t, l, audit.Options{}, c.URL), audit.Stale, "not held")
	down := logtest.Serve(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	expect(t, l, run(t, l, audit.Options{}, down), audit.Unreachable, "")
}

func TestALoneSourceIsHeldToTheSchedule(t *testing.T) {
	l := logtest.New(t, 1, 1)
	empty := logtest.Serve(t, http.NotFoundHandler())
	expect(t, l, run(t, l, audit.Options{References: []string{empty}}, empty), audit.Stale, "batch 0, which closed 1h")
}

func TestAForkIsFoundAcrossSources(t *testing.T) {
	l := logtest.New(t, 5)
	fork := l.Fork()
	l.Append(5, 0b00111110)
	fork.Append(5, 0b11111000)
	expect(t, l, run(t, l, audit.Options{}, fork.URL), audit.Wrong, "3, 4, 5")

	results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy(), Sources: []string{l.URL}, References: []string{l.URL, fork.URL}})
	if err != nil || len(results) != 2 || results[0].Verdict != audit.OK || results[1].Verdict != audit.Wrong {
		t.Errorf("with a forked reference: %+v, %v", results, err)
	}
}

// The view stands for one whose revocation lists take longer than the timeout on the auditor's link.
func TestAReferenceWhoseViewIsTooLargeStillCounts(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 5)
	fork := l.Fork()
	l.Append(5, 0b00111110)
	fork.Append(5, 0b11111000)
	slow := []string{logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathView {
			<-r.Context().Done()
		} else {
			l.Handler.ServeHTTP(w, r)
		}
	}))}
	sources, err := logclient.NewSources(slow, l.Policy(), nil)
	logtest.Must(t, err)
	if count, err := sources.Published(t.Context(), 4*time.Second, 2); count != 2 {
		t.Errorf("%d windows are published: %v", count, err)
	}
	expect(t, l, run(t, l, audit.Options{References: slow, Timeout: 4 * time.Second}, fork.URL), audit.Wrong, "3, 4, 5")
}

// once answers the first request for path with first, and all else with rest.
func once(t *testing.T, path string, first, rest http.Handler) string {
	var asked atomic.Bool
	return logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path && !asked.Swap(true) {
			first.ServeHTTP(w, r)
		} else {
			rest.ServeHTTP(w, r)
		}
	}))
}

func TestAWrongViewCountsThoughShownOnlyOnce(t *testing.T) {
	l := logtest.New(t, 5)
	fork := l.Fork()
	l.Append(5, 0b00111110)
	fork.Append(5, 0b11111000)
	expect(t, l, run(t, l, audit.Options{}, once(t, api.PathView, fork.Handler, l.Handler)), audit.Wrong, "3, 4, 5")
	few := wrong.Mirror(l.Policy(), scenario.FewSignatures, l.Handler)
	expect(t, l, run(t, l, audit.Options{}, once(t, api.PathView, few, l.Handler)), audit.Wrong, api.PathView)
}

func TestACheckpointOfAnotherTreeIsFlagged(t *testing.T) {
	l := logtest.New(t, 5)
	fork := l.Fork()
	l.Append(5, l.Policy().Members())
	fork.Append(5, l.Policy().Members())
	mux := http.NewServeMux()
	mux.Handle("/", l.Handler)
	mux.Handle(api.PathCheckpoint, fork.Handler)
	expect(t, l, run(t, l, audit.Options{}, logtest.Serve(t, mux)), audit.Wrong, "another root")
}

func TestFrozenMirrorsDoNotVouchForEachOther(t *testing.T) {
	l := logtest.New(t, 1, 1, 1)
	frozen := logtest.NewCopy(t, l.Policy(), logstore.Config{})
	author := &history.Author{Policy: l.Policy(), Keys: l.Author.Keys, Format: l.Author.Format}
	bundles := author.Next(1)
	logtest.Must(t, author.Publish(frozen.Store, author.Window, bundles, l.Policy().Members()))
	results, err := audit.Run(t.Context(), audit.Options{
		Policy: l.Policy(), Grace: time.Millisecond, References: []string{logtest.Serve(t, http.NotFoundHandler())},
		Sources: []string{frozen.URL, logtest.Serve(t, frozen.Handler)},
	})
	logtest.Must(t, err)
	for _, r := range results {
		expect(t, l, r, audit.Stale, "batch 1, which closed 1h")
	}
}

// Signers who put one batch under the head and another under the root could
// hide a certificate from those who read only tiles.
func TestARootThatLacksTheHeadIsFlagged(t *testing.T) {
	l := logtest.New(t)
	shown := l.Fork()
	shown.Append(300, l.Policy().Members())
	bundles := l.Author.Next(300)
	l.Author.Window.Root = shown.Latest().Root
	logtest.Must(t, l.Author.Publish(l.Store, l.Author.Window, bundles, l.Policy().Members()))
	mux := http.NewServeMux()
	mux.Handle("/", l.Handler)
	mux.Handle(api.PathTiles+"/", shown.Handler)
	expect(t, l, run(t, l, audit.Options{}, logtest.Serve(t, mux)), audit.Wrong, "does not contain the signed head")
}

func certificate(t *testing.T, l *logtest.Log, batch uint64, i int) *mtc.Certificate {
	head, _ := l.Latest().Batch(batch)
	index := head.Start + uint64(i)
	entry, _, proof, err := l.Prove(batch, index)
	logtest.Must(t, err)
	der, err := mtc.NewCertificate(entry, l.Author.Site(batch, i).Key, index, head, proof)
	logtest.Must(t, err)
	c, err := mtc.ParseCertificate(der)
	logtest.Must(t, err)
	return c
}

func TestACertificateIsLookedForAtEachSource(t *testing.T) {
	l := logtest.New(t, 5)
	behind, fork := l.Fork(), l.Fork()
	l.Append(600, l.Policy().Members())
	o := audit.Options{Certificate: certificate(t, l, 1, 7)}
	r := run(t, l, o, l.URL)
	if expect(t, l, r, audit.OK, ""); r.Entries != bundle.Width {
		t.Errorf("read %d entries, want one bundle", r.Entries)
	}
	expect(t, l, run(t, l, o, behind.URL), audit.Stale, "")
	expect(t, l, run(t, l, o, logtest.Serve(t, wrong.Mirror(l.Policy(), scenario.ChangedByte, l.Handler))), audit.Wrong, "")

	fork.Append(600, l.Policy().Members())
	_, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy(), Sources: []string{l.URL}, Certificate: certificate(t, fork, 1, 7)})
	if !errors.Is(err, audit.ErrNotInLog) {
		t.Errorf("for a certificate of another log: %v", err)
	}
}

func TestEvidenceOfRightAnswersDoesNotHold(t *testing.T) {
	l := logtest.New(t, 300)
	for _, path := range []string{api.PathView, api.OutlinePath(0), api.BundlesPath(0), "/1/tile/0/000", "/1/tile/0/002"} {
		e := run(t, l, audit.Options{}, altering(t, l.Handler, path, flip)).Evidence
		flip(e.Answers[e.Path])
		if shown, err := e.Check(t.Context(), l.Policy()); err == nil {
			t.Errorf("the right answer at %s shows: %s", path, shown)
		}
	}
	w := l.Latest().Marshal()
	for _, windows := range [][][]byte{{w, w}, {w, flip(bytes.Clone(w))}} {
		if shown, err := (&audit.Evidence{Policy: l.Policy().Hash(), Windows: windows}).Check(t.Context(), l.Policy()); err == nil {
			t.Errorf("a made-up fork shows: %s", shown)
		}
	}
}

func FuzzEvidence(f *testing.F) {
	l := logtest.New(f, 300)
	for _, path := range []string{"/1/tile/0/001.p/44", "/1/tile/63/x999/999", "/v1/batches/0/bundles?from=9&count=1"} {
		f.Add(path, []byte{1})
	}
	f.Fuzz(func(t *testing.T, path string, answer []byte) {
		if _, err := audit.ParseEvidence(answer); err == nil && !json.Valid(answer) {
			t.Errorf("parsed %q", answer)
		}
		outline, _ := l.Outline(0)
		e := audit.Evidence{
			Policy: l.Policy().Hash(), Path: path, Windows: [][]byte{l.Latest().Marshal()},
			Answers: map[string][]byte{api.OutlinePath(0): outline.Marshal(), path: answer},
		}
		if shown, err := e.Check(t.Context(), l.Policy()); (err == nil) == (shown == "") {
			t.Errorf("shows %q, with error %v", shown, err)
		}
	})
}

func TestWitnessesMayAlsoSignTheCheckpoint(t *testing.T) {
	l := logtest.New(t, 5)
	line := "— witness.example " + strings.Repeat("A", 3240) + "\n" // as long as ML-DSA's
	mux := http.NewServeMux()
	mux.Handle("/", l.Handler)
	mux.HandleFunc(api.PathCheckpoint, func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(append(l.Latest().Checkpoint(l.Policy()), strings.Repeat(line, 20)...))
	})
	expect(t, l, run(t, l, audit.Options{}, logtest.Serve(t, mux)), audit.OK, "")
}

func TestAnAuditWaitsForRetryAfter(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 5)
	url := once(t, "/v1/batches/0/bundles", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", "3")
		w.WriteHeader(http.StatusTooManyRequests)
	}), l.Handler)
	began := time.Now()
	if r := run(t, l, audit.Options{}, url); r.Verdict != audit.OK || time.Since(began) < 3*time.Second {
		t.Errorf("after %v: %+v", time.Since(began), r)
	}
}
