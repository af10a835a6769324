package slicesim

import (
	"cmp"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func (r *run) mayRevoke(s *site) bool {
	return r.Revoke && !slices.Contains(r.formsOf(r.keys[0]), sha256.Sum256(s.Key))
}

// planRevocation may have a request's first entry revoked: at once, so that the revocation
// races a second entry, or after the request's lifetime.
func (r *run) planRevocation(s *site) {
	if !r.mayRevoke(s) || r.ended || r.OneIn(3) {
		return
	}
	r.after(pick(r, 0, r.UpTo(2*time.Second), r.UpTo(r.storm), r.storm-r.now+r.UpTo(5*time.Second)), func() { r.revoke(s, 0) })
}

// revoke names only the first entry, as an owner would that has seen no other. Door 0 is any.
func (r *run) revoke(target *site, door int) {
	first := []revocation.Range{revocation.One(target.entries[0].index)}
	key := []mtc.Hash{sha256.Sum256(target.Key)}
	q := &request.Request{
		Batch: r.policy.OpenBatch(r.time()), Method: request.Signature, Account: r.keys[0], Key: target.Key, Names: target.Names,
		Revocation: &request.Revocation{List: revocation.New(first, nil), Origin: target.id},
	}
	switch r.IntN(8) {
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
	if r.OneIn(5) { // a stranger, for whom only liars speak
		s.good, s.answers, s.refuses = false, 0, r.everyone
	}
	for range pick(r, 1, 1, 2) {
		r.take(s, cmp.Or(door, r.anyOf(r.newest.Members())))
	}
	if len(q.Revocation.List.Keys()) > 0 {
		r.orderWithEither(target.Key)
	}
	if !target.isOrder() && r.OneIn(2) {
		r.after(r.MostlyShort(3*time.Second), func() { r.take(target, r.anyOf(r.newest.Members())) })
	}
}

// orderWithEither races the listing of a key with requests for it, and for its negation.
func (r *run) orderWithEither(key []byte) {
	for i, k := range r.keys {
		if string(k) != string(key) {
			continue
		}
		for range 3 {
			r.after(r.MostlyShort(3*time.Second), func() {
				r.take(r.addSite(r.newRequest(request.HTTP01, r.keys[i^r.IntN(2)])), r.anyOf(r.newest.Members()))
			})
		}
	}
}

// revokeLeaptOver has a door that has just leapt revoke the earlier request that has the most entries.
func (r *run) revokeLeaptOver(door *process) {
	var target *site
	for _, index := range slices.Sorted(maps.Keys(r.entries)) {
		if e := r.entries[index]; e.slice <= door.followed && r.mayRevoke(e.site) && (target == nil || len(e.site.entries) > len(target.entries)) {
			target = e.site
		}
	}
	if target == nil {
		return
	}
	if len(target.entries) > 1 {
		r.count("repeated requests revoked at a door that leapt")
	}
	r.after(r.MostlyShort(3*time.Second), func() { r.revoke(target, door.number) })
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
