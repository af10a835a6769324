package slicehost

import (
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// DoubtOfExpiry is for a request that has [ErrNeverEntered]. It fails if that may be a revocation which an earlier
// release granted, in a batch that this operator has only copied.
func (r Reading) DoubtOfExpiry(id request.ID) error {
	for batch := id.Batch(); r.latest != nil && id.CountsIn(r.view.Policy, batch); batch++ {
		if r.latest.RevocationsOf(batch) == (mtc.Hash{}) {
			continue
		}
		switch lacks, err := r.origins.MayLackGrants(batch, r.latest.Boundary3); {
		case err != nil:
			return indexError{err}
		case lacks:
			return &api.RetryError{Reason: "the request is too old, and this operator was away when it may have been granted as a revocation; ask another", After: time.Second}
		}
	}
	return nil
}
