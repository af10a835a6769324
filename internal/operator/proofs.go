package operator

import (
	"crypto/sha256"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/lantern-trust/lantern/internal/validate/proof"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// provenKept is how many good proofs are remembered, so that neither the door's own endorsement nor a repack checks one again.
	provenKept = 1 << 16
	// worthSending is the fewest proofs that cost more than their way to a worker and back.
	worthSending = 4
)

// prove reports, for each request that is not nil, why it is not its owner's. The caller has one of cores.
func (o *Operator) prove(p *policy.Policy, requests []*request.Request, ids []request.ID, cores *semaphore.Weighted) []error {
	var (
		places   []int
		names    []mtc.Hash
		fresh    []*request.Request
		freshIDs []request.ID
	)
	for i, r := range requests {
		if r == nil {
			continue
		}
		name := nameWithProof(r)
		if !o.proven.Contains(name) {
			places, names, fresh, freshIDs = append(places, i), append(names, name), append(fresh, r), append(freshIDs, ids[i])
		}
	}
	errs := make([]error, len(requests))
	for i, err := range o.checkProofs(p, fresh, freshIDs, cores) {
		if errs[places[i]] = err; err == nil && !revokes(fresh[i]) {
			o.proven.Add(names[i], struct{}{})
		}
	}
	return errs
}

// nameWithProof tells apart two requests with one ID.
func nameWithProof(r *request.Request) mtc.Hash {
	short, proof := *r, sha256.Sum256(r.Proof)
	short.Proof = proof[:]
	return sha256.Sum256(short.Append(make([]byte, 0, 2<<10))) // on the stack, even with an ML-DSA key
}

func (o *Operator) noteProven(r *request.Request) { o.proven.Add(nameWithProof(r), struct{}{}) }

// checkProofs has a checking worker do the work if there is one, but not for revocations, which depend on
// the newest amendment. Another has the core meanwhile, or the way to a worker and back would set the pace.
func (o *Operator) checkProofs(p *policy.Policy, requests []*request.Request, ids []request.ID, cores *semaphore.Weighted) (errs []error) {
	if o.checkers != nil && len(requests) >= worthSending && !slices.ContainsFunc(requests, revokes) {
		if lend(cores, func() { errs = o.checkers.Prove(requests) }); errs != nil {
			return errs
		}
	}
	return proof.Check(p, requests, ids)
}

func revokes(r *request.Request) bool { return r.Revocation != nil }
