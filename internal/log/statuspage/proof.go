package statuspage

import (
	"math/bits"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

// A drawing is three columns of boxes: the path from the entry up to the head
// in the middle, and each of the proof's hashes on its own side.
const (
	rowHeight   = 42
	columnWidth = 126
)

// A drawing is an inclusion proof, laid out.
type drawing struct {
	Index  uint64
	Height int
	Head   mtc.Hash
	Open   bool   // the head is a slice's
	Steps  []step // from the top
}

// A step is two nodes, which hash to the middle node of the row above.
type step struct {
	Y             int
	Path, Sibling mtc.Hash
	SiblingX      int    // from the middle: negative if the sibling is hashed first
	Covers        string // what lies below the sibling
	Leaf          bool   // Path is the entry's own hash
}

// draw lays out a proof that is known to lead from the entry to head.
func draw(entry []byte, index uint64, head mtc.Subtree, proof []mtc.Hash) *drawing {
	d := &drawing{Index: index, Height: (len(proof) + 1) * rowHeight, Steps: make([]step, len(proof))}
	// RFC 6962 splits a range at the largest power of two below its size.
	start, end := head.Start, head.End
	for i := range d.Steps {
		middle := start + 1<<(bits.Len64(end-start-1)-1)
		s := step{Y: (i + 1) * rowHeight, Sibling: proof[len(proof)-1-i], Leaf: i == len(proof)-1}
		if index < middle {
			s.SiblingX, s.Covers, end = columnWidth, plural(end-middle, "entry", "entries"), middle
		} else {
			s.SiblingX, s.Covers, start = -columnWidth, plural(middle-start, "entry", "entries"), middle
		}
		d.Steps[i] = s
	}
	d.Head = mtc.LeafHash(entry)
	for i, s := range slices.Backward(d.Steps) {
		d.Steps[i].Path = d.Head
		if s.SiblingX < 0 {
			d.Head = mtc.NodeHash(s.Sibling, d.Head)
		} else {
			d.Head = mtc.NodeHash(d.Head, s.Sibling)
		}
	}
	return d
}
