package apply

import (
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// GrantsPerPage is how many of a batch's grants are stored and sent together, but for the last of them.
const GrantsPerPage = 256

// A Grant is all that is kept for long of a revocation that a slice granted. No revocation list has its ID.
type Grant struct {
	ID         request.ID
	Slice      uint64
	ListsKeys  bool
	Validators policy.Set
}

// Grants returns those of a change, in order.
func (c *Change) Grants() (grants []Grant) {
	for _, r := range c.Records {
		if r.Revoked != nil {
			grants = append(grants, Grant{r.ID, c.Number, len(r.Revoked.Keys()) > 0, r.Validators})
		}
	}
	return grants
}

func (g Grant) write(w *wire.Writer) {
	w.Raw(g.ID[:])
	w.U64(g.Slice)
	w.Bool(g.ListsKeys)
	w.U64(uint64(g.Validators))
}

// A GrantChain commits to the first grants of a batch. It begins at zero, and the window covers
// its end. It has none from a slice under [seal.Rules0].
type GrantChain struct {
	Count uint64
	Hash  mtc.Hash
}

// With returns the chain after some more grants.
func (c GrantChain) With(p *policy.Policy, grants ...Grant) GrantChain {
	var w wire.Writer
	for _, g := range grants {
		w = w[:0]
		c.Write(&w)
		g.write(&w)
		c = GrantChain{c.Count + 1, wire.Name(p, "grant record", w)}
	}
	return c
}

// Write appends the chain's one encoding.
func (c GrantChain) Write(w *wire.Writer) {
	w.U64(c.Count)
	w.Hash(c.Hash)
}

// ReadGrantChain undoes [GrantChain.Write].
func ReadGrantChain(r *wire.Reader) GrantChain { return GrantChain{seal.ReadNumber(r), r.Hash()} }

// A GrantRun is consecutive grants of one batch, with the chain of those before them.
type GrantRun struct {
	Before GrantChain
	Grants []Grant
}

// End returns the chain after the run.
func (run GrantRun) End(p *policy.Policy) GrantChain { return run.Before.With(p, run.Grants...) }

// Write appends the run's one encoding.
func (run GrantRun) Write(w *wire.Writer) {
	run.Before.Write(w)
	w.U32(len(run.Grants))
	for _, g := range run.Grants {
		g.write(w)
	}
}

// ReadGrantRun undoes [GrantRun.Write].
func ReadGrantRun(r *wire.Reader) GrantRun {
	run := GrantRun{Before: ReadGrantChain(r)}
	run.Grants = make([]Grant, r.Count(r.Len()/len(request.ID{})))
	for i := range run.Grants {
		g := &run.Grants[i]
		copy(g.ID[:], r.Raw(len(g.ID)))
		g.Slice, g.ListsKeys, g.Validators = seal.ReadNumber(r), r.Bool(), policy.Set(r.U64())
	}
	return run
}
