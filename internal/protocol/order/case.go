package order

import (
	"crypto/sha256"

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
	// Entered is for the caller to set, if this operator's log has an entry of the request.
	Entered bool

	terms    Terms
	keyHash  mtc.Hash
	passes   Passes
	untraced error
}

// NewCase prepares a request for [Machine.Facts].
func NewCase(p *policy.Policy, r *request.Request) *Case {
	proof := ParseProof(p, r.Proof)
	c := &Case{Order: r.OrderID(p), terms: TermsOf(r), keyHash: sha256.Sum256(r.Key), passes: proof.Passes}
	c.Thumbprint, _ = request.Thumbprint(r.Account)
	if c.Signer = c.Thumbprint; len(proof.KeyChanges) > 0 {
		var key []byte
		key, c.untraced = proof.signer(r.Account)
		c.Signer, _ = request.Thumbprint(key) // without one it is allowed nothing
	}
	return c
}
