package logserver_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// These tests run on synctest's clock, so their times are exact.

func call(ctx context.Context, s http.Handler, w http.ResponseWriter, path string) {
	aborted(s, w, httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil))
}

// aborted serves a call, and reports whether the handler had the connection cut.
func aborted(s http.Handler, w http.ResponseWriter, r *http.Request) (cut bool) {
	defer func() {
		value := recover()
		cut = value == http.ErrAbortHandler //nolint:errorlint // it is a panic's value
		if value != nil && !cut {
			panic(value)
		}
	}()
	s.ServeHTTP(w, r)
	return false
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
		keepReading(ctx, s, 50, api.BundlesPath(0))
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

// from makes every request to s come from one address.
func from(address string, s http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.RemoteAddr = address + ":1"
		s.ServeHTTP(w, r)
	})
}

// keepReading reads path over so many connections until ctx ends, and counts
// the bytes of the answers that came whole.
func keepReading(ctx context.Context, s http.Handler, connections int, path string) *atomic.Int64 {
	bytes := new(atomic.Int64)
	for range connections {
		go func() {
			for ctx.Err() == nil {
				w := httptest.NewRecorder()
				if call(ctx, s, w, path); w.Header().Get("Content-Length") == strconv.Itoa(w.Body.Len()) {
					bytes.Add(int64(w.Body.Len()))
				} else {
					pace.For(ctx, 10*time.Millisecond)
				}
			}
		}()
	}
	return bytes
}

func TestManyConnectionsGainASourceNothing(t *testing.T) {
	l := logtest.New(t, 5000)
	for name, room := range map[string]int{"with room for all": 1024, "with the room full": 32} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const mirrors, seconds = 9, 20
				s := logserver.New(l.Store, logserver.Limits{MiBPerSecond: 4, Readers: room}, logtest.Logger(t))
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				keepReading(ctx, from("192.0.2.99", s), 64, api.BundlesPath(0))
				time.Sleep(time.Second)
				var got []*atomic.Int64
				for i := range mirrors {
					got = append(got, keepReading(ctx, from("192.0.2."+strconv.Itoa(i), s), 1, api.BundlesPath(0)))
				}
				time.Sleep(seconds * time.Second)
				const equalPart = seconds * 2 << 20 / (mirrors + 1)
				for i, bytes := range got {
					if bytes.Load() < equalPart*3/4 {
						t.Errorf("mirror %d got %d bytes, and an equal part is %d", i, bytes.Load(), equalPart)
					}
				}
				if readers := metric(t, s, "readers"); readers > float64(room) {
					t.Errorf("%v readers in room for %d", readers, room)
				}
			})
		})
	}
}

func TestALoneSourceHasTheWholeShare(t *testing.T) {
	l := logtest.New(t, 5000)
	for _, connections := range []int{1, 12} {
		synctest.Test(t, func(t *testing.T) {
			s := logserver.New(l.Store, logserver.Limits{MiBPerSecond: 4}, logtest.Logger(t))
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			keepReading(ctx, s, connections, api.BundlesPath(0))
			time.Sleep(10 * time.Second)
			if mib := metric(t, s, "sent_bytes_total") / (1 << 20); mib < 19 {
				t.Errorf("%d connections got %.2f MiB in 10 s, at 2 MiB a second", connections, mib)
			}
		})
	}
}

func TestOneSourceCannotHoldEveryPoll(t *testing.T) {
	l := logtest.New(t)
	synctest.Test(t, func(t *testing.T) {
		const waiters = 64
		store, err := logstore.Open(l.Dir, l.Policy(), logstore.Config{}, logtest.Logger(t)) // with its channel in the bubble
		logtest.Must(t, err)
		s := logserver.New(store, logserver.Limits{Waiters: waiters}, logtest.Logger(t))
		for range 2 * waiters {
			go call(t.Context(), from("192.0.2.99", s), httptest.NewRecorder(), api.PathView+"?wait=60")
		}
		synctest.Wait()
		start := time.Now()
		if status(t, s, api.PathView+"?wait=5"); time.Since(start) != 5*time.Second || metric(t, s, "waiters") > waiters {
			t.Errorf("another source's poll was held for %v", time.Since(start))
		}
	})
}

func TestANewBatchIsSentInARush(t *testing.T) {
	for name, c := range map[string]struct {
		limits logserver.Limits
		rush   float64 // MiB in the five seconds after publication
	}{
		"asked for":     {logserver.Limits{MiBPerSecond: 4, RushMiBPerSecond: 8}, 40},
		"a plain bound": {logserver.Limits{MiBPerSecond: 4}, 10},
	} {
		l := logtest.New(t, 5000)
		synctest.Test(t, func(t *testing.T) {
			s := logserver.New(l.Store, c.limits, logtest.Logger(t))
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			keepReading(ctx, s, 5, api.BundlesPath(0))
			expect := func(when string, want float64) {
				before := metric(t, s, "sent_bytes_total")
				status(t, s, api.PathTip)
				time.Sleep(5 * time.Second)
				if mib := (metric(t, s, "sent_bytes_total") - before) / (1 << 20); mib < 0.85*want || mib > 1.1*want {
					t.Errorf("%s: sent %.1f MiB in the five seconds %s, want %v", name, mib, when, want)
				}
			}
			expect("before publication", 10)
			l.Append(0, l.Policy().Members())
			expect("after it", c.rush)
			expect("after those", 10)
		})
	}
}
