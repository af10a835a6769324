package mtc

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
)

// Root returns the RFC 6962 root over the given leaf hashes, or the empty
// tree's hash if there are none. It does not allocate.
func Root(leaves []Hash) Hash {
	switch len(leaves) {
	case 0:
		return sha256.Sum256(nil)
	case 1:
		return leaves[0]
	}
	split := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	return NodeHash(Root(leaves[:split]), Root(leaves[split:]))
}

// Tree is an RFC 6962 tree that keeps all its nodes, so that a proof costs no
// hashing. It is immutable.
type Tree struct {
	// levels[0] holds the leaves. A level's unpaired last node is repeated in
	// the level above.
	levels [][]Hash
}

// NewTree builds the tree over the given leaf hashes. It keeps the slice.
func NewTree(leaves []Hash) *Tree {
	t := &Tree{levels: [][]Hash{leaves}}
	for level := leaves; len(level) > 1; {
		parents := make([]Hash, (len(level)+1)/2)
		for i := range parents {
			parents[i] = Root(level[2*i : min(2*i+2, len(level))])
		}
		t.levels = append(t.levels, parents)
		level = parents
	}
	return t
}

// Root returns the tree's root.
func (t *Tree) Root() Hash { return Root(t.levels[len(t.levels)-1]) }

// Proof returns the inclusion proof of leaf i, lowest sibling first.
// It panics if the tree has no such leaf.
func (t *Tree) Proof(i int) []Hash {
	if i < 0 || i >= len(t.levels[0]) {
		panic(fmt.Sprintf("mtc: proof of leaf %d in a tree of %d", i, len(t.levels[0])))
	}
	proof := make([]Hash, 0, len(t.levels)-1)
	for _, level := range t.levels {
		if sibling := i ^ 1; sibling < len(level) {
			proof = append(proof, level[sibling])
		}
		i /= 2
	}
	return proof
}

// EvaluateProof returns the root that proof leads to from the leaf at index in
// a tree of the given size (RFC 9162, section 2.1.3.2). The caller must compare
// it with a root that it trusts for that size.
func EvaluateProof(leaf Hash, index, size uint64, proof []Hash) (Hash, error) {
	if index >= size {
		return Hash{}, fmt.Errorf("index %d is outside a tree of %d", index, size)
	}
	node, last := leaf, size-1
	for ; last > 0; index, last = index/2, last/2 {
		if index == last && index%2 == 0 {
			continue // no sibling at this level
		}
		if len(proof) == 0 {
			return Hash{}, errors.New("inclusion proof is too short")
		}
		if index%2 == 1 {
			node = NodeHash(proof[0], node)
		} else {
			node = NodeHash(node, proof[0])
		}
		proof = proof[1:]
	}
	if len(proof) > 0 {
		return Hash{}, errors.New("inclusion proof is too long")
	}
	return node, nil
}
