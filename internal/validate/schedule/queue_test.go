package schedule

import (
	"slices"
	"testing"
)

func TestEarlierCohortGoesFirstHoweverBusyItsAccount(t *testing.T) {
	var q queue
	push := func(cohort uint32, accounts ...uint16) {
		for _, account := range accounts {
			q.push(&item{task: new(load), cohort: cohort, account: account})
		}
	}
	push(8, 2, 3)
	push(7, 1, 1, 1, 4)
	push(8, 5)
	var order []uint16
	for q.choose() != noRank {
		order = append(order, q.pop().account)
	}
	if want := []uint16{1, 4, 1, 1, 2, 3, 5}; !slices.Equal(order, want) {
		t.Errorf("accounts ran in the order %v, want %v", order, want)
	}
}
