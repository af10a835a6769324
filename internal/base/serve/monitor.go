package serve

import (
	"fmt"
	"log/slog"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/source"
)

// panicMemory is how long a process counts as broken after a handler's panic.
const panicMemory = time.Minute

// A Monitor reports on all the listeners of a process. It is safe for concurrent use.
type Monitor struct {
	log      *slog.Logger
	registry prometheus.Registerer
	panics   *prometheus.CounterVec
	doubted  *prometheus.CounterVec
	last     atomic.Pointer[failure]

	certificates sync.Map // its keys are *watchedCertificate
}

type failure struct {
	listener string
	time     time.Time
}

// NewMonitor returns a Monitor that adds its metrics to registry.
func NewMonitor(log *slog.Logger, registry prometheus.Registerer) *Monitor {
	m := &Monitor{
		log: log, registry: registry,
		panics: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "lantern_panics_total", Help: "Calls whose handler panicked.",
		}, []string{"listener"}),
		doubted: promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
			Name: "lantern_listener_unforwarded_total", Help: "Calls that count as a proxy's own: it named no client, or is not trusted.",
		}, []string{"listener", "why"}),
	}
	registry.MustRegister(prometheus.CollectorFunc(m.collectExpiries))
	return m
}

// Guard logs and counts the panics of h. The caller loses its connection, since
// a part of the answer may have left.
func (m *Monitor) Guard(listener string, h http.Handler) http.Handler {
	return m.guard(listener)(h)
}

func (m *Monitor) guard(listener string) func(http.Handler) http.Handler {
	count := m.panics.WithLabelValues(listener)
	return func(h http.Handler) http.Handler { return m.guarded(listener, count, h) }
}

func (m *Monitor) guarded(listener string, count prometheus.Counter, h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer func() {
			cause := recover()
			if cause == nil {
				return
			}
			if cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so
				count.Inc()
				m.last.Store(&failure{listener, time.Now()})
				m.log.Error("a handler panicked", "listener", listener, "method", r.Method, "path", fmt.Sprintf("%.200s", r.URL.Path),
					"panic", cause, "stack", string(debug.Stack()))
			}
			panic(http.ErrAbortHandler)
		}()
		h.ServeHTTP(w, r)
	})
}

// doubts returns what counts the calls whose client is in doubt. Anyone can send one, so it logs only one an hour of each kind.
func (m *Monitor) doubts(listener string) func(source.Doubt, *http.Request) {
	messages := map[source.Doubt]string{
		source.Unnamed:   "a trusted proxy's X-Forwarded-For names no client; all such calls share the proxy's limits",
		source.Untrusted: "X-Forwarded-For is ignored from a sender that is not a trusted proxy; if it is yours, all its clients share its limits",
	}
	hourly := map[source.Doubt]*rate.Sometimes{source.Unnamed: {Interval: time.Hour}, source.Untrusted: {Interval: time.Hour}}
	return func(d source.Doubt, r *http.Request) {
		m.doubted.WithLabelValues(listener, string(d)).Inc()
		hourly[d].Do(func() {
			m.log.Warn(messages[d], "listener", listener, "sender", r.RemoteAddr, "path", fmt.Sprintf("%.200s", r.URL.Path),
				"header", fmt.Sprintf("%.200s", r.Header.Get("X-Forwarded-For")))
		})
	}
}

// Err returns an error if a handler has panicked lately, or a listener's certificate has expired.
func (m *Monitor) Err() error {
	if last := m.last.Load(); last != nil && time.Since(last.time) < panicMemory {
		return fmt.Errorf("a call to the %s listener has panicked in the last minute", last.listener)
	}
	return m.checkCertificates()
}

// watch adds the metrics of a listener's budget.
func (m *Monitor) watch(listener string, b *budget) {
	with := promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"listener": listener}, m.registry))
	read := func(field *int64) func() float64 {
		return func() float64 {
			b.mu.Lock()
			defer b.mu.Unlock()
			return float64(*field)
		}
	}
	gauge := func(name, help string, field *int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: "lantern_listener_" + name, Help: help}, read(field))
	}
	counter := func(name, help string, field *int64) {
		with.NewCounterFunc(prometheus.CounterOpts{Name: "lantern_listener_" + name + "_total", Help: help}, read(field))
	}
	gauge("budget_bytes", "The listener's budget of memory.", &b.size)
	gauge("used_bytes", "The part of the budget that is in use.", &b.used)
	gauge("connections", "Open connections.", &b.open)
	counter("evicted", "Idle or slow connections that were closed to make room.", &b.evicted)
	counter("refused", "Connections and calls that found no room.", &b.refused)
}
