package account

import (
	"bytes"
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A change whose call has failed may lie on a few disks, and turn up after its owner has made another. The one that
// was confirmed must then stand, also at operators that have since been rebuilt. This is Bracha's reliable broadcast:
//
//   - An operator stands by a change that is the only one it has, or that it backs. Of several, it stands by the one
//     with the least new key, among those that it promised before it had any. So no quorum stands by a later thief's.
//   - It backs one change of a key, for good: once a quorum stands by that, or f+1 back it.
//   - Once a quorum backs a change it is settled, and the key's other changes are dropped.
//
// Two quorums share an honest operator, so only one change is settled. A change is confirmed only when a quorum backs it,
// and f+1 honest feeds then bring all others along. Nothing drops a deactivation.

// change returns the change that the record shows its keeper to stand by.
func (r *Record) change() (_ End, stands bool) {
	if r.isDeactivated() || len(r.Ends) == 0 || len(r.Ends) > 1 && !r.Backed {
		return End{}, false
	}
	return r.Ends[0], true
}

// choice is change for an operator's own record, beside which it has its promises.
func (r *Record) choice(own Records) (least End, stands bool) {
	if r.Backed || !r.isDisputed() {
		return r.change()
	}
	for _, e := range r.Ends {
		id, err := request.Thumbprint(e.Next)
		if err != nil || stands && bytes.Compare(least.Next, e.Next) < 0 {
			continue
		}
		if next, err := own.Record(id); err == nil && next.Follows == r.ID {
			least, stands = e, true
		}
	}
	return least, stands
}

// wouldChoose reports whether this operator would stand by a change, if its record had room for that.
func (m *Machine) wouldChoose(r Record, e End) bool {
	r.Ends = append(slices.Clip(r.Ends), e)
	chosen, stands := r.choice(RecordsFunc(m.record))
	return stands && bytes.Equal(chosen.Next, e.Next)
}

func (r *Record) backs(e End) bool {
	own, stands := r.change()
	return r.Backed && stands && bytes.Equal(own.Next, e.Next)
}

func (r *Record) isDeactivated() bool { return r.Closed || r.hasEnd(nil) }

// isDisputed reports whether the key's account is closed until one of its changes is settled.
func (r *Record) isDisputed() bool { return len(r.Ends) > 1 && !r.isDeactivated() }

// backersOf returns who has said that it backs a change.
func (r *Record) backersOf(next string) (backers policy.Set) {
	for n, theirs := range r.Backers {
		if theirs == next {
			backers = backers.With(n)
		}
	}
	return backers
}

// countBacker takes an operator's word that it backs a change. Only its first counts, so that needs no budget.
func (m *Machine) countBacker(from int, id string, e End) error {
	r, err := m.record(id)
	if err != nil || r.Settled || r.isDeactivated() {
		return err
	}
	if m.recount(&r); r.Backers[from] != "" || !m.members.Has(from) {
		return nil
	}
	with := r
	var successors []Record
	if !r.hasEnd(e.Next) {
		if m.isSpent(from, forged) {
			return errOverBudget
		}
		if successors, err = m.addEnd(from, &with, e, nil); err != nil {
			return err
		}
	}
	next, _ := request.Thumbprint(e.Next) // It has passed addEnd.
	backers := map[int]string{from: next}
	maps.Copy(backers, r.Backers)
	if r.Backers = backers; !r.Backed && (from == m.Self || r.backersOf(next).Len() > m.Policy.Faults()) || m.knowsAll(r.backersOf(next)) {
		ends := slices.Clone(with.Ends)
		i := slices.IndexFunc(ends, func(own End) bool { return bytes.Equal(own.Next, e.Next) })
		ends[0], ends[i] = ends[i], ends[0]
		r.Ends, r.Backed, backers[m.Self] = ends[:min(len(ends), maxEnds)], true, next
		for _, successor := range successors {
			m.changed[successor.ID] = successor
		}
	}
	if r.backs(e) && m.knowsAll(r.backersOf(next).With(m.Self)) {
		r.Ends, r.Settled, r.Backers = r.Ends[:1], true, nil
	}
	m.changed[id] = r
	return nil
}

// countStander backs a change that a quorum has stood by in one round. Answers from far apart might be those of many forgetful operators.
func (m *Machine) countStander(from int, r *round, theirs Record) {
	e, stands := theirs.change()
	if !stands {
		return
	}
	if r.standing == nil {
		r.standing = map[string]policy.Set{}
	}
	standing := r.standing[string(e.Next)].With(from)
	r.standing[string(e.Next)] = standing
	ours, err := m.record(theirs.ID)
	own, stands := ours.choice(RecordsFunc(m.record))
	if err != nil || ours.Backed || stands && bytes.Compare(own.Next, e.Next) < 0 { // Those that answered may have chosen that since.
		return
	}
	if bytes.Equal(own.Next, e.Next) {
		standing = standing.With(m.Self)
	}
	r.carried = m.knowsAll(standing) && m.countBacker(m.Self, ours.ID, e) == nil
}

// answerOffer answers an offer that has been merged. If that is of a backed change, the answer says that this operator backs
// it too, so it first asks the others.
func (m *Machine) answerOffer(from int, o Offer) {
	ours, err := m.record(o.Record.ID)
	switch e, stands := o.Record.change(); {
	case err != nil:
	case !stands || !o.Record.Backed || ours.backs(e) || ours.isDeactivated():
		if own, stands := ours.choice(RecordsFunc(m.record)); stands && !ours.Backed {
			ours.Ends = []End{own}
		}
		m.send(from, o.answer(ours))
	case !m.isSpent(from, offered):
		m.spend(from, offered, len(ours.Marshal()))
		poll := m.begin(Record{ID: ours.ID})
		poll.owed, poll.claimant = &o, from
	}
}

// reviewPoll reports whether such a round is over. If it fails, the offer comes again.
func (m *Machine) reviewPoll(r *round) bool {
	ours, err := m.record(r.Record.ID)
	if err == nil && ours.backs(r.owed.Record.Ends[0]) {
		m.send(r.claimant, r.owed.answer(ours))
		return true
	}
	return m.now-r.began >= pollWithin
}

// seekBackers begins the second step of each round that is to confirm a change, once this operator backs that.
func (m *Machine) seekBackers() {
	for _, r := range m.rounds {
		m.hastenSettling(r)
		if e, stands := r.subject().change(); stands && r.first == nil && r.second == nil {
			if ours, err := m.record(r.Record.ID); err == nil && ours.backs(e) && !ours.Settled {
				r.second = m.begin(ours)
				r.second.first = r
			}
		}
	}
}

// fate says whether a round is for a change that has yet to find its backers, or that another has beaten.
func (m *Machine) fate(r *round) (waits, beaten bool) {
	e, stands := r.subject().change()
	if !stands {
		return false, false
	}
	ours, _ := m.record(r.Record.ID) // After an error it is empty, and the round waits.
	if ours.Settled || ours.isDeactivated() {
		return false, ours.Settled && !ours.hasEnd(e.Next)
	}
	return r.second == nil || !m.isQuorum(r.second.kept), false
}

// maySettle reports whether a question that a quorum has answered waits a moment for the rest, who may end a dispute.
func (m *Machine) maySettle(r *round) bool {
	if r.standing == nil || m.peers()&^r.kept == 0 || m.now-r.began >= 4*repeatEvery {
		return false
	}
	ours, err := m.record(r.Record.ID)
	return err == nil && ours.isDisputed()
}

// hastenSettling offers the change that this operator backs in a dispute to the rest, who then ask each other. It keeps
// a question open while that is bound to be settled, since a quorum has stood by it, or f+1 back it.
func (m *Machine) hastenSettling(r *round) {
	if r.standing == nil || !r.onlyAsks() || r.owed != nil {
		return
	}
	ours, err := m.record(r.Record.ID)
	if err != nil || !ours.Backed || !ours.isDisputed() {
		return
	}
	if backers := ours.backersOf(ours.Backers[m.Self]); r.carried || backers.Len() > m.Policy.Faults() {
		r.kept &= backers
	}
	if r.second == nil {
		r.second = m.begin(ours)
		r.second.first = r
	}
}
