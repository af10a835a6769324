package judge

import (
	"maps"
	"math"
	"slices"
	"time"
)

// growth is the ratio between one bucket's limit and the next's.
const growth = 1.01

// Never stands for a wait that did not end.
const Never = 24 * time.Hour

// A Histogram holds any number of durations in a few kilobytes, so that
// machines can add theirs together. The zero value is empty.
type Histogram struct {
	// Buckets counts, under key k, the durations of up to growth^k microseconds.
	Buckets map[int]int   `json:"buckets,omitempty"`
	Max     time.Duration `json:"max_ns"`
}

// Add counts one duration.
func (h *Histogram) Add(d time.Duration) {
	h.add(int(math.Ceil(math.Log(float64(max(d.Microseconds(), 1)))/math.Log(growth))), 1)
	h.Max = max(h.Max, d)
}

func (h *Histogram) add(bucket, count int) {
	if h.Buckets == nil {
		h.Buckets = make(map[int]int)
	}
	h.Buckets[bucket] += count
}

func (h *Histogram) merge(other Histogram) {
	for bucket, count := range other.Buckets {
		h.add(bucket, count)
	}
	h.Max = max(h.Max, other.Max)
}

// Spread sums up a distribution, in seconds. A percentile is at most 1% too high.
type Spread struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	Max   float64 `json:"max"`
}

// Spread returns the histogram's percentiles.
func (h *Histogram) Spread() Spread {
	return Spread{h.count(), seconds(h.quantile(0.5)), seconds(h.quantile(0.9)), seconds(h.quantile(0.99)), seconds(h.Max)}
}

// Waits has the waits that have ended, of all that began.
type Waits struct {
	Began int       `json:"began"`
	Ended Histogram `json:"ended"`
}

func (w *Waits) merge(other Waits) {
	w.Began += other.Began
	w.Ended.merge(other.Ended)
}

// Spread counts each wait that did not end as Never.
func (w *Waits) Spread() Spread {
	var all Histogram
	all.merge(w.Ended)
	for range w.Began - w.Ended.count() {
		all.Add(Never)
	}
	return all.Spread()
}

func (h *Histogram) count() (total int) {
	for _, count := range h.Buckets {
		total += count
	}
	return total
}

func (h *Histogram) quantile(q float64) time.Duration {
	left := int(math.Ceil(q * float64(h.count())))
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if left -= h.Buckets[bucket]; left <= 0 {
			return min(time.Duration(math.Pow(growth, float64(bucket))*float64(time.Microsecond)), h.Max)
		}
	}
	return 0
}

func seconds(d time.Duration) float64 { return float64(d.Round(100*time.Microsecond)) / 1e9 }
