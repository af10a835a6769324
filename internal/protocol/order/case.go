package order

import (
	"crypto/sha256"
	"math"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Case is a request that has passed [VerifyProof], with all that follows from it alone.
// That is most of the work of judging it, and needs no machine.
type Case struct {
	Order      mtc.Hash
	Thumbprint string // of the order's account key; empty if that has none
	// Signer is the thumbprint of the key that finalized it, unless that cannot be traced.
	Signer string
	// Renews says that this operator has said yes to it, and is only to look at CAA again.
	Renews bool
	// FirstChance is the first batch that could settle it, if the caller knows. The log may have that already.
	FirstChance uint64

	terms    Terms
	id       request.ID
	keyHash  mtc.Hash
	passes   Passes
	untraced error
	recalled bool // see recall
	// heard says that it has had its hearing, and early that it was made before its signer was replaced.
	heard, early bool
}

// NewCase prepares a request for [Machine.Judge].
func NewCase(p *policy.Policy, r *request.Request) *Case {
	proof := ParseProof(p, r.Proof)
	c := &Case{Order: r.OrderID(p), terms: TermsOf(r), keyHash: sha256.Sum256(r.Key), passes: proof.Passes, FirstChance: math.MaxUint64}
	c.id = request.NewID(p, r.Batch, c.Order, c.keyHash)
	c.Thumbprint, _ = request.Thumbprint(r.Account)
	if c.Signer = c.Thumbprint; len(proof.KeyChanges) > 0 {
		var key []byte
		key, c.untraced = proof.signer(r.Account)
		c.Signer, _ = request.Thumbprint(key) // without one it is allowed nothing
	}
	return c
}
