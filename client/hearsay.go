package client

import (
	"cmp"
	"errors"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/verify"
)

// lateSigners is how long a missing signature is awaited once nothing else can help, unless the period is shorter.
const lateSigners = 2 * time.Minute

// hearsay is the bad news of one request.
type hearsay struct {
	req      *request.Request
	id       request.ID
	claims   map[int]claim // each operator's latest
	outvoted time.Time     // since when only a door's word that it is pending has kept it alive
}

// checksTime is more than a door needs to finish a request that it has taken.
const checksTime = 5 * time.Minute

// mayFinish reports whether such a word still counts. The door may be lying, and no
// honest one has taken the request since it expired.
func (c *Client) mayFinish(h *hearsay) bool {
	h.outvoted = cmp.Or(h.outvoted, time.Now())
	return time.Since(h.outvoted) < checksTime && !h.req.Expired(c.Policy(), c.policy.OpenBatch(c.Now().Add(-checksTime)))
}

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
	unsigned // not to be entered again, and short of a signature
	unusable // unsigned still, after lateSigners
	expired
	unknown
	withdrawn // its certificate was revoked before the owner could collect it
)

func kindOf(status *api.Status, err error) claimKind {
	switch {
	case errors.Is(err, api.ErrExpired), errors.Is(err, verify.ErrExpired):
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

// hear takes an operator's answer that has no certificate. It reports whether that was
// fresh bad news, and returns the request's failure if enough operators agree.
func (h *hearsay) hear(p *policy.Policy, operator int, status *api.Status, err error, now time.Time) (news bool, failure error) {
	c, before := claim{kind: kindOf(status, err), status: status, since: now}, h.claims[operator]
	if c.kind == noClaim {
		delete(h.claims, operator)
		return false, nil
	}
	if c.kind == unsigned && (before.kind == unsigned || before.kind == unusable) {
		if c.since = before.since; now.Sub(c.since) >= min(lateSigners, p.Period) {
			c.kind = unusable
		}
	}
	if h.claims == nil {
		h.claims = make(map[int]claim)
	}
	h.claims[operator] = c
	return c.kind != before.kind, h.conclude(p)
}

// accounts are the statuses that go with the claims of one kind, by operator.
type accounts map[int]*api.Status

// conclude returns the error that the claims prove, if any.
func (h *hearsay) conclude(p *policy.Policy) error {
	by := map[claimKind]accounts{}
	for operator, c := range h.claims {
		if by[c.kind] == nil {
			by[c.kind] = accounts{}
		}
		if p.Members().Has(operator) {
			by[c.kind][operator] = c.status
		}
	}
	// Honest operators may not have a slice yet. But any quorum includes an honest one that signed it.
	f, absent := p.Faults(), len(by[rejected])+len(by[expired])+len(by[unknown]) >= p.Quorum
	if len(by[rejected]) > f {
		// An honest door has given it up. The reasons are worth more calls while liars could be hiding them.
		if rejection, whole := h.rejection(by[rejected], f); whole || absent {
			if by[rejected].count(func(s *api.Status) bool { return !s.SoFar }) <= f {
				rejection.Until = p.Close(h.req.Batch + p.At(h.req.Batch).Lifetime - 1)
			}
			rejection.Status.SoFar = !rejection.Until.IsZero()
			return rejection
		}
	}
	switch {
	case len(by[unusable]) > f:
		account, _ := by[unusable].commonest()
		return &UnusableError{Status: account}
	case len(by[withdrawn]) > f:
		return verify.ErrRevoked
	case len(by[expired]) > f:
		return api.ErrExpired
	case absent:
		return api.ErrUnknown
	}
	return nil
}

// rejection puts together what f liars cannot have made up: each door's own verdict, and
// whatever more than f doors say alike. It reports whether that explains the rejection.
func (h *hearsay) rejection(doors accounts, f int) (_ *RejectedError, whole bool) {
	status, alike := doors.commonest()
	if status = new(*status); alike <= f {
		status = &api.Status{ID: h.id, State: api.Rejected, Names: h.req.Names, Revokes: h.req.Revocation != nil}
		verdicts := map[int]api.Verdict{}
		for door, account := range doors {
			if doors.count(func(s *api.Status) bool { return s.Detail == account.Detail }) > f {
				status.Detail = account.Detail
			}
			for _, v := range account.Verdicts[:min(len(account.Verdicts), policy.MaxOperator)] {
				if v.Operator == door || doors.count(func(s *api.Status) bool { return slices.Contains(s.Verdicts, v) }) > f {
					verdicts[v.Operator] = v
				}
			}
		}
		status.Verdicts = slices.SortedFunc(maps.Values(verdicts), func(a, b api.Verdict) int { return a.Operator - b.Operator })
	}
	e := &RejectedError{Status: status, Failed: blamed(h.req.Names, status.Verdicts, f)}
	return e, alike > f || e.noes() > f
}

func (all accounts) count(matches func(*api.Status) bool) (count int) {
	for _, s := range all {
		if matches(s) {
			count++
		}
	}
	return count
}

// commonest returns the account that the most operators gave, and how many.
func (all accounts) commonest() (best *api.Status, most int) {
	for _, a := range all {
		if count := all.count(func(b *api.Status) bool { return reflect.DeepEqual(a, b) }); count > most {
			best, most = a, count
		}
	}
	return best, most
}
