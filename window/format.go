package window

import (
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Format is a version of the rules for windows and for placing batches in the
// log. A log may begin in any format, and never goes back to an earlier one.
type Format uint8

const (
	// Format1 has heads alone, and signatures on the window and the checkpoint.
	Format1 Format = 1
	// Format2 adds the policy in force, amendments and revocations to the window, a
	// signature on each batch's subtree, and a null entry before each batch.
	Format2 Format = 2
	// Format3 builds a batch from signed slices, the last of which is the window. A
	// batch's start does not depend on its size, so two subtrees cover it.
	Format3 Format = 3
)

// AppendBatch is [mtc.Edge.AppendBatch] for a batch of this format. The null
// entry of format 2 makes the log grow with every batch, and makes a batch exactly
// the right-hand subtree of the draft's landmark.
func (f Format) AppendBatch(edge mtc.Edge, bundles, last []mtc.Hash) (mtc.Edge, mtc.Subtree) {
	if f == Format3 {
		frontier := edge.Open().AppendBundles(bundles...).Append(last...)
		return frontier.Edge(), frontier.Batch()
	}
	if f == Format2 {
		edge = edge.AppendNull()
	}
	return edge.AppendBatch(bundles, last)
}

// Next returns the window after prev, which is nil for window 0 and is of no
// later format. The batch and the edge are as AppendBatch returned them. If the
// window is to record an amendment, p is the policy that Amend gave. Next panics in
// format 3, whose windows come from Close.
func (f Format) Next(p *policy.Policy, prev *Window, batch mtc.Subtree, edge mtc.Edge, cut, outcomes mtc.Hash) *Window {
	if f == Format3 {
		panic("window: a window of format 3 comes from Close")
	}
	w := f.next(p, prev, batch, edge)
	w.Cut, w.Outcomes = cut, outcomes
	return w
}

// next fills in the fields that do not set format 3 apart.
func (f Format) next(p *policy.Policy, prev *Window, batch mtc.Subtree, edge mtc.Edge) *Window {
	w := &Window{Format: f, Policy: p.Hash(), Size: edge.Size, Root: edge.Root()}
	if prev == nil {
		prev = new(Window)
	} else {
		w.Number, w.Previous = prev.Number+1, prev.Hash()
	}
	expired := max(len(prev.Batches)+1-p.WindowLength, 0)
	w.Batches = slices.Concat(prev.Batches[expired:], []mtc.Subtree{batch})
	if f >= Format2 {
		w.InForce, w.Amendment = p.At(w.Number).RevisionHash(), pendingHash(p, w.Number)
		w.Boundary, w.Revocations = w.Number, make([]mtc.Hash, len(w.Batches))
	}
	if prev.Format >= Format2 {
		w.Boundary = prev.Boundary
		copy(w.Revocations, prev.Revocations[expired:])
	}
	return w
}

// FormatOf returns the format of batch n, which is not after w's own.
func (w *Window) FormatOf(n uint64) Format {
	switch {
	case w.Format == Format3 && n >= w.Boundary3:
		return Format3
	case w.Format >= Format2 && n >= w.Boundary:
		return Format2
	}
	return Format1
}
