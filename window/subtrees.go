package window

import (
	"fmt"
	"slices"
	"sort"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Subtrees returns the subtrees that the compact certificates of batch n lead to: its
// head before format 3, and then those of its cover that have one of its entries.
func (w *Window) Subtrees(n uint64) []mtc.Subtree {
	batch, _ := w.Batch(n)
	switch c := w.coverOf(n); {
	case batch.Size() == 0:
		return nil
	case w.FormatOf(n) != Format3:
		return []mtc.Subtree{batch}
	case c.Left.End <= batch.Start:
		return []mtc.Subtree{c.Right}
	default:
		return []mtc.Subtree{c.Left, c.Right}
	}
}

// LandmarkSubtrees is Subtrees with, in format 3, those of the cover that have only null
// entries and earlier batches. No certificate leads to them, but a verifier that follows
// the draft may not ask for a landmark's certificates until it has both of its subtrees.
func (w *Window) LandmarkSubtrees(n uint64) []mtc.Subtree {
	if w.FormatOf(n) != Format3 {
		return w.Subtrees(n)
	}
	c := w.coverOf(n)
	return slices.DeleteFunc([]mtc.Subtree{c.Left, c.Right}, func(s mtc.Subtree) bool { return s.Size() == 0 })
}

// SubtreeOf returns the batch of the entry at index, and the subtree that its compact
// certificate leads to, if a batch that w lists has such an entry.
func (w *Window) SubtreeOf(index uint64) (batch uint64, to mtc.Subtree, ok bool) {
	batch = w.reaching(index + 1)
	to, ok = w.Batch(batch)
	if !ok || index < to.Start || index >= to.End {
		return 0, mtc.Subtree{}, false
	}
	if w.FormatOf(batch) == Format3 {
		to = w.coverOf(batch).Of(index)
	}
	return batch, to, true
}

// reaching returns the first batch that w lists and that ends at size or later. If there
// is none, it returns the batch after w's own.
func (w *Window) reaching(size uint64) uint64 {
	return w.First() + uint64(sort.Search(len(w.Batches), func(i int) bool { return w.Batches[i].End >= size }))
}

// Compact returns the compact form of a certificate of a batch that w lists, given its
// path in the subtree that SubtreeOf names.
func (w *Window) Compact(c *mtc.Certificate, path []mtc.Hash) ([]byte, error) {
	_, to, ok := w.SubtreeOf(c.Index)
	if !ok {
		return nil, fmt.Errorf("window %d lists no batch with an entry at index %d", w.Number, c.Index)
	}
	c, err := c.WithPath(to, path)
	if err != nil {
		return nil, err
	}
	return c.WithSignatures(nil)
}

// Append returns the log's edge after w's own batch, given the edge before and the
// batch as [mtc.Edge.AppendBatch] takes it. It fails unless that gives every hash that w
// has for the batch and for the log.
func (w *Window) Append(before mtc.Edge, bundles, last []mtc.Hash) (mtc.Edge, error) {
	edge, head := w.Format.AppendBatch(before, bundles, last)
	switch {
	case head != w.Head():
		return mtc.Edge{}, fmt.Errorf("the entries do not give the head of batch %d", w.Number)
	case edge.Size != w.Size || edge.Root() != w.Root:
		return mtc.Edge{}, fmt.Errorf("the log does not have the root that window %d gives it", w.Number)
	case w.Format == Format3 && before.Open().AppendBundles(bundles...).Append(last...).Cover() != w.coverOf(w.Number):
		return mtc.Edge{}, fmt.Errorf("the log does not have the subtrees that window %d gives its batch", w.Number)
	}
	return edge, nil
}

// Landmarks returns the file of the landmarks that are active as of w, in the draft that
// is in force for it. The log had the given size before the oldest batch that w lists.
func (w *Window) Landmarks(p *policy.Policy, before uint64) []byte {
	if w.Format != Format3 || w.Under(p).MTCDraft == mtc.Draft5 {
		return mtc.LandmarkList(w.Number, before, w.Batches)
	}
	return mtc.ExpiringLandmarkList(w.Number, before, w.Batches, p.NotAfter)
}
