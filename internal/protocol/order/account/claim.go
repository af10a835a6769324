package account

import (
	"cmp"
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A key change stands once any operator has it, so two front doors must settle beforehand which account
// gets a key. Each first sends a [Claim]: the inner JWS alone, in which the new key names the account, and
// which changes nothing. An operator promises a key to one account, for good and on disk, and the change
// leaves only once a quorum has. Two quorums share an honest operator.
//
// Only the key's holder can make a claim, so no liar can keep it from an account. For the same reason a
// promise does not depend on whether the key is registered: a liar that has seen the claim could do that.

var errRival = errors.New("another change of the key may be under way")

// claim returns the claim in an end that has passed [ReadEnd], or nil in a deactivation. This operator
// is the first to promise.
func (m *Machine) claim(e End) ([]byte, error) {
	if e.Next == nil {
		return nil, nil
	}
	outer, err := jws.Parse(e.Signed)
	if err != nil {
		return nil, err
	}
	given, err := m.promise(m.Self, outer.Unverified())
	if err == nil && !given {
		err = ErrTaken
	}
	return outer.Unverified(), err
}

// promise reports whether this operator keeps the key of a claim for its account.
func (m *Machine) promise(from int, claim []byte) (bool, error) {
	if m.isSpent(from, offered) || m.isSpent(from, forged) {
		return false, errOverBudget
	}
	m.spend(from, offered, budgetUnit) // also for a repeat, whose signature is checked again
	agreed, err := readAgreement(claim)
	id, badKey := request.Thumbprint(agreed.key)
	if err != nil || badKey != nil {
		m.spend(from, forged, 1)
		return false, errUnproved
	}
	old, err := request.Thumbprint(agreed.oldKey)
	if err != nil {
		return false, errUnproved
	}
	// No other door sees a change that waits for promises, so one may have confirmed another end of the old key.
	former, err := m.record(old)
	if err != nil || len(former.Ends) > 0 && !former.hasEnd(agreed.key) {
		return false, err
	}
	if m.rivals.mustWait(m.now, from, old, id) && from != m.Self {
		return false, errRival
	}
	r, err := m.record(id)
	if err != nil || cmp.Or(r.Account, r.Promised, agreed.account) != agreed.account {
		return false, err
	}
	if r.Promised == "" {
		r.Promised = agreed.account
		m.changed[id] = r
	}
	if r.Follows == "" && len(former.Ends) == 0 && m.recovered() {
		r.Follows = old
		m.changed[id] = r
	}
	return true, nil
}

// isReserved reports whether a change that this operator has yet to see may hand the key to an account.
// Some operator may have it though its call has failed.
func (r *Record) isReserved() bool { return r.Promised != "" && r.Account == "" }

// registersReserved reports whether an offer would confirm such a key as an account of its own, which that change would end.
func (m *Machine) registersReserved(theirs Record) bool {
	if theirs.Key == nil || theirs.Account != "" || theirs.Feed() == Endings {
		return false
	}
	ours, _ := m.record(theirs.ID) // The merge meets any error again.
	return ours.isReserved()
}

// awaitsRival reports whether it is too soon for this operator's own promise to its change to count.
func (m *Machine) awaitsRival(r Record) bool {
	next, _ := request.Thumbprint(r.Ends[0].Next) // Its claim has passed.
	return m.rivals.mustWait(m.now, m.Self, r.ID, next)
}

func (m *Machine) takePromise(from int, p Promise) {
	switch r := m.roundOf(p.Ticket); {
	case r == nil || r.claim == nil:
	case !p.Given:
		r.refused = r.refused.With(from)
	case m.awaitsRival(r.Record): // That peer is asked again.
	default:
		if r.kept = r.kept.With(from); m.isQuorum(r.kept) { // The change itself goes to all.
			r.claim, r.kept, r.refused, r.spared, r.unanswered = nil, policy.Set(0).With(m.Self), 0, 0, 0
		}
	}
}
