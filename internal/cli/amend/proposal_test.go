package amend_test

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/cli/amend"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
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

func TestAProposalSaysWhenItEndsCertificates(t *testing.T) {
	for _, instant := range []bool{true, false} {
		ca := policytest.NewCA(policy.Policy{Instant: instant})
		ca.Format = window.Format3
		warns := func(now time.Time, changes ...policytest.Change) bool {
			p, err := amend.NewProposal(ca.Policy, policytest.Amendment(ca.Policy, changes...))
			if err != nil {
				t.Fatal(err)
			}
			return strings.Contains(p.Explain(now), "may stop verifying")
		}
		now, two := ca.Policy.Close(2), []policytest.Change{policytest.Rotate(1), policytest.Rotate(2)}
		first := warns(now, two...)
		ca.Amend(two)
		if first || warns(now, two...) || warns(now, policytest.Evict(3)) != instant || warns(ca.Policy.NotAfter(2), policytest.Evict(3)) {
			t.Errorf("instant %v: it must warn only of a third key, while certificates of slices are live", instant)
		}
	}
}
