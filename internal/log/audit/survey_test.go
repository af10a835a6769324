package audit_test

import (
	"compress/gzip"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/audit"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func forked(t *testing.T) (l *logtest.Log, fork string) {
	l = logtest.New(t, 5)
	other := l.Fork()
	l.Append(5, 0b00111110)
	other.Append(5, 0b11111000)
	return l, other.URL
}

func TestASlowReferenceIsWaitedFor(t *testing.T) {
	t.Parallel()
	l, fork := forked(t)
	slow := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathView { // Empty blocks stand for long lists.
			r.Header.Del("Accept-Encoding")
			w.Header().Set("Content-Encoding", "gzip")
			zipped := gzip.NewWriter(w)
			defer zipped.Close()
			for range 30 {
				for range 2000 {
					_ = zipped.Flush()
				}
				time.Sleep(50 * time.Millisecond)
			}
			l.Handler.ServeHTTP(bodyOnly{zipped}, r)
		}
	}))
	expect(t, l, run(t, l, audit.Options{References: []string{slow}, Timeout: time.Second}, fork), audit.Wrong, "3, 4, 5")
}

func TestOneDrippingReferenceHoldsNoAuditUp(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 1)
	dripping := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		for zipped := gzip.NewWriter(w); r.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			for range 2000 {
				_ = zipped.Flush()
			}
		}
	}))
	references := []string{dripping}
	for _, o := range l.Policy().Operators[1:] {
		references = append(references, o.URL)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	results, err := audit.Run(ctx, audit.Options{Policy: l.Policy(), References: references, Sources: []string{l.URL}, Timeout: time.Second})
	logtest.Must(t, err)
	expect(t, l, results[0], audit.OK, "")
}

type bodyOnly struct{ io.Writer }

func (bodyOnly) Header() http.Header { return http.Header{} }
func (bodyOnly) WriteHeader(int)     {}

// The reference fails until the exams have begun, so the survey has only the fork's view.
func TestWhatTheSurveyMissedIsNeitherPassedNorBlamed(t *testing.T) {
	t.Parallel()
	for status, want := range map[int]audit.Verdict{http.StatusBadGateway: audit.Unreachable, http.StatusServiceUnavailable: audit.Stale} {
		l, fork := forked(t)
		var asked atomic.Int64
		failures := map[audit.Verdict]int64{audit.Unreachable: 3, audit.Stale: 1}[want]
		late := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == api.PathView && asked.Add(1) <= failures {
				w.WriteHeader(status)
			} else {
				l.Handler.ServeHTTP(w, r)
			}
		}))
		results, err := audit.Run(t.Context(), audit.Options{Policy: l.Policy(), Grace: time.Nanosecond, References: []string{late}, Sources: []string{late, fork}})
		logtest.Must(t, err)
		expect(t, l, results[0], want, "")
		expect(t, l, results[1], audit.Unreachable, "no reference")
	}
}

func TestADripIsNotWaitedForLong(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 1)
	// Each view comes at 200 kB/s once unzipped, and stops after two seconds.
	for level, want := range map[int]int64{gzip.BestCompression: 0, gzip.NoCompression: 1} {
		var waitedFor atomic.Int64
		source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != api.PathView {
				l.Handler.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Encoding", "gzip")
			zipped, _ := gzip.NewWriterLevel(w, level)
			for range 40 {
				_, _ = zipped.Write(make([]byte, 10_000))
				if zipped.Flush() != nil || http.NewResponseController(w).Flush() != nil || r.Context().Err() != nil {
					return
				}
				time.Sleep(50 * time.Millisecond)
			}
			waitedFor.Add(1)
		}))
		expect(t, l, run(t, l, audit.Options{Timeout: 500 * time.Millisecond}, source), audit.Unreachable, "")
		if got := waitedFor.Load(); got > 2*want { // in the survey and in the exam
			t.Errorf("at level %d, it waited for %d views", level, got)
		}
	}
}

func TestABatchJustBeforeTheCheckpointIsNoFault(t *testing.T) {
	t.Parallel()
	l := logtest.New(t, 1)
	source := logtest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == api.PathCheckpoint {
			l.Append(1, l.Policy().Members())
		}
		l.Handler.ServeHTTP(w, r)
	}))
	expect(t, l, run(t, l, audit.Options{}, source), audit.OK, "")
}
