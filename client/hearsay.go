package client

import (
	"errors"
	"reflect"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// A watch is one request that is being waited for.
type watch struct {
	index   int
	req     *request.Request
	id      request.ID
	outcome *Outcome
	revoked bool
	claims  map[int]claim // each operator's latest, if it was bad news
}

func (w *watch) done() bool { return w.outcome.Certificate != nil || w.revoked || w.outcome.Err != nil }

// A claim is one operator's word that no certificate will come. Unlike a
// certificate it cannot be checked, so claims are counted.
type claim struct {
	kind   claimKind
	status *api.Status
	since  time.Time // when the operator first made it
}

type claimKind int

const (
	noClaim claimKind = iota
	rejected
	unsigned // included at its last chance, and short of a signature
	unusable // unsigned still, after the policy's patience
	expired
	unknown
	withdrawn // its certificate was revoked before the owner could collect it
)

func kindOf(status *api.Status, err error) claimKind {
	switch {
	case errors.Is(err, api.ErrExpired):
		return expired
	case errors.Is(err, api.ErrUnknown):
		return unknown
	case errors.Is(err, verify.ErrRevoked):
		return withdrawn
	case status == nil:
		return noClaim
	case status.State == api.Rejected:
		return rejected
	case status.State == api.Included && status.LastChancePassed:
		return unsigned
	}
	return noClaim
}

// hear takes an operator's answer that has no certificate, ends the watch if
// enough operators agree, and reports whether the answer was fresh bad news.
func (w *watch) hear(p *policy.Policy, operator int, status *api.Status, err error, now time.Time) (news bool) {
	c, before := claim{kind: kindOf(status, err), status: status, since: now}, w.claims[operator]
	if c.kind == noClaim {
		delete(w.claims, operator)
		return false
	}
	// A window is published at its fifth signature, and the rest usually
	// follow within moments.
	if c.kind == unsigned && (before.kind == unsigned || before.kind == unusable) {
		if c.since = before.since; now.Sub(c.since) >= p.Patience {
			c.kind = unusable
		}
	}
	if w.claims == nil {
		w.claims = make(map[int]claim)
	}
	w.claims[operator] = c
	w.outcome.Err = w.conclude(p, c.kind)
	return c.kind != before.kind
}

// conclude returns the error that the claims of one kind prove, if any.
func (w *watch) conclude(p *policy.Policy, kind claimKind) error {
	var accounts []*api.Status
	for _, op := range p.Operators {
		if c := w.claims[op.Number]; c.kind == kind {
			accounts = append(accounts, c.status)
		}
	}
	oneIsHonest := len(accounts) > p.Faults()
	account, agreeing := commonest(accounts)
	switch {
	case kind == rejected && (agreeing > p.Faults() || len(accounts) >= p.Quorum):
		// Or else the outcome would be sure, but liars could write its reason.
		return &RejectedError{Status: account, Failed: blamed(w.req.Names, account.Verdicts, p.Faults())}
	case kind == unusable && oneIsHonest:
		return &UnusableError{Status: account}
	case kind == withdrawn && oneIsHonest:
		return verify.ErrRevoked
	case kind == expired && oneIsHonest:
		return api.ErrExpired
	case kind == unknown && len(accounts) >= p.Quorum:
		// Honest operators outside a receipt may not have heard yet. But any
		// quorum includes an honest one from inside it.
		return api.ErrUnknown
	}
	return nil
}

// commonest returns the account that the most operators gave, and how many.
func commonest(accounts []*api.Status) (best *api.Status, most int) {
	for _, a := range accounts {
		count := 0
		for _, b := range accounts {
			if reflect.DeepEqual(a, b) {
				count++
			}
		}
		if count > most {
			best, most = a, count
		}
	}
	return best, most
}
