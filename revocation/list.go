// Package revocation defines the list of what one batch takes back: ranges of
// log indexes, and the hashes of compromised keys. A window has the hash of each
// live batch's list, so a list needs no signature of its own.
package revocation

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"github.com/lantern-trust/lantern/mtc"
)

// A Range is the log indexes from Start up to, and not including, End.
type Range struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
}

// One returns the range that has only index.
func One(index uint64) Range { return Range{index, index + 1} }

// A List is a set of indexes and keys. It is immutable, and nil is the empty list.
//
// Its ranges stay encoded, so that it takes little more memory than download.
type List struct {
	encoded []byte
	hash    mtc.Hash
	keys    []mtc.Hash
	marks   []mark
	count   uint64
	end     uint64
}

// A mark is a place from which ranges can be decoded. There is one for every
// markEvery of them.
type mark struct {
	from   uint64 // the least index at which the next range can start
	offset int
}

const markEvery = 32

// New returns the list of these ranges and keys, which may be in any order, and may
// overlap or repeat. A key is the SHA-256 of a DER SubjectPublicKeyInfo. Indexes
// that no log can have are left out.
func New(ranges []Range, keys []mtc.Hash) *List {
	keys = slices.Clone(keys)
	slices.SortFunc(keys, compareKeys)
	l, err := index(encode(disjoint(ranges), slices.Compact(keys)))
	if err != nil {
		panic("revocation: cannot read what was just written: " + err.Error())
	}
	return l
}

// disjoint returns the same indexes as ascending ranges, none of which is empty or
// touches another.
func disjoint(ranges []Range) []Range {
	ranges = slices.Clone(ranges)
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Start, b.Start) })
	joined := ranges[:0]
	for _, r := range ranges {
		r.End = min(r.End, mtc.MaxLogSize)
		switch last := len(joined) - 1; {
		case r.Start >= r.End:
		case last >= 0 && r.Start <= joined[last].End:
			joined[last].End = max(joined[last].End, r.End)
		default:
			joined = append(joined, r)
		}
	}
	return joined
}

// Merge returns the list of all that is in any of these.
func Merge(lists ...*List) *List {
	if len(lists) == 1 {
		return lists[0]
	}
	var ranges []Range
	var keys []mtc.Hash
	for _, l := range lists {
		ranges, keys = slices.AppendSeq(ranges, l.Ranges()), append(keys, l.Keys()...)
	}
	return New(ranges, keys)
}

// HasIndex reports whether the entry at index is revoked.
func (l *List) HasIndex(index uint64) bool {
	_, ok := l.rangeOf(index)
	return ok
}

// HasKey reports whether the key with this hash is listed as compromised.
func (l *List) HasKey(key mtc.Hash) bool {
	keys, prefix := l.Keys(), binary.BigEndian.Uint64(key[:])
	first := sort.Search(len(keys), func(i int) bool {
		other := binary.BigEndian.Uint64(keys[i][:]) // which nearly always decides, and is quicker
		return other > prefix || other == prefix && compareKeys(keys[i], key) >= 0
	})
	return first < len(keys) && keys[first] == key
}

func compareKeys(a, b mtc.Hash) int { return bytes.Compare(a[:], b[:]) }

// Ranges yields the ranges in ascending order. None touches another.
func (l *List) Ranges() iter.Seq[Range] {
	return func(yield func(Range) bool) {
		if l.End() == 0 {
			return
		}
		for at := l.marks[0]; at.offset < len(l.encoded); {
			if r, _ := at.next(l.encoded); !yield(r) {
				return
			}
		}
	}
}

// Indexes yields each index in ascending order.
func (l *List) Indexes() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for r := range l.Ranges() {
			for index := r.Start; index < r.End; index++ {
				if !yield(index) {
					return
				}
			}
		}
	}
}

// NextAbsent returns the first index, from the given one on, that the list lacks.
func (l *List) NextAbsent(index uint64) uint64 {
	if r, ok := l.rangeOf(index); ok {
		return r.End
	}
	return index
}

// Keys returns the keys in ascending order. The caller must not change them.
func (l *List) Keys() []mtc.Hash {
	if l == nil {
		return nil
	}
	return l.keys
}

// Count returns how many indexes the ranges cover. Not every index is a certificate's.
func (l *List) Count() uint64 {
	if l == nil {
		return 0
	}
	return l.count
}

// End returns the end of the last range, or zero if there is none.
func (l *List) End() uint64 {
	if l == nil {
		return 0
	}
	return l.end
}
