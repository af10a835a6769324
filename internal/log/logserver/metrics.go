package logserver

import "github.com/prometheus/client_golang/prometheus"

// Describe implements prometheus.Collector.
func (s *Server) Describe(ch chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, ch) }

// Collect implements prometheus.Collector.
func (s *Server) Collect(ch chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
		ch <- prometheus.MustNewConstMetric(prometheus.NewDesc("lantern_log_"+name, help, nil, labels), kind, float64(value))
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	for _, sh := range []*share{s.heads, s.fresh, s.history} {
		labels := prometheus.Labels{"share": sh.name}
		emit(gauge, "readers", "Responses in progress.", uint64(sh.active()), labels)
		emit(counter, "sent_bytes_total", "Bytes sent to readers.", sh.sent.Load(), labels)
		emit(counter, "refused_readers_total", "Reads refused for lack of room.", sh.refused.Load(), labels)
		emit(counter, "evicted_readers_total", "Readers cut off to make room: stalled ones, or those of the source with most.", sh.evicted.Load(), labels)
	}
	emit(gauge, "waiters", "Long polls being held.", uint64(s.waiters.Used()), nil)

	var served uint64
	if latest := s.store.Latest(); latest != nil {
		served = latest.Number + 1
	}
	progress := s.store.Progress()
	emit(gauge, "windows", "One more than the number of the newest window served.", served, nil)
	emit(gauge, "next_close_timestamp_seconds", "When the first batch not served yet closes, or closed.", uint64(s.store.Policy().Close(served).Unix()), nil)
	emit(gauge, "gaps", "Batches or windows that are missing or damaged.", progress.Gaps, nil)
	emit(gauge, "missing_entries", "Entries known to be missing or damaged.", progress.MissingEntries, nil)
	emit(gauge, "forks", "Signed windows seen that contradict the log held.", uint64(progress.Forks), nil)
}
