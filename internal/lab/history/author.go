// Package history makes up a valid signed log of any size, with no requests,
// validation or agreement. The same policy and seed give the same entries.
package history

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// An Author holds every operator's keys, and writes one batch after another.
// A copy with another Seed is a fork.
type Author struct {
	Policy *policy.Policy
	Keys   []*keys.Keys // in the order of the policy's operators
	Seed   uint64
	Format window.Format // of the next batch

	// Sites, if it is set, may choose what an entry says. It is called from many goroutines.
	Sites func(batch uint64, i int) (_ Site, chosen bool)

	// Window is the newest, and Before the log's edge before its batch.
	Window *window.Window
	Before mtc.Edge
	// Lists are the outcome lists that an operator would keep, up to format 2. They are
	// all empty: no request stands behind the entries.
	Lists []*tally.List

	edge mtc.Edge // at Window
}

// Next makes the next batch, with the given number of entries, and returns its
// bundles. It uses every core.
func (a *Author) Next(entries int) []bundle.Bundle { return a.NextRevoking(entries, nil) }

// NextRevoking is Next for a batch with a revocation list, which format 1 cannot have.
func (a *Author) NextRevoking(entries int, revoked *revocation.List) []bundle.Bundle {
	var number uint64
	if a.Window != nil {
		number = a.Window.Number + 1
	}
	bundles := a.bundles(number, entries)
	if a.Before = a.edge; a.Format == window.Format3 {
		a.closeSlices(number, bundle.OutlineOf(bundles), revoked)
	} else {
		a.closeWhole(number, bundle.OutlineOf(bundles))
		a.Window = a.Window.Revoking(revoked)
	}
	return bundles
}

func (a *Author) closeWhole(number uint64, outline bundle.Outline) {
	var previous mtc.Hash
	if a.Window != nil {
		previous = a.Window.Outcomes
	}
	edge, head := a.Format.AppendBatch(a.edge, outline.Full, outline.Last)
	list := tally.NewList(a.Policy, tally.Header{Format: window.Format1, Batch: number, Previous: previous, Edge: edge}, nil)
	kept := a.Lists[max(len(a.Lists)-int(number-apply.FirstKept(a.Policy, number)), 0):]
	a.Lists = append(kept[:len(kept):len(kept)], list)
	a.Window, a.edge = a.Format.Next(a.Policy, a.Window, head, edge, mtc.Hash{}, list.Name), edge
}

// closeSlices has one slice with all the entries, and then the closing one.
func (a *Author) closeSlices(number uint64, outline bundle.Outline, revoked *revocation.List) {
	f := a.edge.Open().AppendBundles(outline.Full...).Append(outline.Last...)
	last := window.NextSlice(a.Policy, a.Window, nil, f, window.Contents{Time: a.Policy.Opening(number).UnixMilli()})
	a.Window = window.Close(a.Policy, a.Window, last, f, window.Contents{Time: a.Policy.Close(number).UnixMilli()}, revoked)
	a.edge = f.Edge()
}

// Template returns what the entries of a batch share, if that is the next or of its format.
func (a *Author) Template(batch uint64) *mtc.Template {
	if a.Format == window.Format3 {
		return a.Policy.SliceTemplate(batch)
	}
	return a.Policy.Template(batch)
}

func (a *Author) bundles(batch uint64, entries int) []bundle.Bundle {
	bundles := make([]bundle.Bundle, (entries+bundle.Width-1)/bundle.Width)
	template := a.Template(batch)
	var next atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), (len(bundles)+7)/8) {
		workers.Go(func() {
			var builder bundle.Builder
			var subject, entry []byte
			for i := int(next.Add(1) - 1); i < len(bundles); i = int(next.Add(1) - 1) {
				for j := i * bundle.Width; j < min((i+1)*bundle.Width, entries); j++ {
					s := a.Site(batch, j)
					subject, _ = mtc.AppendSubject(subject[:0], s.Key, s.Names) // Site makes only what fits
					entry = template.AppendEntry(entry[:0], subject, uint64(s.Validators))
					builder.Add(entry)
				}
				bundles[i] = builder.Finish()
			}
		})
	}
	workers.Wait()
	return bundles
}

// Sign returns w with the signatures of the given operators, dated at its close.
func (a *Author) Sign(w *window.Window, signers policy.Set) (*window.Signed, error) {
	signed := &window.Signed{Window: w}
	for i, o := range a.Policy.Operators {
		if !signers.Has(o.Number) {
			continue
		}
		signature, err := window.Sign(a.Policy, w, o.Number, a.Keys[i].Cosign, a.Policy.Close(w.Number))
		if err != nil {
			return nil, err
		}
		signed.Signatures = append(signed.Signatures, signature)
	}
	return signed, nil
}
