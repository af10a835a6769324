package logserver_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/logserver"
	"github.com/lantern-trust/lantern/internal/logtest"
)

// These tests run on synctest's clock, so their times are exact.

func call(ctx context.Context, s http.Handler, w http.ResponseWriter, path string) {
	defer func() {
		if r := recover(); r != nil && r != http.ErrAbortHandler { //nolint:errorlint // it is a panic's value
			panic(r)
		}
	}()
	s.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
}

func status(t *testing.T, s http.Handler, path string) int {
	w := httptest.NewRecorder()
	call(t.Context(), s, w, path)
	return w.Code
}

func TestHistoryGetsItsShareAndDelaysNothingElse(t *testing.T) {
	l := logtest.New(t, 5000, 5000, 5000)
	synctest.Test(t, func(t *testing.T) {
		s := logserver.New(l.Store, logserver.Limits{MiBPerSecond: 4}, logtest.Logger(t))
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for range 50 {
			go func() {
				for ctx.Err() == nil {
					call(ctx, s, httptest.NewRecorder(), api.BundlesPath(0))
				}
			}()
		}
		time.Sleep(10 * time.Second)
		if mib := metric(t, s, "sent_bytes_total") / (1 << 20); mib < 8 || mib > 10.25 {
			t.Errorf("sent %.2f MiB of history in 10 s, at 1 MiB a second", mib)
		}
		start := time.Now()
		for _, path := range []string{api.PathView, api.WindowPath(2), api.BundlesPath(2)} {
			if got := status(t, s, path); got != http.StatusOK || time.Since(start) > 0 {
				t.Errorf("%s: status %d after %v", path, got, time.Since(start))
			}
		}
	})
}

// A deafReader takes no byte, so a write ends only at its deadline.
type deafReader struct {
	*httptest.ResponseRecorder
	deadline *time.Timer
}

func (d deafReader) Write([]byte) (int, error) {
	<-d.deadline.C
	return 0, os.ErrDeadlineExceeded
}

func (d deafReader) SetWriteDeadline(t time.Time) error {
	d.deadline.Reset(time.Until(t))
	return nil
}

func TestStalledReadersGiveWay(t *testing.T) {
	l := logtest.New(t, 300, 1, 1)
	synctest.Test(t, func(t *testing.T) {
		s := logserver.New(l.Store, logserver.Limits{Readers: 3}, logtest.Logger(t))
		for range 3 {
			go call(t.Context(), s, deafReader{httptest.NewRecorder(), time.NewTimer(time.Hour)}, api.BundlesPath(0))
		}
		synctest.Wait()
		if old, fresh := status(t, s, api.BundlesPath(0)), status(t, s, api.BundlesPath(2)); old != http.StatusTooManyRequests || fresh != http.StatusOK {
			t.Errorf("with history's room full: status %d for history, %d for a new batch", old, fresh)
		}
		time.Sleep(2 * time.Second)
		if got := status(t, s, api.BundlesPath(0)); got != http.StatusOK || metric(t, s, "evicted_readers_total") != 1 {
			t.Errorf("after two seconds: status %d", got)
		}
		time.Sleep(time.Minute)
		if left := metric(t, s, "readers"); left != 0 {
			t.Errorf("%v stalled readers are left after a minute", left)
		}
	})
}
