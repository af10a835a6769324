// Package observe keeps what an operator saw at each attempt to validate a name.
//
// Observations are JSON lines, in zstd frames, in files named for the batch in
// which their request was made. Those on which a yes rests are its evidence. They
// are synced before the yes leaves, to BATCH-STAMP.v2.jsonl.zst, and stay until
// its certificate has expired. The others are notes, in BATCH-STAMP.notes.v2.jsonl.zst.
// Anyone can cause those, so they have a budget, and a failing disk loses them.
package observe

import (
	"net/netip"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// An Observation is one attempt at one name. One with a request, an order and
// no name says that the order's attempts count for the request.
type Observation struct {
	Request request.ID `json:"request,omitzero"`
	Order   mtc.Hash   `json:"order,omitzero"` // of an ACME challenge, which comes before its request
	Time    time.Time  `json:"time"`
	Name    string     `json:"name,omitempty"`
	Method  string     `json:"method,omitempty"`

	// Evidence says whom the yes was for. An ACME challenge has no key yet.
	Account string   `json:"account,omitempty"`  // the thumbprint that ends its URL
	Key     mtc.Hash `json:"key,omitzero"`       // the SHA-256 of the SubjectPublicKeyInfo
	CAAOnly bool     `json:"caa_only,omitempty"` // control was shown earlier
	// ControlOnly says that CAA was not checked, so that a pass counts only for a revocation.
	ControlOnly bool `json:"control_only,omitempty"`

	Records   []string        `json:"records,omitempty"` // CAA, CNAME and TXT
	DNSSEC    bool            `json:"dnssec,omitempty"`  // the resolver verified every answer
	Addresses []netip.Addr    `json:"addresses,omitempty"`
	Hops      []challenge.Hop `json:"hops,omitempty"`
	Omitted   int             `json:"omitted,omitempty"` // how many of those, and of the hops' URLs, had no room

	Problem string `json:"problem,omitempty"` // none if the attempt passed
	Detail  string `json:"detail,omitempty"`
}

// size is about the memory that an observation holds.
func (o *Observation) size() int {
	size := 512
	for _, record := range o.Records {
		size += len(record)
	}
	for _, hop := range o.Hops {
		size += 128 + len(hop.URL) + len(hop.Error)
	}
	return size
}
