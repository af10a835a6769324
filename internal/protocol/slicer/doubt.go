package slicer

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// renegedFor is how long an operator's passes are doubted, once it has given no yes after one.
const renegedFor = time.Minute

// maxRenegedOn bounds the requests that are kept for that. One that reaches it is doubted for the whole time.
const maxRenegedOn = 1 << 13

// doubts reports whether an operator has lately left an entry short, or has signed none of the heads that are kept.
func (s *sealer) doubts(operator int) bool {
	signs := len(s.door.headSigner.synced) == 0 || s.hasSigned(operator, 0)
	return !signs || s.now.Before(s.doubted[operator])
}

// hasSigned reports whether an operator has signed a head that is kept, with that number or a later one.
func (s *sealer) hasSigned(operator int, from uint64) bool {
	return slices.ContainsFunc(s.door.headSigner.synced, func(h *window.SignedSlice) bool { return h.Number >= from && h.Signers().Has(operator) })
}

// noteReneging finds the peers for want of whose yes a request that they passed falls short. If they
// are more than can be faulty, or this operator is among them, the request is to blame.
func (s *sealer) noteReneging(k *pack) {
	reachable := s.peers.reachable()
	for item, t := range k.tickets {
		yeses := seal.Yeses(k.endorsements, item)
		reneging := t.passers & reachable &^ yeses
		if yeses.Len() >= s.newest.Quorum || t.isLogged() || t.IsEnding() || reneging.Len() > s.newest.Faults() || reneging.Has(s.Self) {
			continue
		}
		for operator := range reneging.All() {
			if !s.now.Before(s.reneged[operator].Add(renegedFor)) {
				s.renegedOn[operator] = nil
			}
			s.reneged[operator] = s.now
			if on := &s.renegedOn[operator]; len(*on) < maxRenegedOn {
				*on = append(*on, t)
			}
		}
	}
}

// forgive is for an operator that has endorsed something. If all that it left short is logged by now, it was only slow.
func (s *sealer) forgive(operator int) {
	on := &s.renegedOn[operator]
	if len(*on) == maxRenegedOn {
		return
	}
	for len(*on) > 0 && (*on)[0].isLogged() {
		*on = (*on)[1:]
	}
	if len(*on) == 0 {
		*on, s.reneged[operator] = nil, time.Time{}
	}
}

// suspects returns [Summary.Doubted].
func (s *sealer) suspects() (set policy.Set) {
	var owing policy.Set
	for operator := range s.inForce().Members().All() {
		wait := patientWait
		if !s.proven.Has(operator) { // It may have been doubted before this slicer opened.
			wait = s.tick
		}
		if since := s.owed[operator]; !since.IsZero() && s.now.Sub(since) >= wait {
			owing = owing.With(operator)
		}
	}
	if owing &= s.peers.reachable(); owing.Len() <= s.newest.Faults() && !owing.Has(s.Self) { // Otherwise the requests or this door are at fault.
		set = owing
	}
	for operator := range (s.inForce().Members() &^ only(s.Self)).All() {
		// One that signs again has completed what it left short, so its passes have cost no order.
		if s.doubts(operator) && !s.hasSigned(operator, s.doubtedIn[operator]+1) || s.now.Before(s.reneged[operator].Add(renegedFor)) {
			set = set.With(operator)
		}
	}
	return set
}

// score counts the peers' verdicts on the requests that a seal grants. "Not yet" counts only from one that is up,
// and is still checking a native request: a site that drops its packets looks just so.
func (s *sealer) score(k *pack) {
	reachable := s.peers.reachable()
	for item, t := range k.tickets {
		yeses := seal.Yeses(k.endorsements, item)
		if yeses.Len() < s.newest.Quorum {
			continue
		}
		for _, p := range s.peers.all {
			checking := t.Request.Method.IsChallenge() && !t.Held && (reachable &^ t.passers).Has(p.number)
			if slices.ContainsFunc(t.reasons, func(r Reason) bool {
				return r.Operator == p.number && (checking || r.Problem != request.ServerInternal)
			}) {
				p.score.Verdicts++
				p.score.Disagreements++
			} else if yeses.Has(p.number) {
				p.score.Verdicts++
			}
		}
	}
}
