package orderstore

import (
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	// shrinkAfter gives an order's entry the time to come, and its owner to fetch the certificate. It is
	// short, so that under load most orders shrink before they leave the map's memory for a table.
	shrinkAfter = 5 * time.Second
	// An order stays whole if it has no entry after so many looks, or if the operator restarts meanwhile.
	mostLooks = 12
	// mostShrunk, in one commit, keeps the other orders from waiting.
	mostShrunk = 2048
)

// A shrinker has the orders that may soon have an entry. It belongs to the writer.
type shrinker struct {
	queue  []*remnant // by due
	newest map[mtc.Hash]*remnant
}

// A remnant is what is to be left of one version of an order.
type remnant struct {
	id, keyHash mtc.Hash
	batch       uint64
	data        []byte
	due         time.Time
	looks       int
}

// note takes each new version of an order.
func (k *shrinker) note(o *order.Order, isRemnant bool) {
	if delete(k.newest, o.ID); isRemnant || !o.IsFinalized() || len(o.Unsent) > 0 {
		return
	}
	if k.newest == nil {
		k.newest = map[mtc.Hash]*remnant{}
	}
	k.await(&remnant{id: o.ID, keyHash: o.KeyHash, batch: o.Batch, data: o.AppendRemnant(nil)})
}

func (k *shrinker) await(r *remnant) {
	if r.due, r.looks = time.Now().Add(shrinkAfter), r.looks+1; r.looks <= mostLooks {
		k.queue, k.newest[r.id] = append(k.queue, r), r
	}
}

// IsShrinking reports whether a commit with no orders may soon have something to do. It is for the writer.
func (s *Store) IsShrinking() bool { return len(s.shrinker.queue) > 0 }

// shrink adds the remnants that are due, if the log has the rest.
func (d *draft) shrink() (shrunk []mtc.Hash) {
	for k, now, left := &d.shrinker, time.Now(), mostShrunk; left > 0 && len(k.queue) > 0 && !k.queue[0].due.After(now); left-- {
		r := k.queue[0]
		if k.queue[0], k.queue = nil, k.queue[1:]; k.newest[r.id] != r {
			continue
		}
		delete(k.newest, r.id)
		if !d.HasEntry(r.batch, r.id, r.keyHash) {
			k.await(r)
		} else {
			d.batch.Set(d.shelfOf(r.batch).key(orderKind, r.id[:]), d.framed(append(d.frame(), r.data...)))
			shrunk = append(shrunk, r.id)
		}
	}
	return shrunk
}
