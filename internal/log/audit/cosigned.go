package audit

import (
	"iter"
	"slices"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A validator that signed a slice and no window counts only through the cosignature that a view
// carries. A wrong one fails the view's own check. The checks here are for one that is left out.

// lastCosigned yields, for each cosignature in a view, the last live entry that it vouches for.
func lastCosigned(view window.View) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, w := range view {
			for _, c := range w.Cosignatures() {
				if index, ok := lastEntryBelow(view[0], min(c.Size, w.Size)); ok && !yield(index) {
					return
				}
			}
		}
	}
}

func lastEntryBelow(w *window.Signed, size uint64) (index uint64, ok bool) {
	for _, b := range slices.Backward(w.Batches) {
		if end := min(b.End, size); b.Start < end {
			return end - 1, true
		}
	}
	return 0, false
}

// lacksCosigners returns an error if a source's view counts fewer signers for some entry than it could.
func (k *knowledge) lacksCosigners(p *policy.Policy, source string, view window.View) error {
	for _, w := range k.respondents {
		for index := range lastCosigned(w.view) {
			owed := k.owed(p, source, func(other *respondent) policy.Set { return other.view.SignersOf(p, index) })
			if missing := owed &^ view.SignersOf(p, index); missing != 0 && index >= view[0].Batches[0].Start {
				return stalef("it withholds signatures that others have on the log with entry %d: those of operators %v", index, missing)
			}
		}
	}
	return nil
}

// checkUpdateCosigners holds the view that a reader has after an update to the source's own.
func (e *exam) checkUpdateCosigners(update window.View) error {
	for index := range lastCosigned(e.view) {
		if missing := e.view.SignersOf(e.Policy, index) &^ update.SignersOf(e.Policy, index); missing != 0 && update[0].Number == e.top.Number {
			return stalef("its updates withhold signatures that its view has on the log with entry %d: those of operators %v", index, missing)
		}
	}
	return nil
}

// checkTipCosigners holds the tip to the source's own view, since a mirror fetches only what a tip lists.
// A window that the operator has signed meanwhile will do instead.
func (e *exam) checkTipCosigners(tip *api.Tip) error {
	if tip.Windows[0].Number != e.top.Number {
		return nil
	}
	for _, w := range e.view {
		for _, c := range w.Cosignatures() {
			listed := slices.ContainsFunc(tip.Cosigned, func(t api.TipCosignature) bool { return t.Operator == c.Operator && t.Size >= c.Size })
			signed := slices.ContainsFunc(tip.Windows, func(t api.TipWindow) bool {
				batch, _ := e.top.Batch(t.Number)
				return t.Signers.Has(c.Operator) && batch.End >= min(c.Size, w.Size)
			})
			if !listed && !signed {
				return stalef("its tip does not list operator %d's signature on the log of size %d", c.Operator, c.Size)
			}
		}
	}
	return nil
}
