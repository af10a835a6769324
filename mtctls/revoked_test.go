package mtctls_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/revocation"
)

// everyThird returns a list of so many bytes, near enough.
func everyThird(from, count uint64) *revocation.List {
	var ranges []revocation.Range
	for i := range count {
		ranges = append(ranges, revocation.One(from+3*i))
	}
	return revocation.New(ranges, nil)
}

func TestEachListIsDownloadedOnce(t *testing.T) {
	l := logtest.New(t, 5)
	var calls, bytes atomic.Int64
	var withhold atomic.Bool
	source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if withhold.Load() && strings.HasSuffix(r.URL.Path, "/revocations") {
			http.NotFound(w, r)
			return
		}
		answer := httptest.NewRecorder()
		l.Handler.ServeHTTP(answer, r)
		calls.Add(1)
		bytes.Add(int64(answer.Body.Len()))
		w.WriteHeader(answer.Code)
		_, _ = io.Copy(w, answer.Body)
	}))
	options := mtctls.Options{Sources: []string{source}, StateFile: filepath.Join(t.TempDir(), "view")}
	// Each refresh is by a new process, which has only the file.
	refresh := func() (*mtctls.Updater, error) {
		u, err := mtctls.NewUpdater(l.Policy(), options)
		logtest.Must(t, err)
		calls.Store(0)
		bytes.Store(0)
		return u, u.Refresh(t.Context())
	}
	_, err := refresh()
	logtest.Must(t, err)
	l.Revoke(1, nil)
	_, err = refresh()
	logtest.Must(t, err)
	plain, revoked := bytes.Load(), uint64(0)

	for i, c := range []struct {
		list        *revocation.List
		calls, more int
	}{{everyThird(0, 100), 1, 4}, {everyThird(1, 100_000), 2, 0}, {nil, 1, 0}} {
		n := l.Revoke(1, c.list).Number
		if withhold.Store(c.calls == 2); withhold.Load() {
			if u, err := refresh(); err == nil || u.Verifier().View()[0].Number == n {
				t.Fatalf("a window was taken without its list: %v", err)
			}
			withhold.Store(false)
		}
		u, err := refresh()
		logtest.Must(t, err)
		if got, want := bytes.Load()-plain, c.list.Size()+c.more; got != int64(want) || calls.Load() != int64(c.calls) {
			t.Errorf("list %d costs %d bytes in %d calls, want %d in %d", i, got, calls.Load(), want, c.calls)
		}
		if revoked += c.list.Count(); u.Verifier().View()[0].Revoked().Count() != revoked {
			t.Errorf("after list %d, not %d are revoked", i, revoked)
		}
	}
}

// A slowLink carries the answers of a handler at 64 kB a second, for all calls together.
type slowLink struct {
	handler http.Handler
	rate    *rate.Limiter
	bytes   atomic.Int64
}

func (l *slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	l.handler.ServeHTTP(answer, r)
	resp := answer.Result()
	out, in := io.Pipe()
	resp.Body = out
	go func() {
		for packet := range slices.Chunk(answer.Body.Bytes(), l.rate.Burst()) {
			if err := l.rate.WaitN(r.Context(), len(packet)); err != nil {
				in.CloseWithError(err)
				return
			}
			l.bytes.Add(int64(len(packet)))
			_, _ = in.Write(packet)
		}
		in.Close()
	}()
	return resp, nil
}

func TestALargeListComesOnceOverASlowLink(t *testing.T) {
	l := logtest.New(t, 5)
	list := everyThird(0, 1_300_000)
	l.Revoke(1, list)
	synctest.Test(t, func(t *testing.T) {
		link := &slowLink{handler: logserver.New(l.Store, logserver.Limits{}, logtest.Logger(t)), rate: rate.NewLimiter(64e3, 1500)}
		u, err := mtctls.NewUpdater(l.Policy(), mtctls.Options{
			Sources: []string{"http://a.test", "http://b.test", "http://c.test"}, HTTP: &http.Client{Transport: link},
			Now: func() time.Time { return l.Policy().Close(1) },
		})
		logtest.Must(t, err)
		logtest.Must(t, u.Refresh(t.Context()))
		if got := link.bytes.Load(); got > int64(list.Size())*11/10 {
			t.Errorf("a list of %d bytes took %d", list.Size(), got)
		}
	})
}
