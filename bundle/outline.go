package bundle

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

const hashSize = len(mtc.Hash{})

// An Outline is the hashes that stand between a batch's head and its bundles.
// Once it is checked against the head, each bundle can be checked by itself,
// in any order and from any source. It is also all that the log's tree needs
// from a batch: its fields are the arguments of [mtc.Edge.AppendBatch].
type Outline struct {
	Full []mtc.Hash // the root of each full bundle
	Last []mtc.Hash // the hash of each entry of a partial last bundle
}

// OutlineOf returns the outline of a batch, given its bundles in order.
func OutlineOf(bundles []Bundle) Outline {
	var o Outline
	for _, b := range bundles {
		if b.Count == Width {
			o.Full = append(o.Full, b.Hash)
		} else {
			o.Last = b.Leaves
		}
	}
	return o
}

// OutlineSize returns the length of the encoded outline of a batch.
func OutlineSize(head mtc.Subtree) int {
	entries := head.End - head.Start
	return int(entries/Width+entries%Width) * hashSize
}

// ParseOutline decodes the outline of a batch and checks it against its head.
func ParseOutline(head mtc.Subtree, b []byte) (Outline, error) {
	if len(b) != OutlineSize(head) {
		return Outline{}, fmt.Errorf("outline has %d bytes, want %d", len(b), OutlineSize(head))
	}
	hashes := make([]mtc.Hash, len(b)/hashSize)
	for i := range hashes {
		hashes[i] = mtc.Hash(b[i*hashSize:])
	}
	full := (head.End - head.Start) / Width
	o := Outline{Full: hashes[:full:full], Last: hashes[full:]}
	if mtc.Root(o.Roots()) != head.Hash {
		return Outline{}, errors.New("outline does not match the signed batch head")
	}
	return o, nil
}

// Marshal returns the outline's hashes, concatenated.
func (o Outline) Marshal() []byte {
	b := make([]byte, 0, (len(o.Full)+len(o.Last))*hashSize)
	for _, h := range slices.Concat(o.Full, o.Last) {
		b = append(b, h[:]...)
	}
	return b
}

// Roots returns the root of every bundle. The batch head is their root in turn.
func (o Outline) Roots() []mtc.Hash {
	if len(o.Last) == 0 {
		return o.Full
	}
	return append(slices.Clip(o.Full), mtc.Root(o.Last))
}

// Bundle returns the number of entries and the root of bundle i.
func (o Outline) Bundle(i int) (count int, root mtc.Hash) {
	if i < len(o.Full) {
		return Width, o.Full[i]
	}
	return len(o.Last), mtc.Root(o.Last)
}

// Check reports whether c is bundle i.
func (o Outline) Check(i int, c *Contents) error {
	count, hash := o.Bundle(i)
	if len(c.Entries) != count {
		return fmt.Errorf("bundle has %d entries, want %d", len(c.Entries), count)
	}
	if mtc.Root(c.Leaves) != hash {
		return errors.New("entries do not match the signed batch head")
	}
	return nil
}
