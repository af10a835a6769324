package operator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

// counters are the metrics of events. Those of state are in gauges.go.
type counters struct {
	acknowledged, refused       prometheus.Counter
	included, rejected, waiting prometheus.Counter
	revoked                     prometheus.Counter
	publication                 prometheus.Histogram
}

func newCounters(registry prometheus.Registerer) counters {
	with := promauto.With(registry)
	submissions := with.NewCounterVec(prometheus.CounterOpts{
		Name: "lantern_submissions_total", Help: "Well-formed requests that a quorum held for this front door, or were turned away. One that waits in line is neither.",
	}, []string{"result"}).WithLabelValues
	outcomes := with.NewCounterVec(prometheus.CounterOpts{
		Name: "lantern_outcomes_total", Help: "Outcomes in the batches that this operator has followed.",
	}, []string{"state"}).WithLabelValues
	return counters{
		acknowledged: submissions("acknowledged"), refused: submissions("refused"),
		included: outcomes("included"), rejected: outcomes("rejected"), waiting: outcomes("waiting"), revoked: outcomes("revoked"),
		publication: with.NewHistogram(prometheus.HistogramOpts{
			Name: "lantern_publication_seconds", Help: "Time from a batch's close to its publication here.",
			Buckets: []float64{0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300, 600},
		}),
	}
}

// followed counts a batch that was published while the operator took part.
func (c counters) followed(list *tally.List, afterClose time.Duration) {
	counts := list.Counts()
	c.included.Add(float64(counts[tally.Included]))
	c.rejected.Add(float64(counts[tally.Rejected]))
	c.waiting.Add(float64(counts[tally.Waiting]))
	c.revoked.Add(float64(counts[tally.Revoked]))
	c.publication.Observe(afterClose.Seconds())
}
