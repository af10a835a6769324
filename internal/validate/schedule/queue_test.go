package schedule

import (
	"slices"
	"testing"
)

func TestGroupsTakeTurnsAndThenTheirAccounts(t *testing.T) {
	var q triage
	push := func(group uint8, accounts ...uint16) {
		for _, account := range accounts {
			q.push(&item{task: new(load), group: group, account: account})
		}
	}
	push(8, 2, 3)
	push(7, 1, 1, 1, 4)
	push(8, 5)
	var order []uint16
	for q.choose() != none {
		order = append(order, q.pop().account)
	}
	if want := []uint16{2, 1, 3, 4, 5, 1, 1}; !slices.Equal(order, want) {
		t.Errorf("accounts ran in the order %v, want %v", order, want)
	}
}
