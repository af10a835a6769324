package mtc

import (
	"math/bits"
	"slices"
	"sync"
)

const (
	// LogNumber is the number of a Lantern CA's one issuance log.
	LogNumber = 1
	// MaxLogSize bounds the log: certificates hold positions in 48 bits.
	MaxLogSize = 1<<48 - 1
	// BundleSize is the number of entries in a full tlog-tiles bundle.
	BundleSize = 1 << bundleHeight
	// NullEntry is the entry that fills the gaps between batches.
	NullEntry = "\x00\x00\x00\x00"

	bundleHeight = 8
)

// Subtree is the range [Start, End) of the log, with its root.
// An empty batch has Start == End and the empty tree's hash.
type Subtree struct {
	Start uint64 `json:"start"`
	End   uint64 `json:"end"`
	Hash  Hash   `json:"hash"`
}

// Size returns the number of entries in s.
func (s Subtree) Size() uint64 { return s.End - s.Start }

// BatchStart returns where a batch of count entries starts in a log of logSize:
// at the next multiple of BundleSize and of count rounded up to a power of two.
// That makes the batch one subtree which shares no bundle with another batch.
// An empty batch lies at the log's end.
func BatchStart(logSize, count uint64) uint64 {
	if count == 0 {
		return logSize
	}
	mask := uint64(1)<<max(bundleHeight, bits.Len64(count-1)) - 1
	return (logSize + mask) &^ mask
}

// NullRoot returns the root of a tree of 2^height null entries.
func NullRoot(height int) Hash { return nullRoots()[height] }

var nullRoots = sync.OnceValue(func() *[65]Hash {
	roots := [65]Hash{LeafHash([]byte(NullEntry))}
	for i := range roots[1:] {
		roots[i+1] = NodeHash(roots[i], roots[i])
	}
	return &roots
})

// Edge is the log's right edge, which is all that it takes to extend the log.
// The zero value is the empty log. No method changes an Edge.
type Edge struct {
	Size uint64
	// Hashes holds the roots of the largest full subtrees that cover the log,
	// from left to right: one for each bit set in Size.
	Hashes []Hash
}

// Root returns the log's root.
func (e Edge) Root() Hash {
	if len(e.Hashes) == 0 {
		return Root(nil)
	}
	root := e.Hashes[len(e.Hashes)-1]
	for _, left := range slices.Backward(e.Hashes[:len(e.Hashes)-1]) {
		root = NodeHash(left, root)
	}
	return root
}

// AppendNull returns the edge after one null entry.
func (e Edge) AppendNull() Edge {
	log := Edge{Size: e.Size, Hashes: slices.Clone(e.Hashes)}
	log.push(NullRoot(0), 0)
	return log
}

// AppendBatch returns the edge after null padding and one more batch, and that
// batch's subtree. The batch is given as the roots of its full bundles and the
// leaf hashes of its last, partial bundle, of which there are fewer than
// BundleSize.
func (e Edge) AppendBatch(bundles, last []Hash) (Edge, Subtree) {
	start := BatchStart(e.Size, uint64(len(bundles))*BundleSize+uint64(len(last)))
	log := Edge{Size: e.Size, Hashes: slices.Clone(e.Hashes)}
	for log.Size < start {
		height := bits.TrailingZeros64(log.Size)
		log.push(NullRoot(height), height)
	}

	var batch Edge
	for _, bundle := range bundles {
		batch.push(bundle, bundleHeight)
	}
	for _, leaf := range last {
		batch.push(leaf, 0)
	}

	// The batch is aligned, so its full subtrees are the log's too.
	rest := batch.Size
	for _, root := range batch.Hashes {
		height := bits.Len64(rest) - 1
		log.push(root, height)
		rest -= 1 << height
	}
	return log, Subtree{Start: start, End: log.Size, Hash: batch.Root()}
}

// push appends a full subtree in place. Size must be a multiple of 2^height.
func (e *Edge) push(root Hash, height int) {
	for carry := e.Size >> height; carry&1 == 1; carry >>= 1 {
		top := len(e.Hashes) - 1
		root, e.Hashes = NodeHash(e.Hashes[top], root), e.Hashes[:top]
	}
	e.Hashes = append(e.Hashes, root)
	e.Size += 1 << height
}
