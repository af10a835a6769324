package revocation

import (
	"slices"
	"sort"

	"github.com/lantern-trust/lantern/mtc"
)

// Includes reports whether l has all that another list has.
func (l *List) Includes(other *List) bool {
	for r := range other.Ranges() {
		if !l.Covers(r) {
			return false
		}
	}
	return !slices.ContainsFunc(other.Keys(), func(key mtc.Hash) bool { return !l.HasKey(key) })
}

// Covers reports whether every index of a range, which is not empty, is revoked.
func (l *List) Covers(r Range) bool {
	found, ok := l.rangeOf(r.Start)
	return ok && r.End <= found.End
}

// rangeOf returns the range that has an index.
func (l *List) rangeOf(index uint64) (Range, bool) {
	if index >= l.End() {
		return Range{}, false
	}
	after := sort.Search(len(l.marks), func(i int) bool { return l.marks[i].from > index })
	for at := l.marks[after-1]; ; {
		if r, _ := at.next(l.encoded); index < r.End {
			return r, index >= r.Start
		}
	}
}
