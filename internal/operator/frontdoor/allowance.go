package frontdoor

import (
	"cmp"
	"math"
	"sync"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// sourcesPerBatch sets the default allowance: so many sources at one door, or
// three at each of seven, would fill a batch.
const sourcesPerBatch = 16

// An allowance is how much of each batch one source may fill through this door.
// A request needs no registered account, and takes its room before anyone knows
// whether it is junk.
type allowance struct {
	configured int64 // or zero, for a share of the batch's capacity

	mu     sync.Mutex
	batch  uint64
	budget *source.Budget
}

// of returns the budget of the open batch. Its Little is what one source may take.
func (a *allowance) of(p *policy.Policy, batch uint64) *source.Budget {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.budget == nil || batch > a.batch {
		each := cmp.Or(a.configured, max(int64(p.At(batch).Capacity/sourcesPerBatch), api.MaxBulk))
		a.batch, a.budget = batch, &source.Budget{Reserve: math.MaxInt64, Little: each}
	}
	return a.budget
}

// costOf returns the room that a request takes in a lane, rounded up.
func costOf(r *request.Request) int64 { return int64(1 + r.Size()/1024) }
