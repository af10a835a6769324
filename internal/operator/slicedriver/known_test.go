package slicedriver_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/validate/proof"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestKnownBugALargeDecisionIsEndorsedWithoutItsRepeats(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	x, list := &index{}, revocation.New([]revocation.Range{{Start: 256, End: 257 + request.MaxListSize}}, nil)
	var failure error
	if examine(t, p, x, desk{}, sealtest.Decision(p, 0, list)).Yes() && x.lookups == 0 {
		failure = errors.New("any of its entries may repeat, and none is looked up")
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugEvenADecisionWaitsForTheCopyOfOldRequests(t *testing.T) {
	p, _ := policytest.New(policy.Policy{}, 7)
	x, list := &index{hidden: slicedriver.ErrNotIndexed}, revocation.New([]revocation.Range{revocation.One(256)}, nil)
	var failure error
	if v := examine(t, p, x, desk{}, sealtest.Decision(p, 0, list)); !v.Yes() {
		failure = errors.New(v.Detail)
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugADecisionThatIsDatedBackCountsARetiredKey(t *testing.T) {
	old, _ := policytest.New(policy.Policy{Lifetime: 3}, 7)
	p, err := old.Amend(policytest.Amendment(old, policytest.Evict(7)), 0)
	d := &request.Decision{List: revocation.New([]revocation.Range{revocation.One(256)}, nil)}
	for operator := 3; operator <= 7; operator++ {
		err = errors.Join(err, d.Approve(old, operator, policytest.KeysIn(old, operator).Cosign))
	}
	requests, unapproved := d.Requests(p, p.First()-1)
	if err := errors.Join(err, unapproved); err != nil {
		t.Fatal(err)
	}
	it := seal.Item{Request: requests[0], ID: requests[0].ID(p), Stamp: p.First()}
	var failure error
	if proof.Check(p, requests, []request.ID{it.ID})[0] == nil && examine(t, p, &index{}, desk{}, it).Yes() {
		failure = d.Verify(p)
	}
	knownbug.Shows(t, failure)
}
