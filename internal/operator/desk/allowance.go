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
	configured int         // or zero, for a share of the batch's capacity
	short      func() bool // of disk; may be nil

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
	if used := a.used[source]; used == 0 || used+a.costOf(r) <= each { // No wait would make a request cheaper.
		return nil
	}
	reason := fmt.Sprintf("%v may submit %d small requests here in one batch, or fewer large ones; try another operator", source, each)
	return &api.RetryError{Reason: reason, After: p.Close(a.batch).Sub(now)}
}

// charge follows a check. Both it and the refund need the desk's lock.
func (a *allowance) charge(source string, r *request.Request) (refund func()) {
	used, cost := a.used, a.costOf(r)
	used[source] += cost
	return func() {
		if used[source] -= cost; used[source] == 0 {
			delete(used, source)
		}
	}
}

// What a request costs, in its source's allowance. At the default one address, using all
// seven doors, can add 112 MB to a batch's outcomes, and 1,600 keys to its revocation list.
const (
	// keptUnit is the bytes of a request, less its proof, that cost one. Operators keep them for a window.
	keptUnit = 256
	// listedKeyCost is added for a compromised key, which is kept for ever. Each byte of a list
	// costs one too, since every verifier downloads it.
	listedKeyCost = 224
	// shortFactor makes certificates dearer while the disk is short, so that the largest
	// senders give way before everyone must.
	shortFactor = 16
)

// costOf returns the most that a request takes: of a lane, of the outcomes, or of the
// evidence that is kept for each name.
func (a *allowance) costOf(r *request.Request) int {
	inLane := 1 + r.Size()/1024
	cost := max(inLane, (r.Size()-len(r.Proof)+keptUnit-1)/keptUnit, (len(r.Names)+3)/4)
	switch {
	case r.Method == request.Approval:
		return inLane
	case r.Revocation != nil:
		return cost + r.Revocation.List.Size() + listedKeyCost*len(r.Revocation.List.Keys())
	case a.short != nil && a.short():
		return cost * shortFactor
	}
	return cost
}
