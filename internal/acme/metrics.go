package acme

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/policy"
)

type metrics struct {
	responses, challenges *prometheus.CounterVec
	longPolls             prometheus.Gauge
	day                   *day.Recorder // or nil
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
		longPolls: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "lantern_acme_held_polls",
			Help: "Polls that are being held open.",
		}),
	}
}

// CountIn has a recorder told of each order. It comes before the first call.
func (s *Server) CountIn(r *day.Recorder) { s.metrics.day = r }

// Collectors returns the server's metrics.
func (s *Server) Collectors() []prometheus.Collector {
	operators := func(name, help string, of func(late, doubted policy.Set) policy.Set) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (count float64) {
			s.Orders.Look(func(m *order.Machine) { count = float64(of(m.Pace()).Len()) })
			return count
		})
	}
	return []prometheus.Collector{
		s.metrics.responses, s.metrics.challenges, s.metrics.longPolls,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "lantern_acme_waiting_calls", Help: "Calls that wait for this operator's CPU."},
			func() float64 { return float64(s.rounds.length()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "lantern_acme_waiting_orders", Help: "New orders and accounts that wait for this front door to finish others."},
			func() float64 { return float64(s.forecast.length()) }),
		operators("lantern_acme_late_operators", "Operators that this front door does not wait for, being late or silent.",
			func(late, _ policy.Set) policy.Set { return late }),
		operators("lantern_acme_doubted_operators", "Operators that have lately withheld a verdict or a signature.",
			func(_, doubted policy.Set) policy.Set { return doubted }),
	}
}
