// Package verdict says what a yes needs. [Decide] is the only place where an operator
// decides a request of a parcel, and it reads nothing but the [Facts] that it is given.
package verdict

import (
	"cmp"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	// MaxAge is the age of the oldest check that an operator endorses. The Baseline Requirements
	// allow 8 hours from a CAA lookup to issuance. An endorsement counts in a slice dated up to 5 minutes
	// later, a leader can date a slice 5 minutes back, and the last 5 are for agreeing on it.
	MaxAge = 8*time.Hour - 15*time.Minute
	// MaxEntries is how many entries one door can get for one request.
	MaxEntries = 3
)

// Decide returns an operator's verdict on one item of a parcel. A no that is not final
// means "not yet": the door may pack the request again.
func Decide(p *policy.Policy, parcel seal.Ref, it seal.Item, f Facts) request.Verdict {
	if it.IsEnding() {
		return cmp.Or(stamp(p, parcel, it, f), newEnding(f))
	}
	verdicts := []request.Verdict{
		stamp(p, parcel, it, f),
		f.Proof.or("the owner's signature has yet to be checked"),
		f.Rules.or("the names and the key have yet to be checked"),
		f.Account.or("the account has yet to be confirmed"),
		pass(it, f),
		order(parcel, it, f.Order, len(f.Entries) > 0),
		logged(parcel, it, f),
	}
	if i := slices.IndexFunc(verdicts, func(v request.Verdict) bool { return !v.Yes() && v.Final }); i >= 0 {
		return verdicts[i]
	}
	if i := slices.IndexFunc(verdicts, func(v request.Verdict) bool { return !v.Yes() }); i >= 0 {
		return verdicts[i]
	}
	return request.Verdict{}
}

// stamp is not final for a request from the future, since its batch will open. Only an order or a held
// request keeps an earlier stamp, or one door could enter a request that the others have called expired.
func stamp(p *policy.Policy, parcel seal.Ref, it seal.Item, f Facts) request.Verdict {
	switch {
	case f.Held && !it.Held:
		return notYet("the front door does not know that the request was held")
	case it.Held && (!f.Held || f.HeldStamp != it.Stamp):
		return notYet("this operator does not know that the request was held")
	case it.Stamp < parcel.Batch && !it.IsOrder() && !it.Held:
		return notYet("the request has the stamp of an earlier batch")
	case it.CountsIn(p, parcel.Batch) && (!it.Mends() || it.Held || f.Unexpired || it.ID.CountsIn(p, parcel.Batch)):
		return request.Verdict{}
	case it.Request.Batch > parcel.Batch || it.Stamp > parcel.Batch:
		return notYet("the request's batch has yet to open")
	}
	return request.Refusal(request.Malformed, 0, "the request has expired")
}

func pass(it seal.Item, f Facts) request.Verdict {
	v := f.Pass.or("this operator has not checked the request")
	if v.Yes() && it.Request.Revocation == nil && f.Now.Sub(time.Unix(v.Checked, 0)) > MaxAge {
		return notYet("this operator's check is too old")
	}
	return v
}

// order gives an ACME order one door, one key and one stamp. Any two quorums share an honest
// operator, so no order gets entries for two keys, or one after it was called invalid. Any door
// packs a held order, and all give it the same stamp. Any may also mend one that has an entry,
// and with a later stamp: the first only says when an order with no entry has ended.
func order(parcel seal.Ref, it seal.Item, o Order, entered bool) request.Verdict {
	switch {
	case !it.IsOrder():
	case o.Door != 0 && o.Door != parcel.Door && !it.Held && !entered:
		return request.Refusal(request.Unauthorized, 0, "the order was made at another operator")
	case o.Bound && o.Key != sha256.Sum256(it.Request.Key):
		return request.Refusal(request.Unauthorized, 0, "the order was finalized with another key")
	case o.Bound && o.Stamp != it.Stamp && !it.Held && (!entered || it.Stamp < o.Stamp):
		return request.Refusal(request.Unauthorized, 0, "the order was finalized in another batch")
	}
	return request.Verdict{}
}

// logged is the verdict of what the log has. The slices after the endorsement are for package apply.
func logged(parcel seal.Ref, it seal.Item, f Facts) request.Verdict {
	if !f.Indexed {
		return notYet("this operator is fetching the log")
	}
	if v := forbidden(parcel, it, f); !v.Yes() {
		return v
	}
	if v := signer(it, f); !v.Yes() {
		return v
	}
	if it.Related.Hash() != Related(f.Entries).Hash() {
		return notYet("this operator knows other entries of the request than its front door did")
	}
	// Only the door's own parcel can be so. Stored, it could not be read at the next start.
	if it.Related.Size() > request.MaxListSize {
		return request.Refusal(request.Malformed, 0, "the entries' requests have too many other entries; revoke fewer at once")
	}
	return request.Verdict{}
}

// RestsOnAccount reports whether a request counts on what its account has earned, which a listed key loses.
// Such a key may still revoke what it has ordered, and what it can show fresh control of.
func RestsOnAccount(r *request.Request) bool {
	return r.Revocation == nil || r.Method == request.DNSPersist01 || r.Revocation.Warrant != (request.ID{}) && !r.ByKey()
}

// ListedAccount returns the verdict on a request that rests on a listed key.
func ListedAccount() request.Verdict {
	return request.Refusal(request.BadPublicKey, 0, "the account's key, or one that it had for this request, has been revoked as compromised; start again with a new key")
}

// forbidden is not final for a request that the log has, or a door that is behind would call it rejected.
func forbidden(parcel seal.Ref, it seal.Item, f Facts) request.Verdict {
	if it.Request.Revocation != nil {
		if f.Granted {
			return notYet("the log has this revocation")
		}
		if f.AccountListed && RestsOnAccount(it.Request) {
			return ListedAccount()
		}
		return request.Verdict{}
	}
	fromDoor := 0
	for _, e := range f.Entries {
		if e.Door == parcel.Door {
			fromDoor++
		}
	}
	switch {
	case f.KeyListed:
		return request.Refusal(request.BadPublicKey, 0, "the key has been revoked as compromised; make a new key")
	case f.AccountListed && len(f.Entries) == 0: // An entry has been acknowledged, and may be mended.
		return ListedAccount()
	case slices.ContainsFunc(f.Entries, func(e Entry) bool { return e.Revoked }):
		return request.Refusal(request.AlreadyRevoked, 0, "the request's certificate has been revoked")
	case slices.ContainsFunc(f.Entries, func(e Entry) bool { return e.Complete }):
		return notYet("the request has its certificate")
	case fromDoor >= MaxEntries:
		return notYet("the request has had all the entries that one front door can get")
	}
	return request.Verdict{}
}

func notYet(detail string) request.Verdict {
	return request.Verdict{Problem: request.ServerInternal, Detail: detail}
}
