package mirror

import (
	"context"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// A SourceStatus is a follower's account of one source.
type SourceStatus struct {
	URL string `json:"url"`
	// State is "up", "failing", "dropped", or "unknown" before any answer.
	State    string `json:"state"`
	Windows  uint64 `json:"windows"`  // how many it claims to have
	Bytes    uint64 `json:"bytes"`    // of good bundles that it has sent
	Wrong    uint64 `json:"wrong"`    // times that it was dropped
	Failures uint64 `json:"failures"` // times that it stalled or gave no answer
	Error    string `json:"error,omitempty"`
}

func (set *sourceSet) status() []SourceStatus {
	set.mu.Lock()
	defer set.mu.Unlock()
	all := make([]SourceStatus, len(set.all))
	for i, s := range set.all {
		all[i] = s.status()
	}
	return all
}

func (s *source) status() SourceStatus {
	status := SourceStatus{URL: s.client.URL(), State: "up", Bytes: s.bytes, Wrong: s.wrong, Failures: s.failed}
	if s.tip != nil && len(s.tip.Windows) > 0 {
		status.Windows = s.tip.Windows[0].Number + 1
	}
	switch {
	case s.dropped:
		status.State, status.Error = "dropped", s.lastError.Error()
	case s.lastError != nil:
		status.State, status.Error = "failing", s.lastError.Error()
	case s.tip == nil:
		status.State = "unknown"
	}
	return status
}

// Describe implements prometheus.Collector.
// It describes nothing ahead, since the sources may change.
func (set *sourceSet) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (set *sourceSet) Collect(ch chan<- prometheus.Metric) {
	for _, s := range set.status() {
		count := func(name, help string, value uint64) {
			desc := prometheus.NewDesc("lantern_source_"+name, help, nil, prometheus.Labels{"source": s.URL})
			ch <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(value))
		}
		count("bytes_total", "Bytes of verified bundles taken from a source.", s.Bytes)
		count("wrong_total", "Times a source was dropped for serving something wrong.", s.Wrong)
		count("failures_total", "Times a source stalled or gave no answer.", s.Failures)
	}
}

// showProgress logs how catching up goes, and is silent while the store is
// whole. While nothing moves, it says so once a minute.
func (f *Follower) showProgress(ctx context.Context) {
	const interval = 5 * time.Second
	var logged time.Time // zero unless behind
	for last := f.store.Progress(); pace.For(ctx, interval); {
		now := f.store.Progress()
		switch {
		case now.Gaps > 0 && last.Gaps > 0 && (now != last || time.Since(logged) > time.Minute):
			logged = time.Now()
			copied := last.MissingEntries - min(last.MissingEntries, now.MissingEntries)
			f.log.Info("catching up", "batches", fmt.Sprintf("%d/%d", now.Windows-now.Gaps, now.Windows),
				"missing_entries", now.MissingEntries, "entries_per_second", copied/uint64(interval/time.Second))
		case now.Gaps == 0 && !logged.IsZero():
			logged = time.Time{}
			f.log.Info("caught up", "batches", now.Windows)
		}
		last = now
	}
}
