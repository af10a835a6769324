package slicesim

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// planRevocation may have a request's first entry revoked: at once, so that the revocation
// races a second entry, or after the request's lifetime.
func (r *run) planRevocation(s *site) {
	if !r.Revoke || r.ended || slices.Contains(r.formsOf(r.keys[0]), sha256.Sum256(s.Key)) || r.oneIn(3) {
		return
	}
	r.after(pick(r, 0, r.upTo(2*time.Second), r.upTo(r.storm), r.storm-r.now+r.upTo(5*time.Second)), func() { r.revoke(s) })
}

// revoke names only the first entry, as an owner would that has seen no other.
func (r *run) revoke(target *site) {
	first := []revocation.Range{revocation.One(target.entries[0].index)}
	key := []mtc.Hash{sha256.Sum256(target.Key)}
	q := &request.Request{
		Batch: r.policy.OpenBatch(r.time()), Method: request.Signature, Account: r.keys[0], Key: target.Key, Names: target.Names,
		Revocation: &request.Revocation{List: revocation.New(first, nil), Origin: target.id},
	}
	switch r.rand.IntN(8) {
	case 0:
		q.Account, q.Revocation.List = target.Key, revocation.New(first, key)
	case 1:
		q.Method = request.HTTP01
	case 2:
		q.Method = request.ACME
	case 3:
		q = &request.Request{Batch: q.Batch, Method: request.Approval, Revocation: &request.Revocation{List: q.Revocation.List}}
	case 4:
		q = &request.Request{Batch: q.Batch, Method: request.Approval, Revocation: &request.Revocation{List: revocation.New(nil, key)}}
	}
	if r.byID[q.ID(r.policy)] != nil {
		return
	}
	r.ambush(target)
	s := r.addSite(q)
	if r.oneIn(5) { // a stranger, for whom only liars speak
		s.good, s.answers, s.refuses = false, 0, r.everyone
	}
	for range pick(r, 1, 1, 2) {
		r.take(s, r.anyOf(r.newest.Members()))
	}
	if len(q.Revocation.List.Keys()) > 0 {
		r.orderWithEither(target.Key)
	}
	if !target.isOrder() && r.oneIn(2) {
		r.after(r.mostlyShort(3*time.Second), func() { r.take(target, r.anyOf(r.newest.Members())) })
	}
}

// orderWithEither races the listing of a key with requests for it, and for its negation.
func (r *run) orderWithEither(key []byte) {
	for i, k := range r.keys {
		if string(k) != string(key) {
			continue
		}
		for range 3 {
			r.after(r.mostlyShort(3*time.Second), func() {
				r.take(r.addSite(r.newRequest(request.HTTP01, r.keys[i^r.rand.IntN(2)])), r.anyOf(r.newest.Members()))
			})
		}
	}
}

// cannotVouch reports whether a revocation leaves out an entry of its request, and an operator has leapt over
// one that it names. That operator cannot tell what else to revoke, and so may refuse for ever: a known gap.
func (r *run) cannotVouch(s *site) bool {
	if s.Revocation == nil {
		return false
	}
	for named := range s.Revocation.List.Ranges() {
		if e := r.entries[named.Start]; len(e.site.entries) > 1 && slices.ContainsFunc(r.serving(), func(p *process) bool { return e.slice <= p.followed }) {
			return true
		}
	}
	return false
}

// barredIn returns the first slice that revoked a request or listed its key, or 0.
func (r *run) barredIn(s *site) (first uint64) {
	if s.Revocation != nil {
		return 0
	}
	note := func(slice uint64) {
		if slice > 0 && (first == 0 || slice < first) {
			first = slice
		}
	}
	for _, e := range s.entries {
		note(e.revokedIn)
	}
	for _, form := range r.formsOf(s.Key) {
		note(r.listedIn[form])
	}
	return first
}
