// Package logtree holds the hashes from which proofs in format 3 are read. There a batch
// is no subtree of the log, so a proof needs the log's edge before the batch as well.
// It does no I/O.
package logtree

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// BundleHeight is the height of a full bundle's root.
const BundleHeight = 8

// A Part has the full subtrees of the log, from some height up, that end in one stretch
// of it, and those on the log's edge before that stretch.
//
// Append leaves a Part as it was, so it may be read meanwhile. The two share memory:
// append to each only once.
type Part struct {
	floor  int    // the height of levels[0]
	first  uint64 // the index, at that height, of the stretch's first hash
	levels [][]mtc.Hash
}

// OfBundle returns the part that lies in the bundle which starts at log index first.
func OfBundle(first uint64, leaves []mtc.Hash) Part {
	return Part{first: first, levels: make([][]mtc.Hash, BundleHeight)}.Append(leaves...)
}

// OfAligned returns the part, from bundles' roots up, that lies in a batch of format 1 or 2.
// Such a batch is a subtree.
func OfAligned(start uint64, roots []mtc.Hash) Part {
	height := bits.Len(uint(len(roots)))
	return Part{floor: BundleHeight, first: start / bundle.Width, levels: make([][]mtc.Hash, height)}.Append(roots...)
}

// OfBatch returns the part, from bundles' roots up, of the batch that follows an edge.
// Its stretch begins with the tile that the null entries fill.
func OfBatch(before mtc.Edge, roots []mtc.Hash) Part {
	const height = 48
	p := Part{floor: BundleHeight, first: before.Size / bundle.Width, levels: make([][]mtc.Hash, height-BundleHeight)}
	hashes := before.Hashes
	for rest := p.first; rest > 0; hashes = hashes[1:] {
		level := bits.Len64(rest) - 1
		p.levels[level], rest = []mtc.Hash{hashes[0]}, rest-1<<level
	}
	filled := mtc.Edge{Size: before.Size % bundle.Width, Hashes: hashes}.Open().Root()
	return p.Append(filled).Append(roots...)
}

// Append returns p with more hashes at its lowest height.
func (p Part) Append(hashes ...mtc.Hash) Part {
	p.levels = slices.Clone(p.levels)
	for _, hash := range hashes {
		for i := range p.levels {
			level := append(p.levels[i], hash)
			if p.levels[i] = level; len(level)%2 == 1 {
				break
			}
			hash = mtc.NodeHash(level[len(level)-2], hash)
		}
	}
	return p
}

// Top returns p without the subtrees below a height, but for those that lie in its first two of that height, or before.
// Nothing may be appended to it.
func (p Part) Top(height int) Part {
	p.levels = slices.Clone(p.levels)
	for i, level := range p.levels[:min(len(p.levels), height-p.floor)] {
		p.levels[i] = slices.Clone(level[:min(len(level), 2<<(height-p.floor-i))])
	}
	return p
}

// Node returns the root of a full subtree, named as for [mtc.Nodes], if p has it.
func (p Part) Node(height int, index uint64) (mtc.Hash, bool) {
	level := height - p.floor
	if level < 0 || level >= len(p.levels) {
		return mtc.Hash{}, false
	}
	// A level starts with a left child. An index before that wraps round.
	at := index - p.first>>level&^1
	if at >= uint64(len(p.levels[level])) {
		return mtc.Hash{}, false
	}
	return p.levels[level][at], true
}

// Nodes looks in each of the parts, and then asks rest, which may be nil.
func Nodes(rest mtc.Nodes, parts ...Part) mtc.Nodes {
	return func(height int, index uint64) (mtc.Hash, error) {
		for _, p := range parts {
			if hash, ok := p.Node(height, index); ok {
				return hash, nil
			}
		}
		if rest == nil {
			return mtc.Hash{}, fmt.Errorf("the subtree of 2^%d entries from %d is not at hand", height, index<<height)
		}
		return rest(height, index)
	}
}
