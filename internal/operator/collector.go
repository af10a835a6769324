package operator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The garbage that may build up between collections: this much, or this share
// of the live heap, whichever is more.
const (
	minHeadroom     = 320 << 20
	headroomPercent = 25
)

// paceCollector sizes the garbage collector's headroom, unless GOGC does. Go's
// default of doubling collects too often while a batch is young, and takes
// gigabytes more than it needs once a large one has built up.
func paceCollector(ctx context.Context) error {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for tick := time.Tick(time.Second); ; {
		metrics.Read(live)
		percent := 100 * minHeadroom / max(live[0].Value.Uint64(), minHeadroom/4)
		debug.SetGCPercent(max(int(percent), headroomPercent))
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
	}
}
