package revoke

import (
	"sync/atomic"

	"github.com/lantern-trust/lantern/revocation"
)

// pending remembers which entries someone has lately asked to revoke. Anyone can ask, so
// entries share a fixed number of places, and an answer may be a false yes.
type pending struct {
	// until has, for each place, how many batches must be published before it is clear.
	until [1 << 16]atomic.Uint32
}

// add takes a list whose receipt is for the open batch, or for the next.
func (p *pending) add(list *revocation.List, open uint64) {
	places, until := uint64(len(p.until)), uint32(open+3)
	if list.Count() >= places {
		for i := range p.until {
			p.until[i].Store(until)
		}
		return
	}
	for r := range list.Ranges() {
		for index := r.Start; index < r.End; index++ {
			p.until[index%places].Store(until)
		}
	}
}

// IsPending reports whether one of the next batches may revoke an entry, by a request that
// this operator has seen.
func (j *Judge) IsPending(index uint64) bool {
	latest := j.Log.Latest()
	return latest != nil && latest.Number+1 < uint64(j.pending.until[index%uint64(len(j.pending.until))].Load())
}
