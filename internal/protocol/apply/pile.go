package apply

import (
	"crypto/sha256"
	"iter"
	"slices"

	"github.com/lantern-trust/lantern/revocation"
)

// A pile is what a batch has revoked so far. Its lists halve in size, so a slice that
// adds little merges little, however much there is. It is immutable.
type pile struct {
	lists []*revocation.List
	// size is the sum of the sizes of all that was added, which the merged list cannot exceed.
	size int
}

func (p pile) with(list *revocation.List) pile {
	lists, size := p.lists, p.size+list.Size()
	for len(lists) > 0 && lists[len(lists)-1].Size() < 2*list.Size() {
		lists, list = lists[:len(lists)-1], revocation.Merge(lists[len(lists)-1], list)
	}
	return pile{append(slices.Clip(lists), list), size}
}

func (p pile) merged() *revocation.List { return revocation.Merge(p.lists...) }

func (p pile) hasAny(entries *revocation.List) bool {
	for index := range indexes(entries) {
		if slices.ContainsFunc(p.lists, func(l *revocation.List) bool { return l.HasIndex(index) }) {
			return true
		}
	}
	return false
}

// hasKey reports whether a key or its negation is listed. The operators list a key by its
// hash alone, so the list may lack the other.
func (p pile) hasKey(spki []byte) bool {
	if !slices.ContainsFunc(p.lists, func(l *revocation.List) bool { return len(l.Keys()) > 0 }) {
		return false
	}
	key, negated := sha256.Sum256(spki), sha256.Sum256(revocation.Negated(spki))
	return slices.ContainsFunc(p.lists, func(l *revocation.List) bool { return l.HasKey(key) || l.HasKey(negated) })
}

// indexes yields each index of a list.
func indexes(list *revocation.List) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for r := range list.Ranges() {
			for index := r.Start; index < r.End; index++ {
				if !yield(index) {
					return
				}
			}
		}
	}
}
