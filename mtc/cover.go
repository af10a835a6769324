package mtc

import "math/bits"

// A Cover is the draft's pair of subtrees that cover [From, Right.End), as those of a
// landmark do. They are adjacent, and Left may reach back before From.
type Cover struct {
	From  uint64  `json:"from"`
	Left  Subtree `json:"left"`
	Right Subtree `json:"right"`
}

// CoverOf returns the ranges of the cover of [from, end), with no hashes. It needs
// from <= end.
func CoverOf(from, end uint64) Cover {
	left, mid := from, end
	if end-from > 1 {
		low := uint64(1)<<(bits.Len64(from^(end-1))-1) - 1 // the bits below the split
		mid = (end - 1) &^ low
		left = from &^ (1<<bits.Len64(^from&low) - 1)
	}
	return Cover{From: from, Left: Subtree{Start: left, End: mid}, Right: Subtree{Start: mid, End: end}}
}

// Of returns the subtree that has an index which c covers.
func (c Cover) Of(index uint64) Subtree {
	if index < c.Left.End {
		return c.Left
	}
	return c.Right
}
