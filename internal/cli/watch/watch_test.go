package watch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/history"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

// A world is a log in which entry i of every batch has key i, for the names at i in sites.
type world struct {
	*testing.T
	log *logtest.Log
	Options
}

var sites = [][]string{{"a.test"}, {"www.b.test"}, {"a.test", "b.test"}, {"a.test", "elsewhere.test"}}

func newWorld(t *testing.T) *world {
	l := logtest.NewWithPolicy(t, policy.Policy{Start: time.Now().Add(time.Hour).Truncate(time.Second), Period: time.Second, WindowLength: logtest.WindowLength, Instant: true})
	l.Author.Sites = func(_ uint64, i int) (history.Site, bool) {
		return history.Site{Key: sealtest.Key(i), Names: sites[i], Validators: l.Policy().Members()}, true
	}
	return &world{t, l, Options{
		Policy: l.Policy(), Sources: []string{l.URL}, Inputs: Inputs{Domains: []string{"a.test"}}, State: t.TempDir(),
		Notes: t.Output(), Progress: t.Logf,
	}}
}

func hashOf(key int) string { return fmt.Sprintf("%x", sha256.Sum256(sealtest.Key(key))) }

func (w *world) file(text string) string {
	path := filepath.Join(w.TempDir(), "file")
	logtest.Must(w, os.WriteFile(path, []byte(text), 0o700))
	return path
}

func (w *world) run(ctx context.Context) (string, error) {
	var out bytes.Buffer
	o := w.Options
	o.Out = &out
	err := Run(ctx, o)
	return out.String(), err
}

// want runs the watch, and wants a line that has each text.
func (w *world) want(texts ...string) {
	w.Helper()
	out, err := w.run(w.Context())
	lines := strings.FieldsFunc(out, func(r rune) bool { return r == '\n' })
	if err != nil && !errors.Is(err, ErrSurprise) || len(lines) != len(texts) {
		w.Fatalf("want %q, got %v:\n%s", texts, err, out)
	}
	for i, line := range lines {
		if !strings.Contains(line, texts[i]) {
			w.Errorf("want %q in: %s", texts[i], line)
		}
	}
}

func (w *world) wantError(text string) {
	w.Helper()
	if _, err := w.run(w.Context()); err == nil || !strings.Contains(err.Error(), text) {
		w.Errorf("got %v, want %q", err, text)
	}
}

// follow runs the watch until the test ends.
func (w *world) follow() {
	var running sync.WaitGroup
	following := *w
	following.Follow = true
	running.Go(func() { _, _ = following.run(w.Context()) })
	w.Cleanup(running.Wait)
}

// A receiver is a webhook. It refuses the entries below an index.
type receiver struct {
	refuseBelow atomic.Uint64
	told        sync.Map
}

func (w *world) receive() *receiver {
	r := new(receiver)
	w.Hook.URL = logtest.Serve(w, http.HandlerFunc(func(answer http.ResponseWriter, call *http.Request) {
		var m message
		if err := json.NewDecoder(call.Body).Decode(&m); err != nil || m.Index < r.refuseBelow.Load() {
			answer.WriteHeader(http.StatusBadGateway)
		} else {
			r.told.Store(m.Index, m)
		}
	})) + "/secret"
	return r
}

func (r *receiver) has(index uint64) bool { _, ok := r.told.Load(index); return ok }

func TestAWatchGoesOnFromItsPlace(t *testing.T) {
	w := newWorld(t)
	w.log.Append(2, logtest.Everyone)
	w.want("batch 0")
	w.want()
	w.log.Grow(1, logtest.Everyone)
	w.want("batch 1")
	w.log.Append(3, logtest.Everyone)
	w.want(`"a.test b.test"`)

	w.log.Revoke(0, revocation.New([]revocation.Range{revocation.One(w.log.Latest().Head().Start)}, nil))
	w.want("revoked in batch 2")
	w.want()

	w.Domains = append(w.Domains, "b.test")
	w.want("www.b.test", "www.b.test")
	w.want()

	for range logtest.WindowLength {
		w.log.Append(0, logtest.Everyone)
	}
	w.want()
	if left, _ := os.ReadDir(filepath.Join(w.State, seenDir)); len(left) > 0 {
		t.Errorf("expired batches keep %v", left)
	}
}

func TestAKeyCountsOnlyForItsDomain(t *testing.T) {
	w := newWorld(t)
	w.log.Append(4, logtest.Everyone)
	w.State, w.Domains = "", nil
	w.KeysFile = w.file(fmt.Sprintf("\ufeffA.test. %s, %s %s %s # ours\r\nb.test\r\n", w.file(string(sealtest.Key(0))), hashOf(1), hashOf(2), hashOf(3)))
	w.want("known key", "UNKNOWN KEY", "UNKNOWN KEY", "known key")
	w.wantError("2 entries have a key that you did not list")
	w.KeysFile = w.file(fmt.Sprintf("a.test %s\nb.test %s %s\n", hashOf(2), hashOf(1), hashOf(2)))
	w.want("UNKNOWN KEY", "known key", "known key", "UNKNOWN KEY")
}

func TestASurpriseOutlastsAHookThatIsDown(t *testing.T) {
	w := newWorld(t)
	r, first := w.receive(), w.log.Append(4, logtest.Everyone).Head().Start
	w.Keys = []string{hashOf(3)}
	r.refuseBelow.Store(first + 1)
	if w.wantError("has not been told of 1 entries: HTTP status 502"); !r.has(first + 2) {
		t.Error("a surprise that is refused holds up the next")
	}
	r.refuseBelow.Store(0)
	if w.want(); !r.has(first) || r.has(first+3) {
		t.Errorf("told of the surprise: %v; of the known key: %v", r.has(first), r.has(first+3))
	}
	r.told.Clear()
	if w.want(); r.has(first) {
		t.Error("it is told again")
	}
}

// A copy of the directory is what a kill would leave.
func TestAKillLosesNoSurprise(t *testing.T) {
	w := newWorld(t)
	var ports process.Ports
	defer ports.Close()
	var err error
	w.Admin, err = ports.Reserve()
	logtest.Must(t, err)
	w.receive().refuseBelow.Store(1 << 40)
	w.follow()
	index := w.log.Grow(1, logtest.Everyone).Size - 1
	logtest.Eventually(t, "the metrics and the saved place have the entry", func() bool {
		answer, err := http.Get("http://" + w.Admin + "/metrics")
		if err != nil {
			return false
		}
		defer answer.Body.Close()
		metrics, _ := io.ReadAll(answer.Body)
		place, _ := os.ReadFile(filepath.Join(w.State, placeFile))
		return bytes.Contains(metrics, []byte("lantern_watch_surprises_total 1\n")) && bytes.Contains(metrics, []byte("lantern_watch_untold 1\n")) &&
			!bytes.Contains(metrics, []byte("searched_timestamp_seconds 0\n")) && bytes.Contains(place, fmt.Append(nil, `"open_end":`, index+1))
	})
	w.wantError("in use by another process")
	left := t.TempDir()
	logtest.Must(t, os.CopyFS(left, os.DirFS(w.State)))
	w.State, w.Admin = left, ""
	r := w.receive()
	if w.want(); !r.has(index) {
		t.Error("the hook is never told")
	}
}

func TestAWatchThatFollowsReadsItsKeysAgain(t *testing.T) {
	w := newWorld(t)
	r := w.receive()
	w.KeysFile = w.file("a.test")
	w.follow()
	first := w.log.Grow(1, logtest.Everyone).Size - 1
	logtest.Eventually(t, "the hook is told of the first", func() bool { return r.has(first) })
	logtest.Must(t, os.WriteFile(w.KeysFile, []byte("a.test "+hashOf(2)), 0o600))
	w.log.Grow(4, logtest.Everyone)
	if logtest.Eventually(t, "the hook is told of the last", func() bool { return r.has(first + 3) }); r.has(first + 2) {
		t.Error("a key that was added is a surprise")
	}
}

func TestAProgramIsTold(t *testing.T) {
	w := newWorld(t)
	w.log.Append(1, logtest.Everyone)
	w.Hook.Program = w.file("#!/bin/sh\nexit 3\n")
	w.wantError("exit status 3")
	w.Hook.Program = w.file("#!/bin/sh\ncat > \"$0.told\"\n")
	w.want()
	var m message
	told, err := os.ReadFile(w.Hook.Program + ".told")
	if err := errors.Join(err, json.Unmarshal(told, &m)); err != nil || m.KeyHash.String() != hashOf(0) || !strings.Contains(m.Text, "a.test") {
		t.Errorf("it read %q: %v", told, err)
	}
}

func TestBadInputIsRefusedWithItsCause(t *testing.T) {
	for want, spoil := range map[string]func(*world){
		"want an http or https URL":   func(w *world) { w.Hook.URL = "example.test/hook" },
		"with no arguments":           func(w *world) { w.Hook.Program = "mail -s surprise" },
		"line 2: \"abc\" is neither":  func(w *world) { w.KeysFile = w.file("a.test\nb.test abc") },
		"it has no domain":            func(w *world) { w.KeysFile = w.file("# none") },
		"--state takes a directory":   func(w *world) { w.State = w.file("") },
		"has a place in the log of 1": func(w *world) { _ = os.WriteFile(filepath.Join(w.State, placeFile), []byte(`{"log":"1.2"}`), 0o600) },
		"place.json is damaged":       func(w *world) { _ = os.Truncate(filepath.Join(w.State, placeFile), 9) },
		"seen/0 is damaged":           func(w *world) { _ = os.Truncate(filepath.Join(w.State, seenFile(0)), 9) },
	} {
		w := newWorld(t)
		w.log.Append(1, logtest.Everyone)
		w.want("batch 0")
		spoil(w)
		w.wantError(want)
	}
}

func TestAKnownKeyIsASurpriseForADomainThatIsAdded(t *testing.T) {
	w := newWorld(t)
	r, first := w.receive(), w.log.Append(3, logtest.Everyone).Head().Start
	ours := fmt.Sprintf("a.test %s %s\n", hashOf(0), hashOf(2))
	w.Domains, w.KeysFile = nil, w.file(ours)
	w.want("known key", "known key")
	w.KeysFile = w.file(ours + "b.test " + hashOf(1))
	if w.want("www.b.test", "UNKNOWN KEY"); !r.has(first + 2) {
		t.Error("the hook is not told")
	}
	w.want()
}

func TestAddingADomainDropsNoBatchThatWasStillToBeSearched(t *testing.T) {
	s, err := openState(t.TempDir(), logtest.New(t, make([]int, 4+logtest.WindowLength)...).Policy())
	logtest.Must(t, err)
	s.Place = logsearch.Place{From: new(uint64(2)), Skipped: []uint64{0}}
	place, _, err := s.resume([]string{"a.test"}, nil, io.Discard)
	if logtest.Must(t, errors.Join(err, s.close())); place.From == nil || *place.From != 2 || len(place.Skipped) != 1 {
		t.Errorf("it goes on from %+v", place)
	}
}

func TestEntriesThatReplaceSearchedOnesAreAFork(t *testing.T) {
	for _, replace := range []func(*logtest.Log){
		func(l *logtest.Log) { l.Append(1, logtest.Everyone) },
		func(l *logtest.Log) { l.Append(2, logtest.Everyone) },
		func(l *logtest.Log) { l.Grow(3, logtest.Everyone) },
	} {
		w := newWorld(t)
		fork := w.log.Fork()
		w.log.Author.Sites = nil
		w.log.Grow(2, logtest.Everyone)
		w.want()
		replace(fork)
		w.Sources = []string{fork.URL}
		w.wantError("has forked")
		if out, err := w.run(t.Context()); !strings.Contains(out, `"a.test"`) {
			t.Errorf("the next run lists %q: %v", out, err)
		}
	}
}

func TestAFirstBatchThatDoesNotExistIsNotKept(t *testing.T) {
	w := newWorld(t)
	w.log.Append(1, logtest.Everyone)
	w.From = new(uint64(2049))
	w.wantError("does not exist yet")
	w.From = nil
	w.want("batch 0")
}

// An alarm is a writer that calls a function at each write with some text.
type alarm struct {
	text string
	ring func()
}

func (a alarm) Write(b []byte) (int, error) {
	if bytes.Contains(b, []byte(a.text)) {
		a.ring()
	}
	return len(b), nil
}

func TestAWatchThatFollowsFromBeyondTheLogWarns(t *testing.T) {
	w := newWorld(t)
	w.log.Append(1, logtest.Everyone)
	var warned atomic.Bool
	w.From, w.Notes = new(uint64(2049)), alarm{"does not exist yet", func() { warned.Store(true) }}
	w.follow()
	logtest.Eventually(t, "it warns", warned.Load)
}

func TestAStateThatCannotBeSavedKeepsNoSurpriseFromTheHook(t *testing.T) {
	w := newWorld(t)
	r := w.receive()
	first := w.log.Append(2, logtest.Everyone).Head().Start
	second := w.log.Append(2, logtest.Everyone).Head().Start
	obstacle := filepath.Join(w.State, domainsFile, "in the way")
	logtest.Must(t, os.MkdirAll(obstacle, 0o700))
	if w.wantError(domainsFile); !r.has(first) || !r.has(second) {
		t.Error("the hook is not told")
	}
	logtest.Must(t, os.RemoveAll(filepath.Dir(obstacle)))
	w.want("batch 0", "batch 1")
	w.want()
}

func TestADamagedFileOfASiteStopsNoWatch(t *testing.T) {
	w := newWorld(t)
	w.log.Append(1, logtest.Everyone)
	site := t.TempDir()
	for _, name := range []string{"renewal.toml", "pending.json"} {
		logtest.Must(t, os.WriteFile(filepath.Join(site, name), nil, 0o600))
	}
	var warned atomic.Bool
	w.Sites, w.Notes = []string{site}, alarm{"pending.json", func() { warned.Store(true) }}
	if w.want("UNKNOWN KEY"); !warned.Load() {
		t.Error("it does not name the file")
	}
	w.Sites = []string{filepath.Join(site, "mistyped")}
	w.wantError("mistyped")
}

func TestAFirstBatchThatDoesNotExistPassesNoNewDomainOffAsSearched(t *testing.T) {
	w := newWorld(t)
	w.log.Append(2, logtest.Everyone)
	w.want("batch 0")
	w.From, w.Domains = new(uint64(2049)), append(w.Domains, "b.test")
	w.want("www.b.test")
}

func TestKeyFilesAndTheNamesFileAreReadAgain(t *testing.T) {
	w := newWorld(t)
	asPEM := func(key int) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: ordertest.NewKey(fmt.Sprint(key)).SPKI})
	}
	w.Keys, w.NamesFile = []string{w.file(string(asPEM(0)))}, w.file("a.test")
	_, keys, err := w.read(w.Policy)
	logtest.Must(t, err)
	expect := func(path string, text []byte, key int, warning string) {
		t.Helper()
		logtest.Must(t, os.WriteFile(path, text, 0o600))
		got, err := keys()
		if len(got) != 1 || !bytes.Equal(got[0].Whole, ordertest.NewKey(fmt.Sprint(key)).SPKI) || !strings.Contains(fmt.Sprint(err), warning) {
			t.Errorf("want only key %d and %q, got %d keys and %v", key, warning, len(got), err)
		}
	}
	expect(w.Keys[0], asPEM(1), 1, "<nil>")
	expect(w.Keys[0], []byte("half written"), 1, w.Keys[0])
	expect(w.Keys[0], asPEM(2), 2, "<nil>")
	expect(w.NamesFile, []byte("a.test b.test"), 2, "now has b.test: restart")
}
