package operator

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

const probePause = 2 * time.Second

// A diskProbe finds a disk that hangs. That gives no error, and may keep all work from the core, whose steps are timed.
type diskProbe struct{ began atomic.Pointer[time.Time] }

// run writes until ctx ends, and may hang beyond that. The stores report errors.
func (p *diskProbe) run(ctx context.Context, write func() error) {
	for pace.For(ctx, probePause) {
		p.began.Store(new(time.Now()))
		_ = write()
		p.began.Store(nil)
	}
}

func (p *diskProbe) hangs() bool {
	began := p.began.Load()
	return began != nil && time.Since(*began) > healthPatience
}

func (o *Operator) touchDisk() error {
	return errors.Join(os.Chtimes(o.dir.WAL, time.Time{}, time.Now()), disk.Disk(nil).SyncDir(o.dir.WAL))
}
