package apply

import (
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// ChainEntries returns the hash of the records of a batch's entries after some more of them. It begins
// at zero, and the window covers its end. It does not show where slices end, so nobody need keep that.
func ChainEntries(p *policy.Policy, chain mtc.Hash, records ...Record) mtc.Hash {
	var w wire.Writer
	for _, r := range records {
		w = r.append(append(w[:0], chain[:]...))
		chain = wire.Name(p, "entry record", w)
	}
	return chain
}

// A Gap is the closed batches in which an operator lacks records. It is filled from its end: first
// a batch's entries, and then its grants.
type Gap struct {
	From, To uint64 // the batches, without To
	// End is the index from which on the operator has every record.
	End uint64
	// Chain is that of the records before End in the last batch, or zero if none of that has been filled.
	Chain mtc.Hash
	// Grants is the chain of the last batch's grants that are lacking, or zero until its entries are filled.
	Grants GrantChain
}

// LacksOnlyGrants reports whether the last batch's entries have been filled.
func (g Gap) LacksOnlyGrants() bool { return g.Grants.Count > 0 }

// IsEmpty reports whether nothing is lacking.
func (g Gap) IsEmpty() bool { return g.From >= g.To }

// Hides reports whether an entry's record, or that of a later entry for the same request, may be lacking.
func (g Gap) Hides(index uint64) bool { return !g.IsEmpty() && index < g.End }

// A Page is the records of consecutive entries of one closed batch, or else whole pages of its grants.
type Page struct {
	Opening []byte   // of the state after the batch
	Before  mtc.Hash // the chain of the batch's earlier records
	Records []Record
	Grants  GrantRun
}

// Less returns the gap that a page from anyone leaves, or false unless the page is what the gap ends
// with. w is the true window of the gap's last batch, and p has the amendments that it names.
func (g Gap) Less(p *policy.Policy, w *window.Window, page *Page) (Gap, bool) {
	after, err := ParseOpening(p, w, page.Opening)
	if err != nil {
		return g, false
	}
	if g.LacksOnlyGrants() {
		run := page.Grants
		if len(page.Records) > 0 || len(run.Grants) == 0 || run.Before.Count%GrantsPerPage != 0 || run.End(p) != g.Grants {
			return g, false
		}
		if g.Grants = run.Before; !g.LacksOnlyGrants() {
			g.To--
		}
		return g, true
	}
	want := g.Chain
	if want == (mtc.Hash{}) {
		want = after.closed
	}
	if ChainEntries(p, page.Before, page.Records...) != want || len(page.Records) == 0 && want != (mtc.Hash{}) {
		return g, false
	}
	if len(page.Records) > 0 {
		g.End = page.Records[0].Index
	}
	if g.Chain = page.Before; g.Chain != (mtc.Hash{}) {
		return g, true
	}
	if g.Grants = after.closedGrants; !g.LacksOnlyGrants() {
		g.To--
	}
	return g, true
}
