package mirror_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/log/mirror"
)

// throttled returns a source of l that serves its tip, and refuses all else while limiting is set.
func throttled(t *testing.T, l *logtest.Log, status int, retryAfter string) (url string, limiting *atomic.Bool, refused *atomic.Int64) {
	limiting, refused = new(atomic.Bool), new(atomic.Int64)
	limiting.Store(true)
	return logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/tip") || !limiting.Load() {
			l.Handler.ServeHTTP(w, r)
			return
		}
		if strings.Contains(r.URL.Path, "window") {
			refused.Add(1)
		}
		w.Header().Set("Retry-After", retryAfter)
		w.WriteHeader(status)
	})), limiting, refused
}

func TestASourceIsLeftAloneForItsRetryAfter(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 3, 3)
	for _, status := range []int{http.StatusTooManyRequests, http.StatusServiceUnavailable} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			t.Parallel()
			url, limiting, _ := throttled(t, l, status, "4")
			c, began := emptyCopy(t, l), time.Now()
			f, _ := follow(t, c, mirror.Options{}, url)
			logtest.Eventually(t, "the source has failed", func() bool { return f.Sources()[0].Failures > 0 })
			limiting.Store(false)
			logtest.Eventually(t, "the copy has a window", func() bool { return c.Latest() != nil })
			if took := time.Since(began); took < 4*time.Second {
				t.Errorf("it came back after %v", took)
			}
			awaitWhole(t, c, l)
		})
	}
}

func TestAGoodTipDoesNotEndTheBackOff(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 3, 3)
	url, limiting, refused := throttled(t, l, http.StatusBadGateway, "")
	c := emptyCopy(t, l)
	f, _ := follow(t, c, mirror.Options{}, url)
	logtest.Eventually(t, "six windows are refused", func() bool { return refused.Load() >= 6 })
	sixth := time.Now()
	logtest.Eventually(t, "another is refused", func() bool { return refused.Load() > 6 })
	if pause := time.Since(sixth); pause < 1400*time.Millisecond {
		t.Errorf("after six failures it paused for %v", pause)
	}
	limiting.Store(false)
	awaitWhole(t, c, l)
	logtest.Eventually(t, "the source is up", func() bool { return f.Sources()[0].State == "up" })
}
