package acme

import "github.com/prometheus/client_golang/prometheus"

type metrics struct {
	responses, challenges *prometheus.CounterVec
	held                  prometheus.Gauge
}

func newMetrics() *metrics {
	return &metrics{
		responses: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "lantern_acme_responses_total",
			Help: `Answers to ACME clients, by resource and by problem type or "ok".`,
		}, []string{"resource", "result"}),
		challenges: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "lantern_acme_challenges_total",
			Help: "Challenges that this front door has concluded, by type and status.",
		}, []string{"type", "status"}),
		held: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "lantern_acme_held_polls",
			Help: "Polls that are being held open.",
		}),
	}
}

// Collectors returns the service's metrics.
func (s *Service) Collectors() []prometheus.Collector {
	return []prometheus.Collector{s.metrics.responses, s.metrics.challenges, s.metrics.held}
}
