package account

import (
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// A round is the wait for a quorum to have one record.
type round struct {
	Offer
	kept           policy.Set
	began, offered time.Duration
	leasesEnd      time.Duration // set once a quorum has kept an ending
	unstored       bool          // its ending, at this operator
	size           int           // of the record
	// spared have had the offer within the last second, and unanswered have it in their outboxes.
	spared, unanswered policy.Set
	// claimants say that the key took over an account, which this operator has not seen
	// proved. Their answers count once it has.
	claimants policy.Set
	// A round that nobody waits for looks into the claim of one peer in another.
	parent   *round
	claimant int
	// lacking have answered without all of the record that is recalled, if one is.
	recalled *Record
	lacking  policy.Set
	// claim, until a quorum has promised the new key, goes in the place of a key change. Meanwhile kept
	// are those that have promised, and refused those that will not.
	claim   []byte
	refused policy.Set

	// standing have answered that they stand by a change of the key, by its new key.
	standing map[string]policy.Set
	carried  bool // They were a quorum, so this operator backs that change.
	// A round that confirms a change has a second, which nobody waits for, and whose kept are its backers.
	first, second *round
	// owed is the claimant's offer that gets its answer from this round.
	owed *Offer
	over bool
}

// subject returns the record that a quorum must have.
func (r *round) subject() *Record { return cmp.Or(r.recalled, &r.Record) }

func (m *Machine) begin(r Record) *round {
	m.tickets++
	waiting := &round{Offer: Offer{m.tickets, r}, kept: policy.Set(0).With(m.Self), began: m.now, offered: m.now, size: len(r.Marshal())}
	m.rounds = append(m.rounds, waiting)
	return waiting
}

// roundOf returns nil if the round is over.
func (m *Machine) roundOf(ticket Ticket) *round {
	// Tickets count up from Life, perhaps through zero.
	i, ok := slices.BinarySearchFunc(m.rounds, ticket, func(r *round, t Ticket) int { return cmp.Compare(int64(r.Ticket-t), 0) })
	if !ok {
		return nil
	}
	return m.rounds[i]
}

func (m *Machine) takeKept(from int, answer Kept) {
	r, theirs := m.roundOf(answer.Ticket), answer.Record
	if r != nil && theirs.ID == "" {
		theirs = r.Record
	}
	if r == nil || r.claim != nil || r.Record.ID != theirs.ID || (r.kept | r.claimants).Has(from) {
		return
	}
	if r.unstored && m.mergeWithin(m.Self, offered, true, r.Record) != nil {
		return
	}
	if r.unstored = false; m.mergeAnswer(from, theirs) != nil {
		return
	}
	if m.countStander(from, r, theirs); r.owed != nil && !theirs.Backed { // It is asked again.
		return
	}
	if r.recalled != nil && !theirs.covers(r.recalled) {
		r.lacking = r.lacking.With(from)
	}
	switch ours, err := m.record(theirs.ID); {
	case err != nil:
	case theirs.Account == "" || ours.Account != "" || r.parent != nil:
		r.kept = r.kept.With(from)
	default:
		r.claimants = r.claimants.With(from)
		m.lookInto(theirs.Account, r, from)
	}
}

// lookInto asks what became of the last key that this operator knows an account to have.
func (m *Machine) lookInto(id string, parent *round, claimant int) {
	a, err := ByID(RecordsFunc(m.record), id)
	if err != nil || a.Closed || len(id) != IDSize || m.isSpent(claimant, claimed) {
		return
	}
	m.spend(claimant, claimed, maxRecordSize)
	child := m.begin(Record{ID: a.Thumbprint})
	child.parent, child.claimant = parent, claimant
}

// review reports whether a round is over.
func (m *Machine) review(r *round) bool {
	switch {
	case r.first != nil:
		return r.first.over
	case r.owed != nil:
		return m.reviewPoll(r)
	}
	r.over = m.conclude(r)
	return r.over
}

func (m *Machine) conclude(r *round) bool {
	switch waits, beaten := m.fate(r); {
	case beaten, r.refused != 0 && !m.isQuorum(^r.refused):
		m.out.Taken = append(m.out.Taken, r.Ticket)
		return true
	case m.knowsAll(r.kept) && r.parent != nil:
		// If that led on, the claimant's next answer counts, or takes the next step.
		if found, err := m.record(r.Record.ID); err == nil && len(found.Ends) > 0 {
			r.parent.claimants &^= policy.Set(0).With(r.claimant)
			r.parent.spared &^= policy.Set(0).With(r.claimant)
		}
		return true
	case m.knowsAll(r.kept) && r.onlyAsks():
		if m.maySettle(r) {
			return false
		}
		m.out.Confirmed = append(m.out.Confirmed, r.Ticket)
		return true
	case m.isQuorum(r.kept&^r.lacking) && !waits:
		if m.awaitsLeases(r) {
			return false
		}
		m.out.Confirmed = append(m.out.Confirmed, r.Ticket)
		return true
	case m.isQuorum(r.kept) && !m.isQuorum(r.kept&^r.lacking) && m.now-r.began >= 4*repeatEvery:
		m.out.Failed = append(m.out.Failed, r.Ticket)
		return true
	case m.now-r.began >= confirmWithin, !(m.members | m.coming).Has(m.Self): // Nobody answers one that has left.
		if r.parent == nil {
			m.out.Failed = append(m.out.Failed, r.Ticket)
		}
		if r.claim == nil { // A peer may give no promise, and yet answer all else.
			for peer := range (m.peers() &^ r.kept &^ r.claimants).All() {
				m.copier.unanswered[peer] = silentAfter
			}
		}
		return true
	}
	return false
}

// isQuorum reports whether some operators can confirm a record. Until a handover is due they need no newcomer:
// that is forgetful until it has copied the accounts as a member.
func (m *Machine) isQuorum(s policy.Set) bool {
	return m.knowsAll(s) && (!m.Overdue || (s&m.coming).Len() >= m.Policy.Quorum)
}

// knowsAll reports whether some operators have, between them, all that is confirmed. Every change
// reaches a quorum of the policy in force, so a reader need not wait for those who are to come.
func (m *Machine) knowsAll(s policy.Set) bool { return (s & m.members).Len() >= m.Policy.Quorum }

func (r *round) onlyAsks() bool {
	return r.recalled == nil && r.Record.Key == nil && r.Record.Revision == 0 && r.Record.Feed() == Keys
}
