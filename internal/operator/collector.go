package operator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The garbage that may build up between collections is the most of: a fixed
// amount, a share of the live heap, and what the operator makes in a few seconds.
const (
	minHeadroom     = 256 << 20
	headroomPercent = 25
	headroomSeconds = 4
	maxBusyHeadroom = 1 << 30 // caps the last of these
	rateMemory      = 32      // seconds in the moving average, so that a burst does not count
)

// paceCollector sizes the garbage collector's headroom, unless GOGC does. Go's
// default of doubling collects too often while a batch is young, and takes
// gigabytes more than it needs once a large one has built up.
func paceCollector(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	var before, rate uint64
	for tick := time.Tick(time.Second); ; {
		metrics.Read(samples)
		live, allocated := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		rate, before = (rate*(rateMemory-1)+allocated-before)/rateMemory, allocated
		headroom := min(max(rate*headroomSeconds, minHeadroom), maxBusyHeadroom)
		debug.SetGCPercent(max(int(100*headroom/max(live, minHeadroom/4)), headroomPercent))
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
	}
}
