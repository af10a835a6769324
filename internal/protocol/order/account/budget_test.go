package account

import (
	"testing"

	"github.com/lantern-trust/lantern/policy"
)

func TestADoorsBudgetIsHighOnlyUntilTheStoreIsLarge(t *testing.T) {
	m := &Machine{Config: Config{Policy: &policy.Policy{Capacity: policy.DefaultCapacity}, Self: 1}}
	const perHour = 1500 * 3600 * budgetUnit
	if m.spend(1, offered, perHour); m.isSpent(1, offered) {
		t.Error("a door cannot register 1,500 accounts a second")
	}
	m.Large = true
	if most := m.allowance(2, offered); most > 1<<30 || !m.isSpent(1, offered) {
		t.Errorf("a liar can add %d bytes to a large store after each restart", most)
	}
	if m.renewBudget(); m.isSpent(1, offered) {
		t.Error("what a door spent before keeps it shut")
	}
}
