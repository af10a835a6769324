package logsearch

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

type link func(*http.Request) (*http.Response, error)

func (l link) RoundTrip(r *http.Request) (*http.Response, error) { return l(r) }

func TestAWatchOutlastsALinksTroubles(t *testing.T) {
	const entries = 10 * 256
	l := logtest.New(t, entries)
	type trouble func(_ *http.Request, _ *http.Response, count int32)
	failEveryOther := func(status int) trouble {
		return func(_ *http.Request, answer *http.Response, count int32) {
			if count%2 == 1 {
				answer.StatusCode = status
			}
		}
	}
	for name, spoil := range map[string]trouble{
		"far away":    func(r *http.Request, _ *http.Response, _ int32) { pace.For(r.Context(), 20*time.Second) },
		"bad gateway": failEveryOther(http.StatusBadGateway),
		"unavailable": failEveryOther(http.StatusServiceUnavailable),
		"cut off": func(_ *http.Request, answer *http.Response, count int32) {
			if count%2 == 1 {
				answer.Body = io.NopCloser(iotest.ErrReader(io.ErrUnexpectedEOF))
			}
		},
	} {
		var count atomic.Int32
		export := link(func(r *http.Request) (*http.Response, error) {
			w := httptest.NewRecorder()
			if strings.HasSuffix(r.URL.Path, "/bundles") { // An export has only tiles.
				w.WriteHeader(http.StatusNotFound)
				return w.Result(), nil
			}
			l.Handler.ServeHTTP(w, r)
			answer := w.Result()
			if strings.Contains(r.URL.Path, "/tile/") {
				spoil(r, answer, count.Add(1))
			}
			if err := r.Context().Err(); err != nil {
				return nil, err
			}
			return answer, nil
		})
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log, err := OpenWith(l.Policy(), []string{"http://export.test"}, &http.Client{Transport: export})
				logtest.Must(t, err)
				if found, err := sightings(t, log, Watch{Domains: []string{"test"}}); err != nil || len(found) != entries {
					t.Errorf("found %d entries: %v", len(found), err)
				}
			})
		})
	}
}
