package format

import (
	"errors"
	"math/bits"
)

// Leaf returns the RFC 6962 hash of a leaf.
func Leaf(data []byte) Hash { return Sum([]byte{0}, data) }

func node(left, right Hash) Hash { return Sum([]byte{1}, left[:], right[:]) }

// A Tree computes an RFC 6962 root as leaves are added, in logarithmic space.
type Tree struct {
	Size  uint64
	peaks []Hash // roots of the complete subtrees, largest first
}

// Add appends leaves, given by their hashes.
func (t *Tree) Add(leaves ...Hash) {
	for _, h := range leaves {
		for range bits.TrailingZeros64(^t.Size) {
			last := len(t.peaks) - 1
			h, t.peaks = node(t.peaks[last], h), t.peaks[:last]
		}
		t.peaks = append(t.peaks, h)
		t.Size++
	}
}

// Root returns the root of the leaves so far.
func (t *Tree) Root() Hash {
	if t.Size == 0 {
		return Sum()
	}
	root := t.peaks[len(t.peaks)-1]
	for i := len(t.peaks) - 2; i >= 0; i-- {
		root = node(t.peaks[i], root)
	}
	return root
}

// climb returns the root that an inclusion path leads to, by the recursive
// definition of RFC 6962, section 2.1.1.
func climb(leaf Hash, index, size uint64, path []Hash) (Hash, error) {
	if index >= size || (size == 1) != (len(path) == 0) {
		return Hash{}, errors.New("the inclusion path does not fit its index and tree size")
	}
	if size == 1 {
		return leaf, nil
	}
	split := leftSize(size)
	lower, sibling := path[:len(path)-1], path[len(path)-1]
	if index < split {
		left, err := climb(leaf, index, split, lower)
		return node(left, sibling), err
	}
	right, err := climb(leaf, index-split, size-split, lower)
	return node(sibling, right), err
}

// leftSize returns the size of the left child in a tree of two leaves or more.
func leftSize(size uint64) uint64 { return 1 << (bits.Len64(size-1) - 1) }

// consistent checks a proof of RFC 6962, section 2.1.2, between two trees that start at 0 and are not empty.
func consistent(a, b Batch, proof []Hash) bool {
	if a.End > b.End {
		a, b = b, a
	}
	if a.End == b.End || bits.OnesCount64(a.End) == 1 {
		proof = append([]Hash{a.Head}, proof...) // a node that the proof leaves out
	}
	small, large, ok := bothRoots(a.End, b.End, proof)
	return ok && small == a.Head && large == b.Head
}

func bothRoots(m, n uint64, proof []Hash) (small, large Hash, ok bool) {
	if len(proof) == 0 {
		return small, large, false
	}
	lower, last := proof[:len(proof)-1], proof[len(proof)-1]
	if m == n {
		return last, last, len(lower) == 0
	}
	split := leftSize(n)
	if m <= split {
		small, large, ok = bothRoots(m, split, lower)
		return small, node(large, last), ok
	}
	small, large, ok = bothRoots(m-split, n-split, lower)
	return node(last, small), node(last, large), ok
}
