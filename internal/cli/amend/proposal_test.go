package amend_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/amend"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

func FuzzParse(f *testing.F) {
	ca := policytest.NewCA(policy.Policy{})
	founding := ca.Policy
	ca.Amend([]policytest.Change{policytest.Evict(1)})
	for _, p := range []*policy.Policy{founding, ca.Policy} {
		proposal, err := amend.NewProposal(p, policytest.Amendment(p, policytest.Evict(2), policytest.Admit(8)))
		if err != nil {
			f.Fatal(err)
		}
		f.Add(proposal.Marshal())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := amend.Parse(founding, data)
		if err != nil {
			return
		}
		again, err := amend.Parse(founding, p.Marshal())
		if err != nil || again.Explain(time.Time{}) != p.Explain(time.Time{}) || !p.Before.Extends(founding) {
			t.Errorf("the proposal does not survive being written: %v", err)
		}
	})
}
