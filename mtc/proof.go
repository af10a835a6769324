package mtc

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

// Nodes reads a log's tree. It returns the root of the full subtree
// [index<<height, (index+1)<<height), or an error if it does not have that.
type Nodes func(height int, index uint64) (Hash, error)

// Nodes returns the reader of t's nodes.
func (t *Tree) Nodes() Nodes {
	return func(height int, index uint64) (Hash, error) {
		if size := uint64(len(t.levels[0])); index >= size>>height {
			return Hash{}, fmt.Errorf("a tree of %d has no full subtree %d of height %d", size, index, height)
		}
		return t.levels[height][index], nil
	}
}

// checkSubtree reports whether [start, end) is a subtree of a tree of the given size.
func checkSubtree(start, end, size uint64) error {
	if start > end || end > size || size > MaxLogSize || start < end && start%(1<<bits.Len64(end-start-1)) != 0 {
		return fmt.Errorf("[%d, %d) is not a subtree of a log of %d", start, end, size)
	}
	return nil
}

// Subtree returns the subtree [start, end).
func (n Nodes) Subtree(start, end uint64) (Subtree, error) {
	if err := checkSubtree(start, end, end); err != nil {
		return Subtree{}, err
	}
	var edge Edge
	for _, height := range heights(start, end) {
		root, err := n(height, (start+edge.Size)>>height)
		if err != nil {
			return Subtree{}, err
		}
		edge.push(root, height)
	}
	return Subtree{Start: start, End: end, Hash: edge.Root()}, nil
}

// Path returns the inclusion proof of the entry at index in the subtree [start, end).
func (n Nodes) Path(index, start, end uint64) ([]Hash, error) {
	if err := checkSubtree(start, end, end); err != nil {
		return nil, err
	}
	if index < start || index >= end {
		return nil, fmt.Errorf("index %d is outside the range [%d, %d)", index, start, end)
	}
	return n.hash(proofRanges(index, index+1, start, end))
}

// Consistency returns the draft's proof that [start, end) is a subtree of the log of
// the given size. With a start of zero that is RFC 6962's consistency proof.
func (n Nodes) Consistency(start, end, size uint64) ([]Hash, error) {
	if err := checkSubtree(start, end, size); err != nil || start == end {
		return nil, err
	}
	return n.hash(proofRanges(start, end, 0, size))
}

func (n Nodes) hash(ranges []Subtree) ([]Hash, error) {
	proof := make([]Hash, len(ranges))
	for i, r := range ranges {
		node, err := n.Subtree(r.Start, r.End)
		if err != nil {
			return nil, err
		}
		proof[i] = node.Hash
	}
	return proof, nil
}

// proofRanges returns, lowest first, the nodes that prove the subtree [start, end),
// which is not empty, to be in the tree [low, high). They are the siblings on the way
// down to a node that ends at end, and that node too unless it is the subtree itself.
func proofRanges(start, end, low, high uint64) (ranges []Subtree) {
	for low < start || high > end {
		if mid := low + 1<<(bits.Len64(high-low-1)-1); end <= mid {
			ranges, high = append(ranges, Subtree{Start: mid, End: high}), mid
		} else {
			ranges, low = append(ranges, Subtree{Start: low, End: mid}), mid
		}
	}
	if low > start {
		ranges = append(ranges, Subtree{Start: low, End: high})
	}
	slices.Reverse(ranges)
	return ranges
}

// CheckConsistency returns nil if proof, as [Nodes.Consistency] gives it, shows that sub
// is a subtree of the log with the given size and root.
func CheckConsistency(sub Subtree, size uint64, root Hash, proof []Hash) error {
	if err := checkSubtree(sub.Start, sub.End, size); err != nil {
		return err
	}
	if sub.Size() == 0 {
		if empty := Root(nil); len(proof) > 0 || sub.Hash != empty || size == 0 && root != empty {
			return errors.New("an empty subtree has the empty tree's hash, and no proof")
		}
		return nil
	}
	ranges := proofRanges(sub.Start, sub.End, 0, size)
	if len(proof) != len(ranges) {
		return fmt.Errorf("consistency proof has %d hashes, want %d", len(proof), len(ranges))
	}
	inner, outer := sub.Hash, sub.Hash
	for i, r := range ranges {
		switch {
		case r.End == sub.End:
			inner, outer = proof[i], proof[i]
		case r.End > sub.End:
			outer = NodeHash(outer, proof[i])
		case r.Start >= sub.Start:
			inner, outer = NodeHash(proof[i], inner), NodeHash(proof[i], outer)
		default:
			outer = NodeHash(proof[i], outer)
		}
	}
	if inner != sub.Hash || outer != root {
		return errors.New("consistency proof does not lead to the log's root")
	}
	return nil
}
