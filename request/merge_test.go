package request_test

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestCopiesOfADecisionMergeUnderAnOldPolicyFile(t *testing.T) {
	founding, _ := policytest.New(policy.Policy{}, 7)
	current := must(founding.Amend(policytest.Amendment(founding, policytest.Rotate(5)), 0))
	copyOf := func(p *policy.Policy, operators ...int) *request.Decision {
		return approved(p, &request.Decision{List: listOf(256)}, operators...)
	}
	d := copyOf(current, 1, 2, 3, 4)
	if err := d.Merge(founding, copyOf(current, 5)); err != nil || d.Verify(current) != nil {
		t.Errorf("it is approved by %v: %v", d.Approved(current), err)
	}
	if err := d.Merge(current, copyOf(founding, 5)); err != nil || d.Verify(current) != nil {
		t.Errorf("after a copy with a retired key's approval, it is approved by %v: %v", d.Approved(current), err)
	}
}
