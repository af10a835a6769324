package request

import (
	"encoding/hex"
	"iter"
	"strings"
)

// A NameSet is some of a request's names: bit i%8 of byte i/8 stands for the one at index i.
type NameSet [(MaxNames + 7) / 8]byte

// With returns the set with the name at an index, which is below [MaxNames].
func (s NameSet) With(index uint8) NameSet {
	s[index/8] |= 1 << (index % 8)
	return s
}

// All yields the indexes in order.
func (s NameSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i := range 8 * len(s) {
			if s[i/8]>>(i%8)&1 != 0 && !yield(i) {
				return
			}
		}
	}
}

// Unfolded is for a no from an outcome list of format 1 or 2, which has its Others at the
// start of its detail. It moves them to their field.
func (v Verdict) Unfolded() Verdict {
	rest, marked := strings.CutPrefix(v.Detail, "[also ")
	digits, detail, ended := strings.Cut(rest, "] ")
	if bitmap, err := hex.DecodeString(digits); marked && ended && err == nil {
		v.Detail = detail
		copy(v.Others[:], bitmap)
	}
	return v
}
