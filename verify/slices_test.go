package verify_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// sliced returns a CA that was founded in format 3.
func sliced(template policy.Policy) *policytest.CA {
	ca := policytest.NewCA(template)
	ca.Format = window.Format3
	return ca
}

func eachDraft(t *testing.T, test func(*testing.T, *policytest.CA)) {
	for _, draft := range []mtc.Draft{mtc.Draft5, mtc.Draft9} {
		t.Run(fmt.Sprint("draft", draft), func(t *testing.T) { test(t, sliced(policy.Policy{Instant: true, MTCDraft: draft})) })
	}
}

func TestOneEntryHasTwoForms(t *testing.T) {
	eachDraft(t, func(t *testing.T, ca *policytest.CA) {
		offline, v, s := verify.New(ca.Policy), verify.New(ca.Policy), subject(t, firstFive, site)
		for batch, counts := range [][]int{{1}, {}, {3, 0, 300}, {255, 1}, {700, 2}} {
			now := ca.Policy.Opening(uint64(batch))
			var standalones [][]byte
			for _, count := range counts {
				standalones = append(standalones, ca.Slice(slices.Repeat([]policytest.Subject{s}, count)...)...)
			}
			var sample [][]byte
			for chunk := range slices.Chunk(standalones, 50) {
				sample = append(sample, chunk[0], chunk[len(chunk)-1])
			}
			for _, der := range sample {
				wantError(t, "with no view", offline.Verify(der, site, now), nil)
				wantError(t, "before the close", v.Verify(der, site, now), nil)
			}
			ca.Issue()
			if err := receive(v, ca.Policy, ca.View()); err != nil {
				t.Fatal(err)
			}
			for _, der := range sample {
				compact := ca.Compact(der)
				wantError(t, "after the close", v.Verify(der, site, now), nil)
				wantError(t, "compact", v.Verify(compact, site, now), nil)
				wantError(t, "compact, with no view", offline.Verify(compact, site, now), verify.ErrWindowTooOld)
				again := ca.Standalone(compact)
				wantError(t, "standalone again", offline.Verify(again, site, now), nil)
				if !bytes.Equal(ca.Compact(again), compact) {
					t.Error("the two standalone forms give different compact ones")
				}
			}
		}
	})
}

// Operator 5 signs a slice and is gone before the close.
func TestAValidatorThatDiesBeforeTheCloseStrandsNothing(t *testing.T) {
	eachDraft(t, func(t *testing.T, ca *policytest.CA) {
		ca.Issue()
		v := verify.New(ca.Policy)
		update(t, v, ca.View()...)
		before := ca.Slice(subject(t, firstFive, site))[0]
		last := ca.SignSlice(1, 2, 3, 4, 5)
		after, now := ca.Issue(subject(t, firstFive, site))[0], ca.Policy.Close(1)
		before = ca.Compact(before)

		update(t, v, ca.Sign(1, 2, 3, 4, 6))
		wantMissing(t, "with the window alone", v.Verify(before, site, now))
		source, err := window.View{ca.Sign(1, 2, 3, 4, 6)}.WithCosignatures(ca.Nodes(), last.Cosignatures()...)
		if err != nil {
			t.Fatal(err)
		}
		news, err := v.View().ParseUpdate(ca.Policy, source.MarshalUpdate(v.View().Summary()))
		if err != nil {
			t.Fatal(err)
		}
		update(t, v, news...)
		wantError(t, "below the signed size", v.Verify(before, site, now), nil)
		wantMissing(t, "at the signed size", v.Verify(after, site, now))

		// A source that leaves the signature out takes nothing back, nor does a restart.
		ca.Issue()
		update(t, v, ca.Sign(1, 2, 3, 4, 6))
		restarted := verify.New(ca.Policy)
		if err := receive(restarted, ca.Policy, v.View()); err != nil {
			t.Fatal(err)
		}
		wantError(t, "a window later", restarted.Verify(before, site, now), nil)
		wantMissing(t, "a window later, at the signed size", restarted.Verify(after, site, now))
	})
}

func wantMissing(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.As(err, new(*verify.MissingSignersError)) {
		t.Errorf("%s: got %v, want missing signers", what, err)
	}
}
