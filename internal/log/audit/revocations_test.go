package audit_test

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

func TestAChangedOrWithheldListIsFlagged(t *testing.T) {
	l := logtest.New(t)
	for n := range byte(logtest.WindowLength + 1) {
		l.Revoke(0, revocation.New(nil, []mtc.Hash{{n}}))
	}
	expect(t, l, run(t, l, audit.Options{}, l.URL), audit.OK, "")
	expect(t, l, run(t, l, audit.Options{}, altering(t, l.Handler, api.PathView, flip)), audit.Wrong, "revocation list")
	// Even a sample has every live list.
	for n, options := range map[uint64]audit.Options{0: {}, 2: {Sample: 1}} {
		path := api.RevocationsPath(n)
		expect(t, l, run(t, l, options, altering(t, l.Handler, path, flip)), audit.Wrong, path)
		mux := http.NewServeMux()
		mux.Handle("/", l.Handler)
		mux.Handle(path, http.NotFoundHandler())
		expect(t, l, run(t, l, options, logtest.Serve(t, mux)), audit.Stale, path)
	}
}

// paced sends answers in parts of that size, twenty a second. If path is set, it paces only that one.
func paced(t *testing.T, honest http.Handler, path string, part int, after func(path string)) string {
	return logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path != "" && r.URL.Path != path {
			honest.ServeHTTP(w, r)
			return
		}
		r.Header.Del("Accept-Encoding")
		answer := httptest.NewRecorder()
		honest.ServeHTTP(answer, r)
		after(r.URL.Path)
		w.WriteHeader(answer.Code)
		for some := range slices.Chunk(answer.Body.Bytes(), part) {
			if _, err := w.Write(some); err != nil || http.NewResponseController(w).Flush() != nil {
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	}))
}

func TestListsThatOutlastTheTimeoutAreWaitedFor(t *testing.T) {
	t.Parallel()
	l, keys := logtest.New(t), make([]mtc.Hash, 8000)
	for i := range keys {
		keys[i] = sha256.Sum256(fmt.Append(nil, i))
	}
	l.Revoke(0, revocation.New(nil, keys))
	options := audit.Options{Timeout: time.Second}
	batchInEachView := func(path string) {
		if path == api.PathView {
			l.Append(1, l.Policy().Members())
		}
	}
	options.References = []string{l.URL}
	expect(t, l, run(t, l, options, paced(t, l.Handler, "", 10_000, batchInEachView)), audit.OK, "")
}

func TestAViewThatOnlyDripsIsUnreachable(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 1)
	source := paced(t, l.Handler, api.PathView, 100, func(string) {})
	expect(t, l, run(t, l, audit.Options{Timeout: 300 * time.Millisecond}, source), audit.Unreachable, api.PathView)
}

// Over HTTP/2, a call that is given up fails as if it had been canceled.
func TestAViewThatNeverComesIsUnreachable(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 1)
	source := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathView {
			<-r.Context().Done()
		} else {
			l.Handler.ServeHTTP(w, r)
		}
	}))
	source.EnableHTTP2 = true
	source.StartTLS()
	defer source.Close()
	expect(t, l, run(t, l, audit.Options{Timeout: 300 * time.Millisecond, HTTP: source.Client()}, source.URL), audit.Unreachable, "deadline")
}
