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
	maxBusyHeadroom = 512 << 20 // caps the last of these
	rateMemory      = 32        // seconds in the moving average, so that a burst does not count
	// Go takes the headroom as a percentage, which is far too much if the live heap
	// grows before the next look. A memory limit just above the aim holds until then.
	looksPerSecond = 10
)

// paceCollector sizes the garbage collector's headroom, unless GOGC does. Go's
// default of doubling collects too often while a batch is young, and takes
// gigabytes more than it needs once a large one has built up.
func paceCollector(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	given := debug.SetMemoryLimit(-1) // GOMEMLIMIT, or none
	defer debug.SetMemoryLimit(given)
	var before, rate uint64
	var set int
	var limited int64
	for tick := time.Tick(time.Second / looksPerSecond); ; {
		metrics.Read(samples)
		live, allocated := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		const looks = rateMemory * looksPerSecond
		rate, before = (rate*(looks-1)+(allocated-before)*looksPerSecond)/looks, allocated
		headroom := min(max(rate*headroomSeconds, minHeadroom), maxBusyHeadroom)
		percent := max(int(100*headroom/max(live, minHeadroom/4)), headroomPercent)
		if change := max(percent-set, set-percent); change > set/16 { // Each change stops the world.
			debug.SetGCPercent(percent)
			set = percent
		}
		overhead := samples[2].Value.Uint64() - samples[3].Value.Uint64() - samples[4].Value.Uint64() - samples[5].Value.Uint64()
		limit := min(int64(overhead+live+max(headroom+headroom/8, live)), given)
		if change := max(limit-limited, limited-limit); change > limited/16 {
			debug.SetMemoryLimit(limit)
			limited = limit
		}
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
	}
}
