package proxy

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
)

type metrics struct{ handshakes, calls *prometheus.CounterVec }

func newMetrics(registry *prometheus.Registry, sites *mtctls.Selector) metrics {
	registry.MustRegister(admin.Collector(func(m admin.Metrics) {
		names, faulty := sites.Count()
		m.Gauge("proxy_names", "Names that have a certificate.", float64(names))
		m.Gauge("proxy_faulty_sites", "Directories with a file that is damaged or cannot be read.", float64(faulty))
	}))
	counter := func(name, help, label string) *prometheus.CounterVec {
		return promauto.With(registry).NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{label})
	}
	return metrics{
		counter("lantern_proxy_handshakes_total", "Full handshakes, by the certificate: compact, standalone, ordinary, expired or none.", "certificate"),
		counter("lantern_proxy_calls_total", "HTTP calls, by their status.", "code"),
	}
}

func (m metrics) countCalls(h http.Handler) http.Handler {
	return promhttp.InstrumentHandlerCounter(m.calls, h)
}

func (m metrics) countHandshakes(sites *mtctls.Selector, log *slog.Logger) func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	complaints := &rate.Sometimes{Interval: time.Minute}
	return func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		c, err := sites.GetCertificate(hello)
		kind := kindOf(c)
		if kind != "ordinary" && sites.Lapsed(hello) {
			kind = "expired"
			complaints.Do(func() {
				log.Warn("a site's ordinary certificate has expired, so stock visitors cannot load it", "name", hello.ServerName)
			})
		}
		m.handshakes.WithLabelValues(kind).Inc()
		return c, err
	}
}

func kindOf(c *tls.Certificate) string {
	if c == nil {
		return "none"
	}
	switch ours, foreign := mtc.ParseCertificate(c.Certificate[0]); {
	case time.Now().After(c.Leaf.NotAfter):
		return "expired"
	case foreign != nil:
		return "ordinary"
	case len(ours.Signatures) > 0:
		return "standalone"
	}
	return "compact"
}
