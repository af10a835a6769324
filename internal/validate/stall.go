package validate

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const stallTick = 100 * time.Millisecond

// A stallMeter notices when the process is paused, or starved of CPU.
type stallMeter struct {
	origin time.Time
	ticked atomic.Int64 // since origin
	stalls atomic.Int64 // their total time, until then
}

func newStallMeter() *stallMeter { return &stallMeter{origin: time.Now()} }

// total returns for how long the process has stalled, in all.
func (m *stallMeter) total() time.Duration { return time.Duration(m.stalls.Load()) + m.lateness() }

func (m *stallMeter) lateness() time.Duration {
	return max(0, time.Since(m.origin)-time.Duration(m.ticked.Load())-2*stallTick)
}

func (m *stallMeter) run(ctx context.Context) {
	for ok := true; ok; ok = pace.For(ctx, stallTick) {
		m.stalls.Add(int64(m.lateness()))
		m.ticked.Store(int64(time.Since(m.origin)))
	}
}
