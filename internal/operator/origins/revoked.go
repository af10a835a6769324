package origins

import (
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// revoked is what the recent slices revoked, oldest first. It is immutable.
type revoked []batchList

type batchList struct {
	batch uint64
	list  *revocation.List
}

// with adds a list. It merges those of one batch while they are of like size, so that they
// stay few, and a slice does not copy all that the batch has revoked.
func (r revoked) with(batch uint64, list *revocation.List) revoked {
	for len(r) > 0 && r[len(r)-1].batch == batch && r[len(r)-1].list.Size() <= 2*list.Size() {
		r, list = r[:len(r)-1], revocation.Merge(r[len(r)-1].list, list)
	}
	return append(slices.Clip(r), batchList{batch, list})
}

func (r revoked) from(batch uint64) revoked {
	return slices.DeleteFunc(slices.Clone(r), func(l batchList) bool { return l.batch < batch })
}

func (r revoked) hasIndex(index uint64) bool {
	return slices.ContainsFunc(r, func(l batchList) bool { return l.list.HasIndex(index) })
}

func (r revoked) hasKey(key mtc.Hash) bool {
	return slices.ContainsFunc(r, func(l batchList) bool { return l.list.HasKey(key) })
}

// Listed reports whether a slice since the horizon has listed a key, or its negation. The
// public log has the lists of closed batches for ever.
func (o *Origins) Listed(key mtc.Hash) bool { return o.lists().hasKey(key) }

func (o *Origins) lists() revoked {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.revoked
}
