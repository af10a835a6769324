package order

import (
	"maps"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A peer may store a commit number, lose its disk, and be rebuilt from others that have yet to hear that number. So a quorum must
// have it at one moment. Each has it from its first answer until any later one of the same life, and a front door asks twice.

// A confirmation is a front door's wait for a quorum to store one number.
type confirmation struct {
	// confirmed is the highest that a quorum of those members has stored.
	confirmed uint64
	members   policy.Set

	target  uint64 // zero between two waits
	asks    uint64 // how often this run has asked
	keepers map[int]keeper
}

// A keeper is a peer that had the target when each ask after since was made, up to the one that it has answered.
type keeper struct{ life, since, answered uint64 }

// announce sends a number that is new, and repeats one that a quorum must store. That is so again after an amendment.
func (m *Machine) announce(isNew bool) {
	n := &m.numbering
	if n.members != m.members {
		n.members, n.confirmed = m.members, 0
	}
	a := Announce{Commit: n.of(m.Self)}
	if n.target == 0 && n.knows && n.confirmed < n.wanted && n.wanted <= a.Number {
		n.target, n.keepers, n.nextAsk = a.Number, map[int]keeper{}, 0
	}
	if n.target > 0 && m.now >= n.nextAsk {
		n.asks++
		a.Ask, n.nextAsk = n.asks, m.now+reviewEvery
	}
	if a.Number > 0 && (isNew || a.Ask > 0) {
		m.sendAll((m.members|m.Policy.Members())&^policy.Set(0).With(m.Self), a)
	}
}

func (m *Machine) hearStored(peer int, s Stored) {
	n := &m.numbering
	if n.target == 0 || s.Number < n.target || s.Number > n.of(m.Self).Number {
		return
	}
	k, known := n.keepers[peer]
	if !known || k.life != s.Life {
		k = keeper{life: s.Life, since: n.asks}
	}
	k.answered = max(k.answered, s.Ask)
	n.keepers[peer] = k
	for _, first := range n.keepers {
		if m.areQuorum(func(k keeper) bool { return k.since <= first.since && first.since < k.answered }) {
			n.confirmed, n.target = n.target, 0
			maps.DeleteFunc(n.unconfirmed, func(_ mtc.Hash, number uint64) bool { return number <= n.confirmed })
			break
		}
	}
	if !known && m.areQuorum(func(keeper) bool { return true }) {
		n.nextAsk = 0
	}
	m.announce(false)
}

// areQuorum reports whether the keepers that pass a test are one, with this front door.
func (m *Machine) areQuorum(test func(keeper) bool) bool {
	set := policy.Set(0).With(m.Self)
	for peer, k := range m.numbering.keepers {
		if test(k) {
			set = set.With(peer)
		}
	}
	return (set & m.members).Len() >= m.Policy.Quorum
}
