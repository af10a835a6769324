package policy_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestCertificatesAreReplacedFromTheFirstRetiredKey(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	ca.Format = window.Format3
	want := func(batch uint64, from, by time.Time) {
		t.Helper()
		if gotFrom, gotBy := ca.Policy.Replacement(batch); !gotFrom.Equal(from) || !gotBy.Equal(by) {
			t.Errorf("batch %d: from %v to %v, want %v to %v", batch, gotFrom, gotBy, from, by)
		}
	}
	p, never := ca.Policy, time.Time{}
	want(0, never, never)
	ca.Amend([]policytest.Change{policytest.Rotate(1)})
	want(1, p.Opening(2), p.Opening(2).Add(48*time.Hour))
	want(2, never, never)
	ca.Issue()
	ca.Amend([]policytest.Change{policytest.Rotate(2), policytest.Evict(3)})
	want(1, p.Opening(2), p.Close(4))
	want(3, p.Opening(4), p.Opening(4).Add(48*time.Hour))
}
