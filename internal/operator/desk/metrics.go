package desk

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/log/day"
)

type meters struct {
	native, acme doorMeters
	day          *day.Recorder // or nil
}

type doorMeters struct {
	waits   prometheus.Histogram
	dropped prometheus.Counter
}

func newMeters() meters { return meters{native: newDoorMeters("native"), acme: newDoorMeters("acme")} }

func newDoorMeters(door string) doorMeters {
	labels := prometheus.Labels{"door": door}
	return doorMeters{
		waits: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "lantern_line_wait_seconds", Help: "Time from joining the line to a turn.", ConstLabels: labels,
			Buckets: []float64{0.1, 0.5, 1, 2.5, 5, 10, 30, 60, 200, 600},
		}),
		dropped: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "lantern_line_dropped_total", Help: "Requests and orders for which a full line had no place.", ConstLabels: labels,
		}),
	}
}

func (m *meters) metersOf(p *place) doorMeters {
	if isOrder(p) {
		return m.acme
	}
	return m.native
}

// CountIn has a recorder told of each request for a certificate. It comes before the first call.
func (d *Desk) CountIn(r *day.Recorder) { d.day = r }

// Collectors returns the desk's metrics.
func (d *Desk) Collectors() []prometheus.Collector {
	gauges := admin.Collector(func(m admin.Metrics) {
		d.mu.Lock()
		length, room, pending := d.line.Len(), d.room(time.Now()), len(d.cases)
		d.mu.Unlock()
		m.Gauge("line_length", "Requests and orders that wait for a turn at this front door.", float64(length))
		m.Gauge("line_room", "Names that this front door may let in now.", float64(max(room, 0)))
		m.Gauge("native_pending", "Native requests and revocations that have had their turns here, and are not settled.", float64(pending))
	})
	return []prometheus.Collector{gauges, d.native.waits, d.native.dropped, d.acme.waits, d.acme.dropped}
}
