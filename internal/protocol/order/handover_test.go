package order

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

// Two seats change hands, and operator 1 is down. Six operators of the next batch have passed the order.
func TestAnOrderIsTakenInAHandoverWithOneOperatorDown(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	p, _ = p.Amend(policytest.Amendment(p, policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9)), 10)
	reserve := func(published uint64) error {
		o := &Order{Authzs: []Authz{{State: Valid}}, Passes: make(Passes, passesSize(p)), Missed: policy.Set(0).With(1)}
		return New(Config{Policy: p, Self: 3, Storage: only{o}, Log: logAt(published)}).Finalize(o.ID, o.Request([]byte{1}, nil))
	}
	if err := reserve(9); err != nil {
		t.Fatalf("before the handover: %v", err)
	}
	if err := reserve(10); err != nil {
		t.Errorf("in the handover: %v", err)
	}
}
