package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Signatures are those that an operator's log has taken, and those that its peers say they have synced.
// A value never changes.
type Signatures struct {
	policy  *policy.Policy
	members policy.Set // in force
	self    int
	synced  synced
	heads   []*window.Slice // the last few and those synced, ascending
	peers   []announcement
}

type announcement struct {
	peer  int
	heads []message.Synced
}

func (n *headSigner) signatures() Signatures {
	s := Signatures{
		policy: n.newest, members: n.inForce().Members(), self: n.Self, synced: n.synced,
		heads: make([]*window.Slice, len(n.heads)), peers: make([]announcement, len(n.peers.all)),
	}
	for i, h := range n.heads {
		s.heads[i] = h.Slice
	}
	for i, p := range n.peers.all {
		s.peers[i] = announcement{p.number, p.synced}
	}
	return s
}

// Last returns the newest head that a quorum has signed, or nil.
func (s Signatures) Last() *window.SignedSlice {
	if len(s.synced) == 0 {
		return nil
	}
	return s.synced[len(s.synced)-1]
}

// Of returns a head that makes an entry complete, or else the one that comes nearest, with the
// validators that it lacks. There is none if none can yet show the entry to a relying party.
func (s Signatures) Of(e Entry) (_ *window.SignedSlice, missing policy.Set) {
	return s.synced.best(s.policy, e)
}

// AreSpread reports whether a complete entry's compact form will verify whoever fails from now on. Either every
// operator has validated and signed it, or 2f peers have synced the signatures of a quorum of its validators.
func (s Signatures) AreSpread(e Entry, missing policy.Set) bool {
	if e.Validators&^missing == s.policy.At(e.Batch).Members() {
		return true
	}
	// Any head that has the entry will do. The newest would make the answer waver at each slice.
	first := slices.IndexFunc(s.heads, func(h *window.Slice) bool { return h.Size > e.Index && h.Batch >= e.Batch })
	keepers := only(s.self)
	for _, p := range s.peers {
		if first >= 0 && slices.ContainsFunc(p.heads, func(h message.Synced) bool {
			signers, _ := signersFor(s.policy, e, h)
			return h.Number >= s.heads[first].Number && (signers&e.Validators).Len() >= s.policy.Quorum
		}) {
			keepers = keepers.With(p.peer)
		}
	}
	return (keepers & s.members).Len() >= s.policy.Quorum
}

// MayBeElsewhere reports whether some peer says that it has a quorum of an entry's validators on a head which may have the entry.
func (s Signatures) MayBeElsewhere(e Entry) bool {
	return slices.ContainsFunc(s.peers, func(p announcement) bool {
		return slices.ContainsFunc(p.heads, func(h message.Synced) bool {
			signers, _ := signersFor(s.policy, e, h)
			return h.Batch >= e.Batch && (signers&e.Validators).Len() >= s.policy.Quorum
		})
	})
}

// Equal reports whether two values have the same signatures and announcements.
func (s Signatures) Equal(t Signatures) bool {
	return slices.Equal(s.synced, t.synced) &&
		slices.EqualFunc(s.peers, t.peers, func(a, b announcement) bool { return slices.Equal(a.heads, b.heads) })
}
