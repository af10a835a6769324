package order

import (
	"maps"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// Nobody else can check an operator's [Pass], so a liar can send a copy of a request without it, and
// that may be the copy that is judged. So before an operator says that it has no result, it sends the
// order's front door a Seek. The door gives the pass back in an Answer, ahead of its Found.
// One of an earlier release sends only the Found.

// A recall is a verdict that waits for that.
type recall struct {
	*Case
	door  int
	until time.Duration
}

// recallPass reports whether a case now waits for the front door, which it does only once.
func (m *Machine) recallPass(c *Case) bool {
	door := c.terms.door()
	if c.recalled || door == m.Self || !(m.members & m.up()).Has(door) {
		return false
	}
	c.recalled = true
	m.checker.recalls[c.Order] = append(m.checker.recalls[c.Order], recall{c, door, m.now + answerGrace})
	m.send(door, Seek{c.Order})
	return true
}

// returnPass gives an operator what it gave this front door for an order, if anything.
func (m *Machine) returnPass(to int, o *Order) {
	if pass := o.Passes.of(m.Policy, to); o.IsOwn() && pass != nil && Pass(pass) != (Pass{}) {
		m.send(to, Answer{Authz: AuthzID{Order: o.ID}, Pass: Pass(pass)})
	}
}

// endRecall judges the cases that wait for a peer, with the pass that it has sent.
func (m *Machine) endRecall(from int, id mtc.Hash, pass Pass) {
	waiting := m.checker.recalls[id]
	if len(waiting) == 0 || waiting[0].door != from {
		return
	}
	delete(m.checker.recalls, id)
	for _, r := range waiting {
		r.passes = make(Passes, passesSize(m.Policy)).add(m.Policy, m.Self, pass)
		m.Judge(r.Case)
	}
}

// reviewRecalls ends those that are overdue. For the others it asks again, since a Seek can be lost,
// and a door answers only so many at a time.
func (m *Machine) reviewRecalls() {
	var asked [policy.MaxOperator + 1]int
	for _, id := range slices.SortedFunc(maps.Keys(m.checker.recalls), func(a, b mtc.Hash) int { return slices.Compare(a[:], b[:]) }) {
		switch r := m.checker.recalls[id][0]; {
		case m.now >= r.until:
			m.endRecall(r.door, id, Pass{})
		case r.until-m.now <= answerGrace-reviewEvery && asked[r.door] < mostQuestions:
			asked[r.door]++
			m.send(r.door, Seek{id})
		}
	}
}
