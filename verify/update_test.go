package verify_test

import (
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

func TestUpdateRefuses(t *testing.T) {
	// The other consortium has the same keys, CA ID and log.
	ca, other := policytest.NewCA(policy.Policy{}), policytest.NewCA(policy.Policy{Capacity: 99})
	ca.Issue()
	other.Issue()
	renumbered := func(operator int) *window.Signed {
		s := ca.Sign(1, 2, 3, 4, 5)
		s.Signatures[4].Operator = operator
		return s
	}
	for name, view := range map[string]window.View{
		"no window":                       {},
		"four signatures":                 {ca.Sign(1, 2, 3, 4)},
		"a repeated signer":               {ca.Sign(1, 2, 3, 4, 4)},
		"a repeated signer, apart":        {ca.Sign(1, 2, 3, 4, 1)},
		"a quorum only when added up":     {ca.Sign(1, 2, 3), ca.Sign(4, 5, 6)},
		"an unknown signer":               {renumbered(8)},
		"a signature under another name":  {renumbered(6)},
		"another consortium's window":     other.View(),
		"another consortium's signatures": {{Window: ca.Window, Signatures: other.View()[0].Signatures}},
	} {
		v := verify.New(ca.Policy)
		if err := v.Update(view); err == nil || v.View() != nil {
			t.Errorf("%s: got error %v, and %d windows are held", name, err, len(v.View()))
		}
	}
}

func TestOutageUndoesNothing(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	der, now := ca.Issue(subject(t, firstFive, site))[0], ca.Policy.Close(1)
	before := ca.Sign(1, 2, 3, 4, 5)
	ca.Issue()
	during := ca.Sign(2, 3, 4, 5, 6, 7)

	v := verify.New(ca.Policy)
	update(t, v, during)
	missing, ok := errors.AsType[*verify.MissingSignersError](v.Verify(der, site, now))
	if !ok || missing.Missing().String() != "1" {
		t.Fatalf("got %v, want operator 1 to be missing", missing)
	}
	wantError(t, "older view", v.Update(window.View{before}), verify.ErrRollback)
	wantError(t, "with its signatures", v.Verify(der, site, now), nil)
	if newest := v.View()[0].Number; newest != 1 {
		t.Errorf("rolled back to window %d", newest)
	}

	// Operator 1's old signature says nothing of a later batch.
	later := ca.Issue(subject(t, firstFive, site))[0]
	update(t, v, ca.Sign(2, 3, 4, 5, 6, 7))
	wantError(t, "as the outage goes on", v.Verify(der, site, now), nil)
	if v.Verify(later, site, ca.Policy.Close(2)) == nil {
		t.Error("a signature on window 0 counted for batch 2")
	}
}

func TestForkNamesCulprits(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	fork := *ca
	ca.Issue(subject(t, firstFive, site))
	forged := fork.Issue(subject(t, firstFive, site))[0]
	v := verify.New(ca.Policy)
	update(t, v, ca.Sign(1, 2, 3, 4, 5))
	for range 3 { // the same number, the next, and one after a gap
		conflict, ok := errors.AsType[*verify.ConflictError](v.Update(window.View{fork.Sign(3, 4, 5, 6, 7)}))
		if !ok || conflict.Culprits().String() != "3, 4, 5" {
			t.Errorf("window %d of the fork: got %v", fork.Window.Number, conflict)
		}
		wantError(t, "the fork's certificate", v.Verify(forged, site, ca.Policy.Close(0)), verify.ErrInvalid)
		fork.Issue()
	}
}
