package account

import (
	"errors"
	"time"

	"github.com/lantern-trust/lantern/policy"
)

// Anyone can make up keys without end, so what each operator has this one store in a
// period is capped. An honest operator passes on what liars gave it. That must not stop
// its own clients, so each has several budgets, and a new account or change waits on
// none that another operator can empty.
type budgetKind uint8

const (
	pulled   budgetKind = iota // what was copied from its feed
	offered                    // what it offered, as the front door
	answered                   // what it said of the keys that this operator asked about
	forged                     // contacts that do not verify; an honest peer sends none
	budgetKinds
)

const (
	// A front door may offer budgetUnit bytes for each request of the policy's capacity,
	// within leastBudget and mostBudget. No change costs less than budgetUnit.
	budgetUnit  = 256
	leastBudget = 100_000
	mostBudget  = 16_000_000 // about 1,700 new accounts a second at one door
	// mostWhenLarge takes its place once the store is large or the disk is short. It bounds what liars add from then on.
	mostWhenLarge = 4_000_000
	// crampedShare is what the budgets are divided by while the disk is short.
	crampedShare = 100
	// maxForgeries is how many a peer may send before its contacts go unread.
	maxForgeries = 64
)

// ErrFull means that this front door has made all the changes that it may in a period.
var ErrFull = errors.New("this operator has made as many changes to accounts as it may in one period")

var errOverBudget = errors.New("the peer has sent too many new records in this period")

// A spending is what has gone from each budget, and when they were last renewed. They refill all at once, where a rate would trickle.
type spending struct {
	since time.Duration
	spent [policy.MaxOperator + 1][budgetKinds]uint64
}

func (m *Machine) allowance(of int, p budgetKind) uint64 {
	whole := budgetUnit * min(max(m.Policy.Capacity, leastBudget), mostBudget)
	if m.Large || m.Cramped {
		whole = min(whole, budgetUnit*mostWhenLarge)
	}
	if m.Cramped {
		whole /= crampedShare
	}
	switch {
	case p == forged:
		return maxForgeries
	case p != offered:
		return whole / 4
	case of == m.Self:
		return whole / 5 * 2 // two of its periods may fall in one of a peer's
	}
	return whole
}

// renewBudget begins a period. Records are kept for ever, so once the store is large a budget
// refills only slowly. One that is emptied every period then gets little, and the others stay full.
func (m *Machine) renewBudget() {
	m.budget.since = m.now
	for of := range m.budget.spent {
		for p := range budgetKinds {
			spent := &m.budget.spent[of][p]
			if m.Large && !m.Cramped && p != forged {
				*spent = min(*spent, m.allowance(of, p)) // which may have been larger
				*spent -= min(*spent, m.allowance(of, p)/crampedShare)
			} else {
				*spent = 0
			}
		}
	}
}

func (m *Machine) isSpent(of int, p budgetKind) bool {
	return m.budget.spent[of][p] >= m.allowance(of, p)
}

func (m *Machine) spend(of int, p budgetKind, cost int) { m.budget.spent[of][p] += uint64(cost) }

// IsShort reports whether this front door has used half of what it may in this period.
func (m *Machine) IsShort() bool {
	return 2*m.budget.spent[m.Self][offered] >= m.allowance(m.Self, offered)
}
