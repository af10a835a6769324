package upgrade

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/request"
)

// waitStep is the most that a restart forgets of the first batch's wait.
const waitStep = 2 * time.Second

// A debt is the requests for which the first batch of slices waits, and for how long it has.
type debt struct {
	paid   atomic.Bool // the packer has looked, and has none left
	waited atomic.Int64

	mu  sync.Mutex
	ids map[request.ID]bool
}

// Owing returns [slicer.Config.Owing]. It follows Start.
func (u *Upgrade) Owing() slicer.Debt {
	if u.held.Load() == nil {
		return nil
	}
	return &u.debt
}

func (d *debt) Any() bool { return !d.paid.Load() }

func (d *debt) Has(id request.ID) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.ids[id]
}

func (d *debt) Waited(more time.Duration) time.Duration {
	return time.Duration(d.waited.Add(int64(more)))
}

// add takes those of some requests that the first batch can.
func (d *debt) add(ids []request.ID, first uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.ids == nil {
		d.ids = map[request.ID]bool{}
	}
	for _, id := range ids {
		if id.Batch() <= first {
			d.ids[id] = true
		}
	}
	d.paid.Store(len(d.ids) == 0)
}

func (d *debt) letGo(id request.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.ids, id)
}

// keepWait stores the wait whenever it has grown, until ctx ends.
func (d *debt) keepWait(ctx context.Context, held *holdings, logger *slog.Logger) {
	for kept := d.Waited(0); pace.For(ctx, waitStep); {
		if waited := d.Waited(0); waited == kept {
			continue
		} else if err := held.putWait(waited); err != nil {
			logger.Debug("cannot store for how long the first batch has waited", "error", err)
		} else {
			kept = waited
		}
	}
}
