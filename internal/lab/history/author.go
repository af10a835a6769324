// Package history makes up a valid signed log of any size, with no requests,
// validation or agreement. The same policy and seed give the same entries.
package history

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An Author holds every operator's keys, and writes one batch after another.
// A copy with another Seed is a fork.
type Author struct {
	Policy *policy.Policy
	Keys   []*keys.Keys // in the order of the policy's operators
	Seed   uint64
	Format window.Format // of the next batch

	// Window is the newest, and Lists the outcome lists that an operator would
	// keep. They are all empty: no request stands behind the entries.
	Window *window.Window
	Lists  tally.History
}

// Next makes the next batch, with the given number of entries, and returns its
// bundles. It uses every core.
func (a *Author) Next(entries int) []bundle.Bundle {
	var (
		number   uint64
		edge     mtc.Edge
		previous mtc.Hash
	)
	if last := a.Lists.Last(); last != nil {
		number, edge, previous = last.Batch+1, last.Edge, last.Name
	}
	bundles := a.bundles(number, entries)
	outline := bundle.OutlineOf(bundles)
	edge, head := a.Format.AppendBatch(edge, outline.Full, outline.Last)
	list := tally.Empty(a.Policy, number, previous, edge)
	kept := a.Lists[max(len(a.Lists)+1-tally.HistoryLength(a.Policy, list.Batch), 0):]
	a.Lists = append(kept[:len(kept):len(kept)], list)
	a.Window = a.Format.Next(a.Policy, a.Window, head, edge, mtc.Hash{}, list.Name)
	return bundles
}

func (a *Author) bundles(batch uint64, entries int) []bundle.Bundle {
	bundles := make([]bundle.Bundle, (entries+bundle.Width-1)/bundle.Width)
	template := a.Policy.Template(batch)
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
