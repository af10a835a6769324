package window

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
)

// Closing is what a window of format 3 has as the last slice of its batch.
type Closing struct {
	// Number and Previous are as in a Slice.
	Number   uint64   `json:"number"`
	Previous mtc.Hash `json:"previous"`
	Contents
}

// Close is NextSlice for the slice that closes the open batch, which has the given
// revocation list, or none. It returns the window. If that is to record an amendment, p
// is the policy that Amend gave.
func Close(p *policy.Policy, prev *Window, last *Slice, f mtc.Frontier, c Contents, list *revocation.List) *Window {
	s := NextSlice(p, prev, last, f, c)
	w := Format3.next(p, prev, f.Batch(), f.Edge())
	w.Closing = Closing{Number: s.Number, Previous: s.Previous, Contents: c}
	w.Boundary3, w.Covers = w.Number, make([]mtc.Cover, len(w.Batches))
	if prev != nil && prev.Format == Format3 {
		w.Boundary3 = prev.Boundary3
		copy(w.Covers, prev.Covers[w.First()-prev.First():])
	}
	w.Covers[len(w.Covers)-1] = f.Cover()
	return w.Revoking(list)
}

// Slice returns w as the head of the slice that closed its batch, or nil before format 3.
func (w *Window) Slice() *Slice {
	if w.Format != Format3 {
		return nil
	}
	s := w.sliceFields()
	s.Window = sha256.Sum256(policy.Message(w.Policy, "window rest", w.appendRest(nil, 0)))
	return s
}

// sliceFields returns all of w's Slice but its Window.
func (w *Window) sliceFields() *Slice {
	c := w.Closing
	return &Slice{
		Policy: w.Policy, Batch: w.Number, Number: c.Number, Time: c.Time, Size: w.Size, Root: w.Root,
		InForce: w.InForce, Amendment: w.Amendment, Previous: c.Previous,
		Proposal: c.Proposal, Requests: c.Requests, Revocations: c.Revocations,
	}
}

// windowOf is the inverse of sliceFields.
func windowOf(s *Slice) *Window {
	return &Window{
		Format: Format3, Policy: s.Policy, Number: s.Batch, Size: s.Size, Root: s.Root, InForce: s.InForce, Amendment: s.Amendment,
		Closing: Closing{s.Number, s.Previous, Contents{s.Time, s.Proposal, s.Requests, s.Revocations}},
	}
}

func (w *Window) checkFormat3(p *policy.Policy) error {
	if w.Boundary > w.Boundary3 || w.Boundary3 > w.Number || len(w.Covers) != len(w.Batches) || w.Closing.Number <= w.Number-w.Boundary3 {
		return fmt.Errorf("window %d is of format 3, and its batches are not", w.Number)
	}
	if earlier := w.Covers[:max(w.Boundary3, w.First())-w.First()]; slices.ContainsFunc(earlier, func(c mtc.Cover) bool { return c != mtc.Cover{} }) {
		return fmt.Errorf("window %d has subtrees for a batch from before format 3", w.Number)
	}
	return w.Slice().check(p)
}

// coverOf returns the cover of batch n. It is zero before format 3, or if w does not
// list the batch.
func (w *Window) coverOf(n uint64) mtc.Cover {
	if w.Format != Format3 || n < w.First() || n > w.Number {
		return mtc.Cover{}
	}
	return w.Covers[n-w.First()]
}
