package desk

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/internal/base/admin"
)

type meters struct {
	door    string
	waits   prometheus.Histogram
	dropped prometheus.Counter
}

func newMeters(door string) meters {
	labels := prometheus.Labels{"door": door}
	return meters{
		door: door,
		waits: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "lantern_line_wait_seconds", Help: "Time from joining the line to a turn.", ConstLabels: labels,
			Buckets: []float64{0.1, 0.5, 1, 2.5, 5, 10, 30, 60, 200, 600},
		}),
		dropped: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "lantern_line_dropped_total", Help: "Requests and orders for which a full line had no place.", ConstLabels: labels,
		}),
	}
}

// Collectors returns the desk's metrics.
func (d *Desk) Collectors() []prometheus.Collector {
	gauges := admin.Collector(func(m admin.Metrics) {
		for _, q := range []*queue{&d.requests, &d.orders} {
			d.mu.Lock()
			length, room := q.Len(), d.room(q, time.Now())
			d.mu.Unlock()
			m := m.With("door", q.door)
			m.Gauge("line_length", "Requests or orders that wait for a turn at this front door.", float64(length))
			m.Gauge("line_room", "Names that this front door may let in now.", float64(max(room, 0)))
		}
	})
	return []prometheus.Collector{gauges, d.requests.waits, d.requests.dropped, d.orders.waits, d.orders.dropped}
}
