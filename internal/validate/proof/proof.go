// Package proof checks that requests, through either door, were made by their owners.
package proof

import (
	"crypto/sha256"
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// Check reports, for each request that is not nil, why it is not its owner's. Only revocations
// depend on the policy's amendments.
func Check(p *policy.Policy, requests []*request.Request, ids []request.ID) []error {
	errs, native := make([]error, len(requests)), request.NewVerifier(p)
	for i, r := range requests {
		switch {
		case r == nil:
		case r.Method == request.ACME:
			errs[i] = order.VerifyProof(p, r)
		case Listing(p, r) != nil:
			listing := Listing(p, r)
			errs[i] = Check(p, []*request.Request{listing}, []request.ID{listing.ID(p)})[0]
		default:
			errs[i] = native.Verify(r, ids[i])
		}
	}
	return errs
}

// UsualListing returns nil, unless a request lists an RSA key with an unusual exponent. The same private key
// opens the usual form, so it returns a request that lists that, and has the first for its proof.
func UsualListing(listing *request.Request, batch uint64) *request.Request {
	if !listing.ByKey() || len(listing.Revocation.List.Keys()) == 0 || rules.OneForm(listing.Key) == nil {
		return nil
	}
	usual := rules.Twin(listing.Key)
	list := revocation.New(slices.Collect(listing.Revocation.List.Ranges()), []mtc.Hash{sha256.Sum256(usual)})
	return &request.Request{
		Batch: batch, Method: request.Signature, Account: usual, Key: usual, Names: listing.Names,
		Revocation: &request.Revocation{List: list}, Proof: listing.Append(nil),
	}
}

// Listing returns the request of which r is the [UsualListing], or nil.
func Listing(p *policy.Policy, r *request.Request) *request.Request {
	if !r.ByKey() {
		return nil
	}
	if listing, err := request.Parse(r.Proof); err == nil {
		if usual := UsualListing(listing, r.Batch); usual != nil && usual.ID(p) == r.ID(p) {
			return listing
		}
	}
	return nil
}
