package revoke

import (
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/validate/proof"
	"github.com/lantern-trust/lantern/request"
)

// The first releases certified RSA keys with any exponent, and the hash of one shows nothing of its modulus.
// So each operator that passes the listing of such a key has the sweep list its usual form too.

// noteListing takes a revocation that has passed. Only a live certificate of those releases can add one.
func (j *Judge) noteListing(r *request.Request) {
	if proof.UsualListing(r, r.Batch) != nil {
		j.unusual.Store(string(r.Key), r.Append(nil))
	}
}

// usualListings returns a revocation for each such key that is listed without its usual form.
func (q *inquiry) usualListings() (requests []*request.Request) {
	for key, encoded := range q.unusual.Range {
		listing, _ := request.Parse(encoded.([]byte)) // It is what Append gave.
		if r := proof.UsualListing(listing, q.policy.OpenBatch(q.Now())); !q.isNews(r.Revocation.List) {
			q.unusual.Delete(key)
		} else if q.checkFollows(listing) == nil {
			requests = append(requests, r)
		}
	}
	return requests
}

// checkFollows waits for the log to have all of the listing from which another follows.
func (q *inquiry) checkFollows(listing *request.Request) error {
	if q.isNews(listing.Revocation.List) {
		return logstore.ErrNotYet
	}
	return nil
}
