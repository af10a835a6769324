package node

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Backing says whether a request's owner may be given its receipt. Holds alone do not allow
// that: they promise checks, which liars and operators that slow down may never make.
type Backing uint8

const (
	Unheld    Backing = iota // no quorum is known to hold it
	Undecided                // it is sure of an outcome, which depends on verdicts to come
	Decided                  // it has a quorum's yeses, f+1 final noes, or an outcome that rests on either
	Lapsed                   // it has been rejected for want of verdicts, and a new request may pass
)

// Backing returns how far a request has come.
func (n *Node) Backing(id request.ID) Backing {
	last := n.signer.next() + 1 // its last chance, at the earliest
	var carried policy.Set      // the yeses that its first chance has left it
	for _, o := range n.signer.history.Find(id) {
		switch {
		case o.State == tally.Waiting:
			last = n.signer.next()
			for operator := range (o.Yes &^ lane.TenureIn(n.newest, last).Void(last-1)).All() {
				if n.signer.history.Last().DateOf(n.Policy, operator, o) >= n.witnesses.horizonOf(last) {
					carried = carried.With(operator)
				}
			}
		case o.State == tally.Rejected && !o.Barred(n.Policy.Quorum) && !n.faultsOwner(o.No):
			return Lapsed
		default:
			return Decided
		}
	}
	slot, ok := n.lanes.Find(id)
	if !ok || n.lanes.At(slot).Parcel == nil {
		return Unheld
	}
	r := n.lanes.At(slot)
	// A passing no counts once the request is about to be too old to send, or its owner would
	// make a new one without learning what is wrong.
	lastCall := !id.CountsIn(n.newest, n.Policy.OpenBatch(n.clock.Add(n.Policy.Period/4))+1)
	mayYield := func(no lane.Objection) bool { return r.Yes.Has(no.Operator) || !r.No.Has(no.Operator) && !lastCall }
	switch p := n.lanes.parcels[r.Parcel.Name]; {
	case n.hasYeses(slot, last, carried):
		return Decided
	case n.faultsOwner(slices.DeleteFunc(n.lanes.Objections(slot), mayYield)):
		return Decided
	case p != nil && p.holders.Len() >= n.Policy.Quorum:
		return Undecided
	}
	return Unheld
}

// hasYeses reports whether a request will have a quorum's yeses by its last chance. A liar can keep its own
// from counting, by a fork, its date or its lane, and an honest one can miss the reports. So even of seven, a quorum must be sure.
func (n *Node) hasYeses(slot lane.Slot, last uint64, carried policy.Set) bool {
	yes := n.lanes.At(slot).Yes
	for cut := min(n.lanes.unclosed(), last); cut <= last; cut++ {
		if (yes & (carried | n.witnesses.sure(slot, cut))).Len() >= n.Policy.Quorum {
			return true
		}
	}
	return false
}

// faultsOwner reports whether an honest operator is among those that found fault with a site or a request.
func (n *Node) faultsOwner(noes []lane.Objection) bool {
	count := 0
	for _, no := range noes {
		if no.Problem != request.ServerInternal {
			count++
		}
	}
	return count > n.Policy.Faults()
}
