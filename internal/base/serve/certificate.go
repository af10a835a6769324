package serve

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// reloadInterval is how soon a renewed certificate is noticed.
const reloadInterval = time.Minute

type keyPair struct {
	certificate, key string
	log              *slog.Logger
	reloads          rate.Sometimes
	current          atomic.Pointer[tls.Certificate]
}

func (p *keyPair) load() error {
	pair, err := tls.LoadX509KeyPair(p.certificate, p.key)
	if err != nil {
		return fmt.Errorf("loading the TLS certificate %s: %w", p.certificate, err)
	}
	p.current.Store(&pair)
	return nil
}

func (p *keyPair) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	p.reloads.Do(func() {
		if err := p.load(); err != nil {
			p.log.Warn("keeping the old TLS certificate", "error", err)
		}
	})
	return p.current.Load(), nil
}

func (p *keyPair) expiry() time.Time {
	current, _ := p.get(nil) // It never fails.
	return current.Leaf.NotAfter
}

type watchedCertificate struct {
	listener string
	expiry   func() time.Time
}

// WatchCertificate has m report on the HTTPS certificate of a listener, which may be a worker's, until
// forget is called. expiry returns zero while there is none.
func (m *Monitor) WatchCertificate(listener string, expiry func() time.Time) (forget func()) {
	watched := &watchedCertificate{listener, expiry}
	m.certificates.Store(watched, nil)
	return func() { m.certificates.Delete(watched) }
}

// Expiries returns when the certificate of each listener expires, or zero if it has none. Of those that share a name it has the first.
func (m *Monitor) Expiries() map[string]time.Time {
	expiries := map[string]time.Time{}
	for key := range m.certificates.Range {
		watched := key.(*watchedCertificate)
		if at, other := watched.expiry(), expiries[watched.listener]; other.IsZero() || !at.IsZero() && at.Before(other) {
			expiries[watched.listener] = at
		}
	}
	return expiries
}

func (m *Monitor) checkCertificates() error {
	expiries := m.Expiries()
	for _, listener := range slices.Sorted(maps.Keys(expiries)) {
		if at := expiries[listener]; !at.IsZero() && time.Now().After(at) {
			return fmt.Errorf("the HTTPS certificate of listener %q expired at %s", listener, at.UTC().Format(time.RFC3339))
		}
	}
	return nil
}

func (m *Monitor) collectExpiries(metrics chan<- prometheus.Metric) {
	desc := prometheus.NewDesc("lantern_tls_expiry_timestamp_seconds", "When the listener's HTTPS certificate expires, or +Inf if it has none.", []string{"listener"}, nil)
	for listener, at := range m.Expiries() {
		seconds := math.Inf(1)
		if !at.IsZero() {
			seconds = float64(at.Unix())
		}
		metrics <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, seconds, listener)
	}
}
