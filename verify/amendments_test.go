package verify_test

import (
	"crypto"
	"errors"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

func validatedBy(operators ...int) policytest.Subject {
	s := policytest.Subject{Key: []byte("\x30\x05\x30\x00\x03\x01\x00"), Names: []string{"a.test"}}
	for _, o := range operators {
		s.Validators = s.Validators.With(o)
	}
	return s
}

// enact records an amendment, and issues the batch before it is in force.
func enact(ca *policytest.CA, changes ...policytest.Change) {
	ca.Amend(changes)
	ca.Issue()
}

// receive gives v a view as a reader with only the founding policy gets it.
func receive(v *verify.Verifier, p *policy.Policy, view window.View) error {
	view, err := window.ParseView(p.Founding(), view.Marshal())
	if err != nil {
		return err
	}
	return v.Update(view)
}

func TestOfflineThroughThreeAmendments(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	founding, away := ca.Policy, verify.New(ca.Policy)
	var windows window.View
	var certificates [][]byte
	issue := func(validators ...int) {
		der := ca.Issue(validatedBy(validators...))[0]
		certificates, windows = append(certificates, der, ca.Standalone(der)), append(windows, ca.View()...)
	}
	issue(1, 2, 3, 4, 5)
	if err := away.Update(ca.View()); err != nil {
		t.Fatal(err)
	}
	ca.Amend([]policytest.Change{policytest.Evict(1), policytest.Admit(8)})
	issue(1, 2, 3, 4, 5) // the last batch of operator 1
	issue(2, 3, 4, 5, 8)
	enact(ca, policytest.Rotate(3), policytest.Evict(2))
	enact(ca, policytest.Admit(9), policytest.Rotate(4))
	issue(3, 4, 5, 8, 9)

	now := founding.Close(ca.Window.Number)
	if err := away.Verify(certificates[7], "a.test", now); !errors.Is(err, verify.ErrInvalid) || !verify.NeedsView(err) {
		t.Errorf("a standalone certificate by keys not heard of: %v", err)
	}
	restarted := verify.New(founding)
	if err := errors.Join(receive(away, founding, window.NewView(windows...)), receive(restarted, founding, away.View())); err != nil {
		t.Fatal(err)
	}
	for i, der := range certificates {
		if err := errors.Join(away.Verify(der, "a.test", now), restarted.Verify(der, "a.test", now)); err != nil {
			t.Errorf("certificate %d: %v", i, err)
		}
	}
	for i := 1; i < len(certificates); i += 2 {
		if err := verify.New(ca.Policy).Verify(certificates[i], "a.test", now); err != nil {
			t.Errorf("certificate %d, with the amended policy and no window: %v", i, err)
		}
	}
}

func TestDepartedKeysCountForNothingLater(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	founding, v := ca.Policy, verify.New(ca.Policy)
	ca.Issue()
	fork := *ca
	enact(ca, policytest.Evict(1), policytest.Rotate(2))
	last := ca.View()[0]
	ders := ca.Issue(validatedBy(1, 3, 4, 5, 6), validatedBy(2, 3, 4, 5, 6))
	w, now := ca.Window, founding.Close(ca.Window.Number)
	if err := receive(v, founding, window.NewView(ca.View()[0], last)); err != nil {
		t.Fatal(err)
	}

	// The holders of the old keys sign the same window and subtree as the others.
	posing := *w
	posing.InForce = founding.Hash()
	for i, operator := range []int{1, 2} {
		old, err := window.Sign(founding, &posing, operator, policytest.Keys(operator, 0).Cosign, now)
		if err != nil {
			t.Fatal(err)
		}
		five := ca.Sign(3, 4, 5, 6).Merge(old)
		if err := v.Verify(signedBy(t, founding, five, ders[i], five.Signers()), "a.test", now); !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("a standalone certificate that needs operator %d's old key: %v", operator, err)
		}
		hash := w.Hash()
		message := founding.Message("window signature", slices.Concat([]byte{0, 0, 0, 0, 0, 0, 0, byte(w.Number)}, hash[:]))
		old.Window, _ = policytest.Keys(operator, 0).Cosign.Sign(nil, message, crypto.Hash(0))
		if err := v.Update(window.View{ca.Sign(3, 4, 5, 6).Merge(old).Bare()}); err == nil {
			t.Errorf("a window that needs operator %d's old key: accepted", operator)
		}
	}
	if err := v.Verify(ders[0], "a.test", now); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("an entry whose fifth validator is evicted: %v", err)
	}

	// A whole quorum of the old policy goes on as if nothing had happened.
	for range 9 {
		fork.Issue()
	}
	forged := fork.Standalone(fork.Issue(validatedBy(1, 2, 3, 4, 5))[0])
	if err := v.Update(fork.View()); !errors.As(err, new(*verify.ConflictError)) {
		t.Errorf("a later window under the old policy: %v", err)
	}
	if err := verify.New(ca.Policy).Update(fork.View()); !errors.Is(err, window.ErrNotInForce) {
		t.Errorf("the same, to a verifier that has only the amended policy file: %v", err)
	}
	if err := v.Update(window.View{fork.Sign(1, 2, 3, 4)}); !errors.Is(err, window.ErrNotInForce) {
		t.Errorf("the same with four signatures, which prove no fork: %v", err)
	}
	if err := v.Verify(forged, "a.test", founding.Close(fork.Window.Number)); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("a later certificate under the old policy: %v", err)
	}
}

func TestAWindowIsNotTakenWithoutItsAmendment(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	founding := ca.Policy
	ca.Amend([]policytest.Change{policytest.Evict(1)})
	alone, err := window.ParseSigned(founding, ca.View()[0].Marshal())
	if err != nil {
		t.Fatal(err)
	}
	if err := verify.New(founding).Update(window.View{alone}); !errors.Is(err, window.ErrUnknownPolicy) {
		t.Errorf("got %v", err)
	}
}

func TestTwoAmendmentsOfOnePolicyAreAFork(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{WindowLength: 2})
	ca.Issue()
	founding, fork, v := ca.Policy, *ca, verify.New(ca.Policy)
	enact(ca, policytest.Evict(1))
	ca.Issue()
	for range 8 {
		fork.Issue()
	}
	enact(&fork, policytest.Evict(2))
	enact(&fork, policytest.Evict(3))
	if err := receive(v, founding, ca.View()); err != nil {
		t.Fatal(err)
	}
	err := receive(v, founding, fork.View())
	if !errors.As(err, new(*verify.ConflictError)) || v.Policy().RevisionHash() != ca.Policy.RevisionHash() {
		t.Errorf("got %v, and a policy with operators %v", err, v.Policy().Members())
	}
}

func BenchmarkViewWithAmendments(b *testing.B) {
	ca := policytest.NewCA(policy.Policy{})
	for range ca.Policy.WindowLength {
		ca.Issue()
	}
	const amendments = 10
	for range amendments {
		enact(ca, policytest.Rotate(1))
	}
	view := ca.View()
	for b.Loop() {
		if err := receive(verify.New(ca.Policy.Founding()), ca.Policy, view); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(view.Chain(ca.Policy).MarshalRecord(amendments))), "bytes/record")
}
