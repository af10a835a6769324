package operator

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/upgrade"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestADecisionThatIsDatedBackCountsNoRetiredKey(t *testing.T) {
	old, _ := policytest.New(policy.Policy{Lifetime: 3}, 7)
	p, err := old.Amend(policytest.Amendment(old, policytest.Evict(7)), 0)
	approvedFrom := func(first int) seal.Item {
		d := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(256)}, nil)}
		for operator := first; operator < first+5; operator++ {
			err = errors.Join(err, d.Approve(old, operator, policytest.KeysIn(old, operator).Cosign))
		}
		requests, unapproved := d.Requests(p, p.First()-1)
		if err := errors.Join(err, unapproved); err != nil {
			t.Fatal(err)
		}
		return seal.Item{Request: requests[0], ID: requests[0].ID(p), Stamp: p.First()}
	}
	it := approvedFrom(3)
	e := &endorser{Operator: &Operator{upgrade: new(upgrade.Upgrade)}, proofs: map[*request.Request]error{it.Request: nil}}
	if !countsRetiredKeys(p, it) || e.Facts(p, it).Proof.Holds() {
		t.Error("the approval of operator 7 counts after it has left")
	}
	if it.Held = true; countsRetiredKeys(p, it) || countsRetiredKeys(p, approvedFrom(1)) {
		t.Error("a decision is refused that had a receipt, or whose approvers have all stayed")
	}
}
