package origins

import (
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// Revoked is what the recent slices revoked, oldest first. It is immutable.
type Revoked []batchList

type batchList struct {
	batch uint64
	list  *revocation.List
}

// with adds a list. It merges those of one batch while they are of like size, so that they
// stay few, and a slice does not copy all that the batch has revoked.
func (r Revoked) with(batch uint64, list *revocation.List) Revoked {
	for len(r) > 0 && r[len(r)-1].batch == batch && r[len(r)-1].list.Size() <= 2*list.Size() {
		r, list = r[:len(r)-1], revocation.Merge(r[len(r)-1].list, list)
	}
	return append(slices.Clip(r), batchList{batch, list})
}

func (r Revoked) from(batch uint64) Revoked {
	return slices.DeleteFunc(slices.Clone(r), func(l batchList) bool { return l.batch < batch })
}

// HasIndex reports whether an entry is revoked.
func (r Revoked) HasIndex(index uint64) bool {
	return slices.ContainsFunc(r, func(l batchList) bool { return l.list.HasIndex(index) })
}

// HasKey reports whether the key with a hash is listed.
func (r Revoked) HasKey(key mtc.Hash) bool {
	return slices.ContainsFunc(r, func(l batchList) bool { return l.list.HasKey(key) })
}

// HasKeys reports whether any key is listed.
func (r Revoked) HasKeys() bool {
	return slices.ContainsFunc(r, func(l batchList) bool { return len(l.list.Keys()) > 0 })
}

// And returns r with a list of closed batches, which may be nil.
func (r Revoked) And(closed *revocation.List) Revoked { return append(Revoked{{list: closed}}, r...) }

// Covers reports whether the lists, together, revoke every index of a range.
func (r Revoked) Covers(span revocation.Range) bool {
	for span.Start < span.End {
		from := span.Start
		for _, l := range r {
			span.Start = l.list.NextAbsent(span.Start)
		}
		if span.Start == from {
			return false
		}
	}
	return true
}

// Listed reports whether a slice since the horizon has listed a key, or its negation. The
// public log has the lists of closed batches for ever.
func (o *Origins) Listed(key mtc.Hash) bool { return o.Revoked().HasKey(key) }

// Revoked returns what the slices since the horizon have revoked.
func (o *Origins) Revoked() Revoked {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return o.revoked
}
