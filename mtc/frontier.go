package mtc

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// DenseStart returns where a batch of format 3 starts in a log of logSize: at the next
// multiple of BundleSize after at least one null entry. It does not depend on the
// batch's size, so an entry has its index before the batch closes.
func DenseStart(logSize uint64) uint64 { return logSize - logSize%BundleSize + BundleSize }

// A Frontier is the log's right edge while a batch of format 3 is open. It holds a few
// hashes for each bit of the log's size, and no result costs more than hashing those.
// Get one from [Edge.Open]. No method changes a Frontier.
type Frontier struct {
	before Edge // the log at the last window
	batch  Edge // the batch's entries, as a tree of their own
	// nodes are the roots of the log's largest full subtrees within the batch, from left
	// to right. None is merged with what precedes the batch, so none spans the point
	// at which the two subtrees of the batch's Cover meet.
	nodes []Hash
}

// Open returns the frontier of the batch that follows e, with its null entries in place.
func (e Edge) Open() Frontier { return Frontier{before: e} }

// Before returns the edge that f was opened from.
func (f Frontier) Before() Edge { return f.before }

// Start returns the index of the batch's first entry.
func (f Frontier) Start() uint64 { return DenseStart(f.before.Size) }

// Size returns the size of the log.
func (f Frontier) Size() uint64 { return f.Start() + f.batch.Size }

// Append returns the frontier after more entries, given by their leaf hashes.
func (f Frontier) Append(leaves ...Hash) Frontier { return f.append(leaves, 0) }

// AppendBundles is Append for full bundles, given by their roots. It panics unless
// Size is a multiple of BundleSize.
func (f Frontier) AppendBundles(roots ...Hash) Frontier {
	if len(roots) > 0 && f.batch.Size%BundleSize != 0 {
		panic("mtc: a full bundle cannot follow a partial one")
	}
	return f.append(roots, bundleHeight)
}

func (f Frontier) append(roots []Hash, height int) Frontier {
	f.batch.Hashes, f.nodes = slices.Clone(f.batch.Hashes), slices.Clone(f.nodes)
	for _, root := range roots {
		f.batch.push(root, height)
		for end, width := f.Size(), uint64(2)<<height; end%width == 0 && end-width >= f.Start(); width *= 2 {
			top := len(f.nodes) - 1
			root, f.nodes = NodeHash(f.nodes[top], root), f.nodes[:top]
		}
		f.nodes = append(f.nodes, root)
	}
	return f
}

// Batch returns the batch's range and its head: the root of its entries alone. That
// ties bundles to a window, and is in general no subtree of the log.
func (f Frontier) Batch() Subtree {
	return Subtree{Start: f.Start(), End: f.Size(), Hash: f.batch.Root()}
}

// Root returns the log's root.
func (f Frontier) Root() Hash { return f.Edge().Root() }

// Edge returns the log's edge, from which the next batch opens.
func (f Frontier) Edge() Edge { return f.edgeOf(0, f.Size()) }

// Cover returns the two subtrees that cover the batch and its null entries.
func (f Frontier) Cover() Cover {
	c := CoverOf(f.before.Size, f.Size())
	c.Left.Hash, c.Right.Hash = f.edgeOf(c.Left.Start, c.Left.End).Root(), f.edgeOf(c.Right.Start, c.Right.End).Root()
	return c
}

// edgeOf returns the edge of the subtree [start, end), as a tree of its own. Neither
// bound may lie inside a subtree of which f has only the root.
func (f Frontier) edgeOf(start, end uint64) (edge Edge) {
	add := func(from, to uint64, root func(i, height int) Hash) {
		for i, height := range heights(from, to) {
			if from >= start && from < end {
				edge.push(root(i, height), height)
			}
			from += 1 << height
		}
	}
	null := func(_, height int) Hash { return NullRoot(height) }
	add(0, f.before.Size, func(i, _ int) Hash { return f.before.Hashes[i] })
	add(f.before.Size, f.before.Size+1, null) // the two subtrees may meet just after it
	add(f.before.Size+1, f.Start(), null)
	add(f.Start(), f.Size(), func(i, _ int) Hash { return f.nodes[i] })
	return edge
}

// heights returns those of the largest full subtrees that make up [start, end), from
// left to right.
func heights(start, end uint64) (list []int) {
	for start < end {
		height := min(bits.TrailingZeros64(start), bits.Len64(end-start)-1)
		list, start = append(list, height), start+1<<height
	}
	return list
}

// The sizes of the largest encodings. A size has 48 bits.
const (
	MaxEdgeSize     = 8 + 48*HashSize
	MaxFrontierSize = 2*MaxEdgeSize + 2*48*HashSize
)

// Marshal returns the edge's size and then its hashes.
func (e Edge) Marshal() []byte {
	return AppendHashes(binary.BigEndian.AppendUint64(nil, e.Size), e.Hashes)
}

// ParseEdge parses what [Edge.Marshal] wrote. Only its Root shows whether it is right.
func ParseEdge(b []byte) (e Edge, _ error) {
	if s := cryptobyte.String(b); !e.read(&s) || !s.Empty() {
		return Edge{}, errors.New("the log's edge is malformed")
	}
	return e, nil
}

func (e *Edge) read(s *cryptobyte.String) bool {
	return s.ReadUint64(&e.Size) && e.Size <= MaxLogSize && ReadHashes(s, &e.Hashes, bits.OnesCount64(e.Size))
}

// Marshal returns the frontier's one encoding.
func (f Frontier) Marshal() []byte {
	return AppendHashes(append(f.before.Marshal(), f.batch.Marshal()...), f.nodes)
}

// ParseFrontier parses what [Frontier.Marshal] wrote. A signed Root vouches for all of
// it but Batch, so take one from a peer only by appending the batch's entries anew.
func ParseFrontier(b []byte) (f Frontier, _ error) {
	s := cryptobyte.String(b)
	if !f.before.read(&s) || !f.batch.read(&s) || f.Size() > MaxLogSize ||
		!ReadHashes(&s, &f.nodes, len(heights(f.Start(), f.Size()))) || !s.Empty() {
		return Frontier{}, errors.New("the log's frontier is malformed")
	}
	return f, nil
}
