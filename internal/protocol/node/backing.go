package node

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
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
	for _, o := range n.signer.history.Find(id) {
		switch {
		case o.State == tally.Waiting:
			last = n.signer.next()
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
	// Once its last batch has closed, a yes may have missed the reports.
	inTime := max(n.Policy.OpenBatch(n.clock), n.lanes.own()) <= last
	switch p := n.lanes.parcels[r.Parcel.Name]; {
	case inTime && (r.Yes&n.newest.At(last).Members()).Len() >= n.Policy.Quorum:
		return Decided
	case n.faultsOwner(slices.DeleteFunc(n.lanes.Objections(slot), mayYield)):
		return Decided
	case p != nil && p.holders.Len() >= n.Policy.Quorum:
		return Undecided
	}
	return Unheld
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
