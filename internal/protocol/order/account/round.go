package account

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// A round is the wait for a quorum to have one record, or to say what they have.
type round struct {
	Offer
	kept           policy.Set
	began, offered time.Duration
	size           int // of the record
	// spared have had the offer within the last second, and unanswered have it in their outboxes.
	spared, unanswered policy.Set
	// lacking have answered without all of the record that is recalled, if one is.
	recalled *Record
	lacking  policy.Set
}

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
	if r == nil || r.Record.ID != theirs.ID || r.kept.Has(from) || m.merge(from, answered, theirs) != nil {
		return
	}
	if want := r.recalled; want != nil && (theirs.Key == nil || want.Contacts.Signed != nil && !bytes.Equal(want.Contacts.Signed, theirs.Contacts.Signed)) {
		r.lacking = r.lacking.With(from)
	}
	r.kept = r.kept.With(from)
}

// review reports whether a round is over.
func (m *Machine) review(r *round) bool {
	switch {
	case r.onlyAsks() && m.knowsAll(r.kept), m.isQuorum(r.kept &^ r.lacking):
		m.out.Confirmed = append(m.out.Confirmed, r.Ticket)
	case m.isQuorum(r.kept) && m.now-r.began >= 4*repeatEvery:
		m.out.Failed = append(m.out.Failed, r.Ticket)
	case m.now-r.began >= confirmWithin, !(m.members | m.coming).Has(m.Self): // Nobody answers one that has left.
		m.out.Failed = append(m.out.Failed, r.Ticket)
		for peer := range (m.peers() &^ r.kept).All() {
			m.copier.unanswered[peer] = silentAfter
		}
	default:
		return false
	}
	return true
}

// isQuorum reports whether some operators can confirm a record. Until a handover is due they need no newcomer:
// that is forgetful until it has copied the accounts as a member.
func (m *Machine) isQuorum(s policy.Set) bool {
	return m.knowsAll(s) && (!m.Overdue || (s&m.coming).Len() >= m.Policy.Quorum)
}

// knowsAll reports whether some operators have, between them, all that is confirmed. Every change
// reaches a quorum of the policy in force, so a reader need not wait for those who are to come.
func (m *Machine) knowsAll(s policy.Set) bool { return (s & m.members).Len() >= m.Policy.Quorum }

func (r *round) onlyAsks() bool { return r.recalled == nil && r.Record.Key == nil }
