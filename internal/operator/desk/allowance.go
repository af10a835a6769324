package desk

import (
	"cmp"
	"fmt"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// sourcesPerBatch sets the default allowance: so many sources at one door, or
// three at each of seven, would fill a batch.
const sourcesPerBatch = 16

// An allowance is how much of each batch one source may fill through the native door.
// A request needs no registered account, and takes its room before anyone knows
// whether it is junk.
type allowance struct {
	configured int // or zero, for a share of the batch's capacity

	batch uint64
	used  map[string]int
}

// checkAllowance refuses a request that its source cannot afford in the open batch. It needs mu.
func (d *Desk) checkAllowance(source string, r *request.Request) error {
	a, p, now := &d.allowance, d.operator.Newest(), d.now()
	if open := p.OpenBatch(now); a.used == nil || open > a.batch {
		a.batch, a.used = open, map[string]int{}
	}
	each := cmp.Or(a.configured, max(int(p.At(a.batch).Capacity/sourcesPerBatch), api.MaxBulk))
	if a.used[source]+costOf(r) <= each {
		return nil
	}
	reason := fmt.Sprintf("%v may submit %d requests here in one batch; try another operator", source, each)
	return &api.RetryError{Reason: reason, After: p.Close(a.batch).Sub(now)}
}

// charge follows a check. Both it and the refund need the desk's lock.
func (a *allowance) charge(source string, r *request.Request) (refund func()) {
	used, cost := a.used, costOf(r)
	used[source] += cost
	return func() {
		if used[source] -= cost; used[source] == 0 {
			delete(used, source)
		}
	}
}

// costOf returns the room that a request takes, rounded up: in a lane, or in the
// evidence that is kept for each name.
func costOf(r *request.Request) int { return max(1+r.Size()/1024, (len(r.Names)+3)/4) }
