package upgrade

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func (u *Upgrade) isOwed(h *hold) bool { return h.holders.Len() > u.Log.Policy().Faults() }

// owed returns a request's hold if it may have a receipt, and otherwise nil.
func (u *Upgrade) owed(id request.ID) (*hold, error) {
	if u.begun.Load() == nil {
		return nil, nil
	}
	h, err := u.held.Load().find(id)
	if h == nil || !u.isOwed(h) {
		return nil, err
	}
	return h, nil
}

// Owes reports whether a request was held, and so may have entries from after its lifetime.
func (u *Upgrade) Owes(id request.ID) bool {
	h, err := u.owed(id)
	return h != nil || err != nil
}

// HeldBefore returns a batch before which all held requests were made. It is zero once their outcomes have had their time.
func (u *Upgrade) HeldBefore() uint64 {
	if u.begun.Load() == nil || u.held.Load() == nil {
		return 0
	}
	return u.lastLane() + 1
}

// isEarlier reports whether a request was made before slices began.
func (u *Upgrade) isEarlier(id request.ID) bool {
	b := u.begun.Load()
	return b != nil && id.Batch() < b.Batch
}

// results returns a request's lines in the outcome lists that are kept.
func (u *Upgrade) results(id request.ID) ([]archive.Result, error) {
	if !u.isEarlier(id) {
		return nil, nil
	}
	reader := u.archive.NewReader()
	defer reader.Close()
	_, results, err := reader.FindThrough(id, u.begun.Load().Batch-1)
	if errors.Is(err, archive.ErrGone) {
		return nil, nil
	}
	return results, err
}

// isFinal reports whether a line leaves nothing owed: it is a rejection, a revocation, or an entry that verifies.
func (u *Upgrade) isFinal(o archive.Result) bool {
	if o.State == tally.Included {
		return (o.Yes & u.Log.Signers(o.Batch)).Len() >= u.Log.Policy().Quorum
	}
	return o.State != tally.Waiting
}

// Holds reports whether [Upgrade.Desk] is the desk for a request: it was held, or an outcome list may have it.
func (u *Upgrade) Holds(id request.ID) bool {
	if u.Owes(id) {
		return true
	}
	results, err := u.results(id)
	return len(results) > 0 || err != nil
}

func (h *hold) isRecent(checked int64) bool {
	return h.Revocation != nil || time.Since(time.Unix(checked, 0)) <= verdict.MaxAge
}

// wasPassed reports whether a quorum have said yes. An honest operator judged the account then, and
// a revocation's authority, so nobody asks that of today's accounts and disks.
func (u *Upgrade) wasPassed(h *hold) bool { return h.Yes.Len() >= u.Log.Policy().Quorum }

func (u *Upgrade) isAccountSettled(h *hold) bool { return h.checked != 0 || u.wasPassed(h) }

func (u *Upgrade) wasGranted(h *hold) bool { return h.Revocation != nil && u.wasPassed(h) }

// refusers returns those who will not endorse a request.
func (u *Upgrade) refusers(h *hold) policy.Set {
	if u.wasGranted(h) {
		return 0
	}
	return h.objectors()
}

// pass returns this operator's own check of a held request. An old yes is as none, like a stored no that was not final.
func (u *Upgrade) pass(h *hold) verdict.Fact {
	if h.checked != 0 && h.isRecent(h.checked) || u.wasGranted(h) {
		return verdict.Of(request.Verdict{Checked: h.checked})
	}
	for _, no := range h.No {
		if no.Operator == u.Self && no.Final {
			return verdict.Of(no.Unfolded())
		}
	}
	if held := u.held.Load(); held != nil {
		fresh, _ := held.fresh.Load(h.id)
		if v, ok := fresh.(request.Verdict); ok && v.Problem != request.ServerInternal && (!v.Yes() || h.isRecent(v.Checked)) {
			return verdict.Of(v)
		}
	}
	return verdict.Fact{}
}

// Desk returns the desk for what [Upgrade.Holds], given that for ACME orders.
func (u *Upgrade) Desk(orders slicedriver.Desk) slicedriver.Desk { return endorser{u, orders} }

// An endorser gives the facts of a held request, and notes each yes to one. It gives
// the account of a native request or a revocation only if that is settled.
type endorser struct {
	*Upgrade
	orders slicedriver.Desk
}

// Stamp is asked only of an order that has its outcome.
func (endorser) Stamp(_ *request.Request, batch uint64) uint64 { return batch }

func (d endorser) Facts(p *policy.Policy, it seal.Item) verdict.Facts {
	h, unread := d.owed(it.ID)
	results, unknown := d.results(it.ID)
	var f verdict.Facts
	switch {
	case h != nil && h.state == tally.Rejected, slices.ContainsFunc(results, func(o archive.Result) bool { return o.State == tally.Rejected }):
		f.Pass = verdict.Of(request.Refusal(request.Malformed, 0, "the request has been rejected"))
	case h == nil || h.state != tally.Waiting || !it.Held || unread != nil || unknown != nil || slices.ContainsFunc(results, d.isFinal):
	case d.isUnjudgedOrder(h):
		f = d.orders.Facts(p, it)
	case h.Method == request.ACME && !d.isAccountSettled(h) && order.VerifyProof(p, h.Request) != nil:
		// A revocation's authority is read from its proof, and this operator has judged its own copy.
	default:
		f.Pass = d.pass(h)
	}
	if h != nil && d.isAccountSettled(h) {
		f.Account = verdict.Of(request.Verdict{})
	}
	if it.IsOrder() && it.Held && h != nil && unknown == nil && bytes.Equal(h.Proof, it.Request.Proof) {
		d.yeses.update(it.ID, func(s *stance) {
			if !s.unpassed {
				s.checked = d.published()
			}
			s.unpassed = !f.Pass.Holds() || !h.isRecent(f.Pass.Verdict.Checked)
		})
	}
	return f
}

// isUnjudgedOrder reports whether the orders' desk must decide. With a stored yes, the order was bound to its key.
func (u *Upgrade) isUnjudgedOrder(h *hold) bool {
	return seal.Item{Request: h.Request}.IsOrder() && h.checked == 0
}

func (d endorser) Grant(parcel seal.Ref, it seal.Item, was verdict.Order) request.Verdict {
	if !d.yeses.give(it.ID, parcel.Batch) {
		return request.Verdict{Problem: request.ServerInternal, Detail: "this operator has given the request up"}
	}
	if h, _ := d.owed(it.ID); it.IsOrder() && (h == nil || d.isUnjudgedOrder(h)) { // If in doubt, it binds again.
		if was.Bound && it.Held { // Its stamp moves with an outage, and only the key must stay.
			it.Stamp = was.Stamp
		}
		return d.orders.Grant(parcel, it, was)
	}
	return request.Verdict{}
}

func (d endorser) Sync() error { return d.orders.Sync() }
