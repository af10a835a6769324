package order

import (
	"maps"
	"slices"

	"github.com/lantern-trust/lantern/policy"
)

// A front door's disk may be replaced by one from before a challenge failed. Its peers' noes stand, so
// they repeat them when it asks about the order. More than may lie show that the order was tried, and cannot pass.

// remindOfFailures tells a front door that doubts its order of this operator's noes.
func (m *Machine) remindOfFailures(door int, o *Order) {
	for name, result := range o.Results {
		if result.Failed() && !result.GivenUp && !isRenounced(result) && o.door() == door && !o.IsFinalized() {
			m.answer(door, AuthzID{o.ID, name}, result)
		}
	}
}

// hearFailure keeps a no for the searches about its order, if this disk has the challenge as never started.
func (m *Machine) hearFailure(from int, a Answer) {
	for _, s := range m.seeks {
		if s.order != a.Authz.Order {
			continue
		}
		name := a.Authz.Name
		if o, err := m.ownOrder(s.order); err != nil || name >= len(o.Names) || o.Authzs[name].State != Pending || !m.members.Has(from) {
			return
		}
		if s.noes == nil {
			s.noes = map[int][]OperatorResult{}
		}
		if !slices.ContainsFunc(s.noes[name], func(no OperatorResult) bool { return no.Operator == from }) {
			s.noes[name] = append(s.noes[name], OperatorResult{from, a.Verdict})
		}
	}
}

// recallFailures ends the authorizations that a search has shown to have failed. Nobody has kept which challenge that was.
// The same quorum must pass all names, so their noes add up.
func (m *Machine) recallFailures(s *seek) {
	var failing policy.Set
	for _, noes := range s.noes {
		for _, no := range noes {
			failing = failing.With(no.Operator)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.noes)) {
		o, err := m.ownOrder(s.order)
		if err == nil && failing.Len() > m.Policy.Faults() && len(s.claims) == 0 && o.IsDoubtful(m.Life) && o.Authzs[name].State == Pending {
			m.setAuthz(o, name, Authz{State: Invalid, At: m.clock.Unix(), Results: s.noes[name]})
		}
	}
}

// IsRecalled reports whether an authorization is known to have failed only from the peers' noes.
func (a *Authz) IsRecalled() bool { return a.State == Invalid && a.Method == 0 && len(a.Problem) == 0 }
