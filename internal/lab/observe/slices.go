package observe

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// checkSlices holds some heads, and those of the windows before end, to P2 and to their rhythm.
func (o *Observer) checkSlices(heads []*window.Slice, end uint64) {
	heads = slices.Clone(heads)
	for n := o.first; n < end; n++ {
		if closing := o.ledger.batch(n).window.SignedSlice(); closing != nil {
			heads = append(heads, closing.Slice)
		}
	}
	slices.SortFunc(heads, func(a, b *window.Slice) int { return cmp.Compare(a.Number, b.Number) })
	for i := 1; i < len(heads); i++ {
		a, b := heads[i-1], heads[i]
		apart := time.Duration(b.Time-a.Time) * time.Millisecond
		if err := b.Agrees(a); err != nil {
			o.violations.Addf(judge.TwoHeads, "quorums signed slices %d and %d, which no one log has: %v", a.Number, b.Number, err)
		} else if a.Batch == b.Batch && !b.Closes() && apart < time.Duration(b.Number-a.Number)*o.policy.Tick() {
			o.violations.Addf(judge.Early, "slice %d is dated only %v after slice %d", b.Number, apart, a.Number)
		}
	}
}

// checkRoots demands that each signed log is the start of the published one, as far as the batches before end show.
func (o *Observer) checkRoots(roots []mtc.Subtree, end uint64) {
	slices.SortFunc(roots, func(a, b mtc.Subtree) int { return cmp.Compare(a.End, b.End) })
	for n := o.first; n < end; n++ {
		t, ok := o.audit.trees[n]
		if !ok {
			continue
		}
		f := t.before.Open()
		for start := f.Start(); len(roots) > 0 && roots[0].End <= start+uint64(len(t.leaves)); roots = roots[1:] {
			signed := roots[0]
			if signed.End > f.Size() {
				f = f.Append(t.leaves[f.Size()-start : signed.End-start]...)
			}
			if signed.End > t.before.Size && signed.Hash != f.Root() {
				o.violations.Addf(judge.TwoHeads, "a quorum signed a log of size %d that batch %d does not extend", signed.End, n)
			}
		}
	}
}
