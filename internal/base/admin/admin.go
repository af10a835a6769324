// Package admin is what an operator or a mirror shows only to those who run
// it: Prometheus metrics and Go profiles. It has no access control, and nothing
// in it changes the process's state. deploy/alerts.yml has the alert rules.
package admin

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lantern-trust/lantern/internal/base/version"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
)

// Handler serves /metrics and /debug/pprof/. It adds to the registry the
// metrics of the process, and of the disk that holds dataDir.
func Handler(registry *prometheus.Registry, dataDir string) *http.ServeMux {
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector(func(m metrics) {
			m.with("version", version.String()).gauge("build_info", "Always 1, with the release as a label.", 1)
			// A disk that does not answer is shown as full.
			free, size, _ := datadir.Space(dataDir)
			m.gauge("disk_free_bytes", "Room left on the data directory's file system.", float64(free))
			m.gauge("disk_size_bytes", "Size of the data directory's file system.", float64(size))
		}),
	)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

// collector returns a Collector that calls collect at every scrape.
func collector(collect func(metrics)) prometheus.Collector {
	return prometheus.CollectorFunc(func(ch chan<- prometheus.Metric) { collect(metrics{ch: ch}) })
}

// metrics emits the values of one scrape.
type metrics struct {
	ch     chan<- prometheus.Metric
	labels prometheus.Labels
}

func (m metrics) with(label, value string) metrics {
	return metrics{m.ch, prometheus.Labels{label: value}}
}

func (m metrics) emit(kind prometheus.ValueType, name, help string, value float64) {
	m.ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("lantern_"+name, help, nil, m.labels), kind, value)
}

func (m metrics) gauge(name, help string, value float64) {
	m.emit(prometheus.GaugeValue, name, help, value)
}

func (m metrics) counter(name, help string, value uint64) {
	m.emit(prometheus.CounterValue, name+"_total", help, float64(value))
}

func (m metrics) flag(name, help string, set bool) {
	value := 0.0
	if set {
		value = 1
	}
	m.gauge(name, help, value)
}
