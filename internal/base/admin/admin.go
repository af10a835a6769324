// Package admin is what an operator or a mirror shows only to those who run
// it: Prometheus metrics and Go profiles. It has no access control, and nothing
// in it changes the process's state. deploy/alerts.yml has the alert rules.
package admin

import (
	"maps"
	"net/http"
	"net/http/pprof"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/version"
)

// memory is the listener's budget. Its callers are few.
const memory = 16 << 20

// mutexFraction is how many contended unlocks there are for each that is sampled.
const mutexFraction = 50

// Server returns the settings of an admin listener.
func Server(address string, monitor *serve.Monitor) serve.Server {
	return serve.Server{Name: "admin", Address: address, Memory: memory, Admin: true, Monitor: monitor}
}

// Handler serves /metrics and /debug/pprof/. It adds to the registry the
// metrics of the process, and of the disk whose room space tells, unless that is nil.
func Handler(registry *prometheus.Registry, space func() (free, size uint64, err error)) *http.ServeMux {
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		Collector(func(m Metrics) {
			m.With("version", version.String()).Gauge("build_info", "Always 1, with the release as a label.", 1)
			if space == nil {
				return
			}
			// A disk that does not answer is shown as full.
			free, size, _ := space()
			m.Gauge("disk_free_bytes", "Room left on the data directory's file system. It shrinks with the last tenth of the inodes too.", float64(free))
			m.Gauge("disk_size_bytes", "Size of the data directory's file system.", float64(size))
		}),
	)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8}))
	mux.HandleFunc("/debug/pprof/", func(w http.ResponseWriter, r *http.Request) {
		if err := serve.Charge(r.Context(), memory/4); err != nil { // a profile takes megabytes
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		pprof.Index(w, r)
	})
	// Go never samples a lock whose queue has not been empty since sampling began, so that cannot wait for a call.
	runtime.SetMutexProfileFraction(mutexFraction)
	mux.HandleFunc("/debug/pprof/block", blockProfile())
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// blockProfile serves the profile of all waits. It costs CPU to gather, so that is done only during a call's ?seconds=N.
func blockProfile() http.HandlerFunc {
	var busy sync.Mutex
	return func(w http.ResponseWriter, r *http.Request) {
		if !busy.TryLock() {
			http.Error(w, "this profile is already being taken", http.StatusConflict)
			return
		}
		defer busy.Unlock()
		runtime.SetBlockProfileRate(int(time.Millisecond))
		defer runtime.SetBlockProfileRate(0)
		pprof.Index(w, r)
	}
}

// Collector returns a Collector that calls collect at every scrape.
func Collector(collect func(Metrics)) prometheus.Collector {
	return prometheus.CollectorFunc(func(ch chan<- prometheus.Metric) { collect(Metrics{ch: ch}) })
}

// Metrics emits the values of one scrape. Names get the prefix "lantern_".
type Metrics struct {
	ch     chan<- prometheus.Metric
	labels prometheus.Labels
}

// With returns m with one more label.
func (m Metrics) With(label, value string) Metrics {
	labels := prometheus.Labels{label: value}
	maps.Copy(labels, m.labels)
	return Metrics{m.ch, labels}
}

func (m Metrics) emit(kind prometheus.ValueType, name, help string, value float64) {
	m.ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("lantern_"+name, help, nil, m.labels), kind, value)
}

// Gauge emits a value that goes up and down.
func (m Metrics) Gauge(name, help string, value float64) {
	m.emit(prometheus.GaugeValue, name, help, value)
}

// Counter emits a count, and adds "_total" to its name.
func (m Metrics) Counter(name, help string, value uint64) {
	m.emit(prometheus.CounterValue, name+"_total", help, float64(value))
}

// Flag emits 1 or 0.
func (m Metrics) Flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	m.Gauge(name, help, value)
}
