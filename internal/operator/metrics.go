package operator

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lantern-trust/lantern/internal/log/day"
)

// counters are the metrics of events. Those of state are in gauges.go.
type counters struct {
	acknowledged, refused prometheus.Counter
	publication, waits    prometheus.Histogram
	day                   *day.Recorder
}

func newCounters(registry prometheus.Registerer) counters {
	with := promauto.With(registry)
	submissions := with.NewCounterVec(prometheus.CounterOpts{
		Name: "lantern_submissions_total", Help: "Well-formed requests that this front door got into a signed slice, or turned away. One that waits in line is neither.",
	}, []string{"result"}).WithLabelValues
	return counters{
		acknowledged: submissions("acknowledged"), refused: submissions("refused"),
		waits: with.NewHistogram(prometheus.HistogramOpts{
			Name: "lantern_certificate_seconds", Help: "Time from a request, or an ACME order's first challenge, to its certificate at this front door.",
			Buckets: []float64{0.5, 1, 2, 3, 5, 10, 20, 30, 60, 120, 300, 900, 3600},
		}),
		publication: with.NewHistogram(prometheus.HistogramOpts{
			Name: "lantern_publication_seconds", Help: "Time from a batch's close to its publication here.",
			Buckets: []float64{0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300, 600},
		}),
	}
}
