package verify_test

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

const (
	site      = "site.test"
	firstFive = policy.Set(0b111110)
)

func subject(t testing.TB, validators policy.Set, names ...string) policytest.Subject {
	t.Helper()
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	spki, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		t.Fatal(err)
	}
	return policytest.Subject{Key: spki, Names: names, Validators: validators}
}

func update(t testing.TB, v *verify.Verifier, windows ...*window.Signed) {
	t.Helper()
	if err := v.Update(windows); err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestNameAndDate(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	der := ca.Issue(subject(t, firstFive, "*.wild.test", "k.test"))[0]
	v, from, until := verify.New(ca.Policy), ca.Policy.Close(0), ca.Policy.Close(336)
	wantError(t, "no view", v.Verify(der, "k.test", from), verify.ErrWindowTooOld)
	wantError(t, "too early", v.Verify(der, "", from.Add(-1)), verify.ErrNotYetValid)
	wantError(t, "too early, so worth a refresh", v.Verify(der, "", from.Add(-1)), verify.ErrWindowTooOld)
	update(t, v, ca.Sign(1, 2, 3, 4, 5))

	for _, name := range []string{"k.test", "K.Test.", "a.wild.test", ""} {
		wantError(t, name, v.Verify(der, name, from), nil)
	}
	for _, name := range []string{"a.k.test", "wild.test", ".wild.test", "a.b.wild.test", "\u212a.test", "k.test.."} {
		wantError(t, name, v.Verify(der, name, from), verify.ErrWrongName)
	}
	wantError(t, "a clock that the window shows to be slow", v.Verify(der, "", from.Add(-1)), nil)
	wantError(t, "last moment", v.Verify(der, "", until.Add(-1)), nil)
	wantError(t, "too late", v.Verify(der, "", until), verify.ErrExpired)
}

// For every set of signers and every set of validators, a certificate verifies
// exactly if five operators are in both.
func TestSameFive(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	var subjects []policytest.Subject
	for validators := policy.Set(0); validators < 1<<9; validators++ { // 0 and 8 are not operators
		subjects = append(subjects, subject(t, validators, site))
	}
	certificates, all := ca.Issue(subjects...), ca.View()[0]
	for signers := policy.Set(0); signers < 1<<8; signers += 2 {
		signed := &window.Signed{Window: ca.Window}
		for o := range signers.All() {
			signed = signed.Merge(all.Signatures[o-1])
		}
		v := verify.New(ca.Policy)
		if err := v.Update(window.View{signed}); (err == nil) != (signers.Len() >= 5) {
			t.Fatalf("window signed by %v: %v", signers, err)
		}
		for i, der := range certificates {
			validators := subjects[i].Validators
			if err := v.Verify(der, site, ca.Policy.Close(0)); (err == nil) != ((validators & signers).Len() >= 5) {
				t.Fatalf("validated by %v and signed by %v: %v", validators, signers, err)
			}
		}
	}
}

func TestAnyChangedBitIsRefused(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Issue(subject(t, firstFive, site))
	der := ca.Issue(slices.Repeat([]policytest.Subject{subject(t, firstFive, "a.test"), subject(t, firstFive, site)}, 3)...)[5]
	v, now := verify.New(ca.Policy), ca.Policy.Close(2)
	update(t, v, ca.View()...)
	wantError(t, "unchanged", v.Verify(der, "", now), nil)
	for i := range der {
		for bit := range 8 {
			changed := bytes.Clone(der)
			changed[i] ^= 1 << bit
			if v.Verify(changed, "", now) == nil {
				t.Errorf("accepted with bit %d of byte %d flipped", bit, i)
			}
		}
		wantError(t, "cut short", v.Verify(der[:i], "", now), verify.ErrInvalid)
	}
	wantError(t, "extended", v.Verify(append(der, 0), "", now), verify.ErrInvalid)
}

// The clock stands still here, so that only the window decides.
func TestWindowRolls(t *testing.T) {
	const n = 3
	ca := policytest.NewCA(policy.Policy{})
	for range n {
		ca.Issue()
	}
	v, s := verify.New(ca.Policy), subject(t, firstFive, site)
	update(t, v, ca.View()...)
	der, now := ca.Issue(s)[0], ca.Policy.Close(n)
	wantError(t, "window n-1", v.Verify(der, site, now), verify.ErrWindowTooOld)
	for ca.Window.Number <= n+335 {
		update(t, v, ca.Sign(1, 2, 3, 4, 5))
		if err := v.Verify(der, site, now); err != nil {
			t.Fatalf("window %d: %v", ca.Window.Number, err)
		}
		ca.Issue(slices.Repeat([]policytest.Subject{s}, int(ca.Window.Number%3))...)
	}
	update(t, v, ca.Sign(1, 2, 3, 4, 5))
	wantError(t, "window n+336", v.Verify(der, site, now), verify.ErrExpired)
}

// The certificate has the proof of a batch of 250,000, and the window is full.
func BenchmarkVerify(b *testing.B) {
	b.Run("format2", func(b *testing.B) { benchmarkVerify(b, policytest.NewCA(policy.Policy{})) })
	b.Run("format3", func(b *testing.B) { benchmarkVerify(b, sliced(policy.Policy{Instant: true, MTCDraft: mtc.Draft9})) })
}

func benchmarkVerify(b *testing.B, ca *policytest.CA) {
	for range 335 {
		ca.Issue()
	}
	certificates := ca.Issue(slices.Repeat([]policytest.Subject{subject(b, firstFive, site, "www."+site)}, 250_000)...)
	der := certificates[12_345]
	current, now := verify.New(ca.Policy), ca.Policy.Close(335)
	update(b, current, ca.View()...)
	run := func(form string, v *verify.Verifier, der []byte) {
		b.Run(form, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := v.Verify(der, site, now); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(der)), "bytes")
		})
	}
	run("compact", current, der)
	run("standalone", verify.New(ca.Policy), ca.Standalone(der))
}
