package operator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

const (
	probePause = 2 * time.Second
	// slowSync holds up a step of the slicer for so long that its peers count it as down.
	slowSync = 2 * time.Second
)

// A diskProbe finds a disk that hangs. That gives no error, and may keep all work from the slicer, whose steps are timed.
type diskProbe struct {
	began atomic.Pointer[time.Time]
	slow  atomic.Int64 // writes in a row
}

// run writes until ctx ends, and may hang beyond that. The stores report errors.
func (p *diskProbe) run(ctx context.Context, write func() error) {
	for pace.For(ctx, probePause) {
		p.began.Store(new(time.Now()))
		_ = write()
		if time.Since(*p.began.Swap(nil)) > slowSync {
			p.slow.Add(1)
		} else {
			p.slow.Store(0)
		}
	}
}

func (p *diskProbe) slowness() error {
	if p.slow.Load() < 3 {
		return nil
	}
	return fmt.Errorf("its disk takes over %v for each sync, so its peers keep losing it", slowSync)
}

func (p *diskProbe) hangs() bool {
	began := p.began.Load()
	return began != nil && time.Since(*began) > healthPatience
}

// deadlock is how long the slicer may take no step, or the locks give no health, before only a restart can help.
const deadlock = time.Minute

// hangs is for the watchdog. A restart would not mend a disk that hangs, and meanwhile the operator still serves its log.
func (o *Operator) hangs() bool {
	stepped, looked := o.view().At, o.health.answered.Load()
	return !o.disk.hangs() && (!stepped.IsZero() && time.Since(stepped) > deadlock || looked != nil && time.Since(*looked) > deadlock)
}

func (o *Operator) touchDisk() error {
	return errors.Join(os.Chtimes(o.dir.WAL, time.Time{}, time.Now()), disk.Disk(nil).SyncDir(o.dir.WAL))
}
