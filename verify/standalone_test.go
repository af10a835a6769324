package verify_test

import (
	"crypto"
	"crypto/rand"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// signedBy returns a certificate of s's batch with these operators' subtree
// signatures, whether or not they validated it.
func signedBy(t testing.TB, p *policy.Policy, s *window.Signed, der []byte, signers policy.Set) []byte {
	t.Helper()
	var signatures []mtc.SubtreeSignature
	for _, signature := range s.Signatures {
		if signers.Has(signature.Operator) {
			id := mtc.BinaryID(p.Operator(signature.Operator).CosignerID)
			signatures = append(signatures, mtc.SubtreeSignature{Cosigner: id, Signature: signature.Subtree})
		}
	}
	c, err := mtc.ParseCertificate(der)
	if err == nil {
		der, err = c.WithSignatures(signatures)
	}
	if err != nil {
		t.Fatal(err)
	}
	return der
}

func TestStandaloneNeedsFiveOfItsOwnValidators(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	const validators = policy.Set(0b11101110)
	der, all := ca.Issue(subject(t, validators, site))[0], ca.View()[0]
	offline, current := verify.New(ca.Policy), verify.New(ca.Policy)
	update(t, current, all)
	for signers := policy.Set(2); signers < 1<<8; signers += 2 {
		standalone := signedBy(t, ca.Policy, all, der, signers)
		for _, v := range []*verify.Verifier{offline, current} {
			if err := v.Verify(standalone, site, ca.Policy.Close(0)); (err == nil) != ((validators & signers).Len() >= 5) {
				t.Fatalf("signed by %v: %v", signers, err)
			}
		}
	}
}

func TestStandaloneObeysTheClockAndTheWindow(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{WindowLength: 3})
	fork := *ca
	der := ca.Standalone(ca.Issue(subject(t, firstFive, site))[0])
	forked := fork.Standalone(fork.Issue(subject(t, firstFive, site))[0])
	v, from := verify.New(ca.Policy), ca.Policy.Close(0)
	wantError(t, "a slow clock", v.Verify(der, site, from.Add(-time.Hour)), nil)
	wantError(t, "a clock that was reset", v.Verify(der, site, from.Add(-time.Hour-1)), verify.ErrNotYetValid)
	wantError(t, "too late", v.Verify(der, site, ca.Policy.Close(3)), verify.ErrExpired)
	wantError(t, "another name", v.Verify(der, "other.test", from), verify.ErrWrongName)

	update(t, v, ca.View()...)
	wantError(t, "a reset clock, with the window", v.Verify(der, site, time.Unix(0, 0)), nil)
	wantError(t, "another head than the window's", v.Verify(forked, site, from), verify.ErrInvalid)
	for range 3 {
		ca.Issue()
	}
	update(t, v, ca.View()...)
	wantError(t, "a batch that has left the window", v.Verify(der, site, from), verify.ErrExpired)
}

func TestBareWindowsAreVerified(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	der := ca.Issue(subject(t, firstFive, site))[0]
	v, spoiled := verify.New(ca.Policy), ca.View().Bare()
	spoiled[0].Signatures[3].Window[9] ^= 1
	for _, view := range []window.View{spoiled, {ca.Sign(1, 2, 3, 4).Bare()}} {
		if v.Update(view) == nil {
			t.Errorf("took a bad window signed by %v", view[0].Signers())
		}
	}
	update(t, v, ca.View().Bare()...)
	wantError(t, "a good one", v.Verify(der, site, ca.Policy.Close(0)), nil)
}

// A verifier with no window has nothing but the dates to tell it that a batch, and so the
// keys that were in force for it, are history.
func TestStandaloneLastsNoLongerThanItsBatch(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	p, key := ca.Policy, ordertest.NewKey("thief").SPKI
	signed := func(notAfter time.Time) []byte {
		subject, _ := mtc.AppendSubject(nil, key, []string{site})
		entry := mtc.NewTemplate(p.CAID, p.Close(1), notAfter).AppendEntry(nil, subject, uint64(firstFive))
		head := mtc.Subtree{Start: 8, End: 9, Hash: mtc.LeafHash(entry)}
		der, err := mtc.NewCertificate(entry, key, head.Start, head, nil)
		if err != nil {
			t.Fatal(err)
		}
		s := new(window.Signed)
		for number := range firstFive.All() {
			message := mtc.CosignedMessage(p.Operator(number).CosignerID, p.CAID, 0, head)
			signature, _ := policytest.Keys(number, 0).Cosign.Sign(rand.Reader, message, crypto.Hash(0))
			s.Signatures = append(s.Signatures, window.Signature{Operator: number, Subtree: signature})
		}
		return signedBy(t, p, s, der, firstFive)
	}
	v, end := verify.New(p), p.NotAfter(1)
	wantError(t, "the policy's end", v.Verify(signed(end), site, end), nil)
	wantError(t, "a second more", v.Verify(signed(end.Add(time.Second)), site, end), verify.ErrInvalid)
	wantError(t, "ten years more", v.Verify(signed(end.AddDate(10, 0, 0)), site, end.AddDate(3, 0, 0)), verify.ErrInvalid)
}
