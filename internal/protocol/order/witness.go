package order

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A JWS has no date, so a finalize that reaches an operator after a key change looks like a thief's.
// Before it says no, the operator sends each peer a Seek. A peer that took the finalize while its
// signer still acted for the account says so in a [Witness], ahead of its Found, whether or not it passed
// the challenges. Five witnesses share an honest operator with the five that confirmed the change, so
// the finalize came first.

// A hearing is a verdict that waits for that.
type hearing struct {
	*Case
	witnesses, others policy.Set
	until             time.Duration
}

// witnessOf returns what this operator can say of an order, if anything. It may have the key
// on others' word, which shows nothing: only [Machine.admit] gives it another door's passes.
func witnessOf(o *Order) (w Witness, ok bool) {
	keyHash := o.Reserved
	if !o.IsOwn() && len(o.Passes) > 0 {
		keyHash = o.KeyHash
	}
	w.Order = o.ID
	copy(w.Key[:], keyHash[:])
	return w, keyHash != mtc.Hash{}
}

func (w Witness) isFor(c *Case) bool { return bytes.HasPrefix(c.keyHash[:], w.Key[:]) }

// callWitnesses makes a case wait for the peers.
func (m *Machine) callWitnesses(o *Order, c *Case) {
	h, self := &hearing{Case: c, until: m.now + answerGrace}, policy.Set(0).With(m.Self)
	if w, ok := witnessOf(o); ok && w.isFor(c) {
		h.witnesses = self
	} else {
		h.others = self
	}
	m.checker.hearings[c.Order] = append(m.checker.hearings[c.Order], h)
	m.sendAll(m.members&^self, Seek{c.Order})
}

func (m *Machine) hearWitness(from int, w Witness) {
	for _, h := range m.checker.hearings[w.Order] {
		if w.isFor(h.Case) {
			h.witnesses = h.witnesses.With(from)
		}
	}
}

// hearOut takes the end of a peer's answer.
func (m *Machine) hearOut(from int, id mtc.Hash) {
	for _, h := range m.checker.hearings[id] {
		h.others = h.others.With(from)
	}
	m.endHearings(id)
}

// endHearings judges an order's cases that have nothing more to wait for.
func (m *Machine) endHearings(id mtc.Hash) {
	waiting := m.checker.hearings[id]
	delete(m.checker.hearings, id)
	for _, h := range waiting {
		h.early = (m.members & h.witnesses).Len() >= m.Policy.Quorum
		if h.heard = h.early || m.now >= h.until || (m.members&(h.witnesses|^h.others)).Len() < m.Policy.Quorum; h.heard {
			m.Judge(h.Case)
		} else {
			m.checker.hearings[id] = append(m.checker.hearings[id], h)
		}
	}
}

// reviewHearings ends those that are overdue. For the others it asks again, as [Machine.reviewRecalls] does.
func (m *Machine) reviewHearings() {
	var asked [policy.MaxOperator + 1]int
	for _, id := range slices.SortedFunc(maps.Keys(m.checker.hearings), func(a, b mtc.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		m.endHearings(id)
		waiting := m.checker.hearings[id]
		if len(waiting) == 0 || waiting[0].until-m.now > answerGrace-reviewEvery {
			continue
		}
		for peer := range (m.members &^ waiting[0].witnesses &^ waiting[0].others).All() {
			if asked[peer]++; asked[peer] <= mostQuestions {
				m.send(peer, Seek{id})
			}
		}
	}
}
