package chromium

import (
	"cmp"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// A Subtree is one of a batch's, for a stock verifier to trust.
type Subtree struct {
	Batch uint64 `json:"batch"`
	mtc.Subtree
}

// Subtrees returns all that a window has, by start and then by end, as Chromium demands. That is
// not the batches' order in format 3, where the first of a batch's two may reach back over others.
func Subtrees(w *window.Window) (all []Subtree) {
	for n := w.First(); n <= w.Number; n++ {
		for _, s := range w.LandmarkSubtrees(n) {
			all = append(all, Subtree{n, s})
		}
	}
	slices.SortFunc(all, func(a, b Subtree) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End)) })
	return all
}
