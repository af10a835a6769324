package operator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lantern-trust/lantern/internal/tally"
	"github.com/lantern-trust/lantern/request"
)

// counters are the metrics of events. Those of state are in package admin.
type counters struct {
	submissions *prometheus.CounterVec
	outcomes    *prometheus.CounterVec
	publication prometheus.Histogram
}

func newCounters(registry prometheus.Registerer) counters {
	with := promauto.With(registry)
	return counters{
		submissions: with.NewCounterVec(prometheus.CounterOpts{
			Name: "lantern_submissions_total", Help: "Well-formed requests that this operator passed on, by whether they got a receipt.",
		}, []string{"result"}),
		outcomes: with.NewCounterVec(prometheus.CounterOpts{
			Name: "lantern_outcomes_total", Help: "Outcomes in the batches that this operator has followed.",
		}, []string{"state"}),
		publication: with.NewHistogram(prometheus.HistogramOpts{
			Name: "lantern_publication_seconds", Help: "Time from a batch's close to its publication here.",
			Buckets: []float64{0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300, 600},
		}),
	}
}

// submitted counts a call of Submit for n requests.
func (c counters) submitted(n int, receipts []*request.Receipt) {
	acknowledged := 0
	for _, r := range receipts {
		if r != nil {
			acknowledged++
		}
	}
	c.submissions.WithLabelValues("acknowledged").Add(float64(acknowledged))
	c.submissions.WithLabelValues("refused").Add(float64(n - acknowledged))
}

// followed counts a batch that was published while the operator took part.
func (c counters) followed(list *tally.List, afterClose time.Duration) {
	counts := list.Counts()
	c.outcomes.WithLabelValues("included").Add(float64(counts[tally.Included]))
	c.outcomes.WithLabelValues("rejected").Add(float64(counts[tally.Rejected]))
	c.outcomes.WithLabelValues("waiting").Add(float64(counts[tally.Waiting]))
	c.publication.Observe(afterClose.Seconds())
}
