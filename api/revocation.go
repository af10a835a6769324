package api

import (
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// The paths for revocation, below an operator's URL. A revocation itself goes to
// PathRequests, like any request.
const (
	PathOrigins = "/v1/origins" // GET /{index} for an Origin
	PathNotice  = "/v1/notice"  // GET or POST a Notice
)

// An Origin is what an owner must know of a live entry to revoke it.
type Origin struct {
	// Request is the one that the entry was made for, if the operators have a record of it.
	Request request.ID `json:"request,omitzero"`
	// Indexes are those of all that request's live entries so far, in ascending order.
	Indexes []uint64 `json:"indexes"`
}

// Revocation returns the revocation of the entries, and of any keys.
func (o *Origin) Revocation(keys ...mtc.Hash) *request.Revocation {
	ranges := make([]revocation.Range, len(o.Indexes))
	for i, index := range o.Indexes {
		ranges[i] = revocation.One(index)
	}
	return &request.Revocation{List: revocation.New(ranges, keys), Origin: o.Request}
}
