package slicer

import (
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// synced are heads with a quorum's signatures that the log has taken, in ascending order.
// A value is never changed, so that a task can have it.
type synced []*window.SignedSlice

// best returns the oldest head that makes an entry complete, or else the one that comes nearest, with
// the validators that it lacks. There is no head if none can yet show the entry to a relying party.
func (heads synced) best(p *policy.Policy, e Entry) (best *window.SignedSlice, missing policy.Set) {
	missing = e.Validators
	for _, h := range heads {
		if h.Size <= e.Index || h.Batch < e.Batch || best != nil && isComplete(p, e, missing) {
			continue
		}
		signers, shows := signersFor(p, e, summarize(h))
		if lacks := e.Validators &^ signers; shows && (best == nil || lacks.Len() <= missing.Len()) {
			best, missing = h, lacks
		}
	}
	return best, missing
}

func isComplete(p *policy.Policy, e Entry, missing policy.Set) bool {
	return (e.Validators &^ missing).Len() >= p.Quorum
}

// signersFor returns those signers of a head which count for an entry that it has, and whether any can.
// A new key does not speak for what the old one validated.
func signersFor(p *policy.Policy, e Entry, h message.Synced) (signers policy.Set, shows bool) {
	if !h.Closes && (!p.At(e.Batch).Instant || !p.At(h.Batch).Instant) {
		return 0, false
	}
	signers = h.Signers
	for later := p.At(h.Batch); later.First() > e.Batch; later = later.Previous() {
		signers &^= later.Rekeyed()
	}
	return signers, true
}

func summarize(s *window.SignedSlice) message.Synced {
	return message.Synced{Batch: s.Batch, Number: s.Number, Closes: s.Closes(), Signers: s.Signers()}
}

// covers reports whether the signatures on a do all that those on b can.
func covers(p *policy.Policy, a, b message.Synced) bool {
	return a.Number >= b.Number && b.Signers&^a.Signers == 0 && (a.Closes || !b.Closes) && p.At(a.Batch) == p.At(b.Batch)
}
