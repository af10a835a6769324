// Package proof checks that requests, through either door, were made by their owners.
package proof

import (
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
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
		default:
			errs[i] = native.Verify(r, ids[i])
		}
	}
	return errs
}
