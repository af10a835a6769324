package verify_test

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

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

// A forgery is an entry that is in no log, alone in a subtree that operators have signed.
type forgery struct {
	draft               mtc.Draft
	notBefore, notAfter time.Time
	index, start        uint64
	keys                *policy.Policy // whose first five sign
}

// forge returns the forgery that stolen keys could make for a batch, at index.
func forge(p *policy.Policy, batch, index uint64) forgery {
	return forgery{p.At(batch).MTCDraft, p.Opening(batch), p.NotAfter(batch), index, 0, p.At(batch)}
}

func (f forgery) der(t testing.TB) []byte {
	t.Helper()
	s := vectorSubject(firstFive, site)
	packed, _ := mtc.AppendSubject(nil, s.Key, s.Names)
	entry := f.draft.NewTemplate(f.keys.CAID, f.notBefore, f.notAfter).AppendEntry(nil, packed, uint64(s.Validators))
	tree := mtc.NewTree(append(make([]mtc.Hash, f.index-f.start), mtc.LeafHash(entry)))
	head := mtc.Subtree{Start: f.start, End: f.index + 1, Hash: tree.Root()}
	der, err := mtc.NewCertificate(entry, s.Key, f.index, head, tree.Proof(int(f.index-f.start)))
	if err != nil {
		t.Fatal(err)
	}
	signed := new(window.Signed)
	for number := range firstFive.All() {
		message := mtc.CosignedMessage(f.keys.Operator(number).CosignerID, f.keys.CAID, 0, head)
		signature, _ := policytest.KeysIn(f.keys, number).Cosign.Sign(rand.Reader, message, crypto.Hash(0))
		signed.Signatures = append(signed.Signatures, window.Signature{Operator: number, Subtree: signature})
	}
	return signedBy(t, f.keys, signed, der, firstFive)
}

func TestWhatFiveSignaturesCannotSay(t *testing.T) {
	eachDraft(t, func(t *testing.T, ca *policytest.CA) {
		s := subject(t, firstFive, site)
		ca.Issue(s, s, s)
		ca.Issue(s, s, s) // [512, 515)
		p, now := ca.Policy, ca.Policy.Close(1)
		offline, v := verify.New(p), verify.New(p)
		update(t, v, ca.View()...)
		for _, c := range []struct {
			what    string
			batch   uint64
			change  func(*forgery)
			offline bool // it is refused with no view too
		}{
			{"the other draft", 1, func(f *forgery) { f.draft ^= mtc.Draft5 ^ mtc.Draft9 }, true},
			{"the other draft, in the open batch", 2, func(f *forgery) { f.draft ^= mtc.Draft5 ^ mtc.Draft9 }, true},
			{"a subtree that is not the whole log", 2, func(f *forgery) { f.start = 768 }, true},
			{"an earlier start", 1, func(f *forgery) { f.notBefore = p.Opening(0) }, true},
			{"a later end", 1, func(f *forgery) { f.notAfter = f.notAfter.Add(time.Second) }, true},
			{"an index of the batch before", 1, func(f *forgery) { f.index = 257 }, false},
			{"a null entry's index", 1, func(f *forgery) { f.index = 511 }, false},
			{"an index after its batch", 1, func(f *forgery) { f.index = 515 }, false},
			{"an index before the open batch", 2, func(f *forgery) { f.index = 767 }, false},
			{"the validity of format 2", 1, func(f *forgery) { f.draft, f.notBefore = mtc.Draft5, p.Close(1) }, false},
			{"the validity of format 2, in the open batch", 2, func(f *forgery) { f.draft, f.notBefore = mtc.Draft5, p.Close(2) }, false},
		} {
			f := forge(p, c.batch, 256*(c.batch+1)+1)
			wantError(t, "the control for "+c.what, v.Verify(f.der(t), site, now), nil)
			c.change(&f)
			wantError(t, c.what, v.Verify(f.der(t), site, now), verify.ErrInvalid)
			if err := offline.Verify(f.der(t), site, now); errors.Is(err, verify.ErrInvalid) != c.offline {
				t.Errorf("%s, with no view: %v", c.what, err)
			}
		}
	})
}

func TestFormat3CannotClaimABatchOfFormat2(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	s := subject(t, firstFive, site)
	ca.Issue(s, s, s)
	v := verify.New(ca.Policy)
	update(t, v, ca.View()...)
	wantError(t, "a batch of format 2", v.Verify(forge(ca.Policy, 0, 257).der(t), site, ca.Policy.Close(0)), verify.ErrInvalid)
}

// The first batch's left subtree starts at zero, and so may be the log as of a slice.
func TestATrustedSubtreeDecides(t *testing.T) {
	ca, s := sliced(policy.Policy{Instant: true}), subject(t, firstFive, site)
	der := ca.Slice(slices.Repeat([]policytest.Subject{s}, 256)...)[255]
	ca.Issue(s)
	v, now := verify.New(ca.Policy), ca.Policy.Close(0)
	update(t, v, ca.Sign(3, 4, 5, 6, 7))
	wantMissing(t, "compact", v.Verify(ca.Compact(der), site, now))
	wantError(t, "its own signatures", v.Verify(der, site, now), nil)
	wantError(t, "signatures on another hash", v.Verify(forge(ca.Policy, 0, 511).der(t), site, now), verify.ErrInvalid)
}

func TestASlicesCertificateNeedsFiveOfItsOwnValidators(t *testing.T) {
	const validators = policy.Set(0b11101110)
	ca := sliced(policy.Policy{Instant: true, MTCDraft: mtc.Draft9})
	der := ca.Slice(subject(t, validators, site))[0]
	all, v := &window.Signed{Signatures: ca.SignSlice(1, 2, 3, 4, 5, 6, 7).Signatures}, verify.New(ca.Policy)
	for signers := policy.Set(2); signers < 1<<8; signers += 2 {
		if err := v.Verify(signedBy(t, ca.Policy, all, der, signers), site, ca.Policy.Start); (err == nil) != ((validators & signers).Len() >= 5) {
			t.Fatalf("signed by %v: %v", signers, err)
		}
	}
}

func TestAnyChangedBitOfFormat3IsRefused(t *testing.T) {
	eachDraft(t, func(t *testing.T, ca *policytest.CA) {
		ca.Issue()
		standalone := ca.Slice(subject(t, firstFive, "a.test"), subject(t, firstFive, site))[1]
		ca.Issue(subject(t, firstFive, site))
		offline, v, now := verify.New(ca.Policy), verify.New(ca.Policy), ca.Policy.Close(1)
		update(t, v, ca.View()...)
		for _, c := range []struct {
			v   *verify.Verifier
			der []byte
		}{{v, ca.Compact(standalone)}, {offline, standalone}} {
			wantError(t, "unchanged", c.v.Verify(c.der, "", now), nil)
			for bit := 0; bit < 8*len(c.der); bit += 1 + 800*min(bit/(8*600), 1) { // only a sample of the signatures
				changed := bytes.Clone(c.der)
				if changed[bit/8] ^= 1 << (bit % 8); c.v.Verify(changed, "", now) == nil {
					t.Errorf("accepted with bit %d of %d bytes flipped", bit, len(c.der))
				}
			}
		}
	})
}

func TestACertificateIsJudgedByItsOwnBatchsPolicy(t *testing.T) {
	ca := sliced(policy.Policy{})
	v, s := verify.New(ca.Policy), subject(t, firstFive, site)
	ca.Amend([]policytest.Change{policytest.Instant(true), policytest.FollowDraft(mtc.Draft9), policytest.Rotate(5)})
	old := ca.Issue(s)[0]
	onItsWindow := ca.Standalone(old)
	fresh := ca.Slice(s)[0]
	onASlice := signedOn(t, ca, old)
	ca.Issue(s)
	onALaterWindow, now := ca.Standalone(old), ca.Policy.Close(2)
	for what, der := range map[string][]byte{"draft 9": fresh, "a new key": onALaterWindow} {
		if err := v.Verify(der, site, now); !errors.Is(err, verify.ErrInvalid) || !verify.NeedsView(err) {
			t.Errorf("%s, before the amendment is known: %v", what, err)
		}
	}

	wantError(t, "the view", receive(v, ca.Policy.Founding(), ca.View()), nil)
	for what, der := range map[string][]byte{"draft 5": old, "on its window": onItsWindow, "with a new key": onALaterWindow, "draft 9": fresh, "compact": ca.Compact(fresh)} {
		wantError(t, what, v.Verify(der, site, now), nil)
	}
	wantError(t, "a batch that is not instant, on a later slice", v.Verify(onASlice, site, now), window.ErrNotInstant)
	retired := forge(ca.Policy, 2, 768)
	retired.keys = ca.Policy.Founding()
	wantError(t, "a retired key", v.Verify(retired.der(t), site, now), verify.ErrInvalid)
}

// signedOn returns a certificate with the first five's signatures on the newest slice,
// whether or not those count for it.
func signedOn(t testing.TB, ca *policytest.CA, der []byte) []byte {
	t.Helper()
	c, _ := mtc.ParseCertificate(der)
	path, _ := ca.Nodes().Path(c.Index, 0, ca.Last.Size)
	der, err := mtc.NewCertificate(ca.Entry(c.Index), c.PublicKey, c.Index, ca.Last.Log(), path)
	if err != nil {
		t.Fatal(err)
	}
	return signedBy(t, ca.Last.Under(ca.Policy), &window.Signed{Signatures: ca.SignSlice(1, 2, 3, 4, 5).Signatures}, der, firstFive)
}

// A later slice may be under keys that the view does not know of yet.
func TestAnUnknownLaterKeyIsWorthARefresh(t *testing.T) {
	ca := sliced(policy.Policy{Instant: true})
	der, v := ca.Issue(subject(t, firstFive, site))[0], verify.New(ca.Policy)
	update(t, v, ca.View()...)
	enact(ca, policytest.Rotate(5))
	ca.Slice()
	der, now := ca.Standalone(der), time.UnixMilli(ca.Last.Time)
	if err := v.Verify(der, site, now); !verify.NeedsView(err) {
		t.Errorf("before the refresh: %v", err)
	}
	wantError(t, "the view", receive(v, ca.Policy.Founding(), ca.View()), nil)
	wantError(t, "after it", v.Verify(der, site, now), nil)
}

func TestBothFormsOfFormat3AreRevoked(t *testing.T) {
	ca, s := sliced(policy.Policy{Instant: true}), subject(t, firstFive, site)
	der := ca.Slice(s, s)
	ca.Revoke(listOf(t, der[0]))
	v, now := verify.New(ca.Policy), ca.Policy.Close(0)
	wantError(t, "the view", receive(v, ca.Policy, ca.View()), nil)
	for i, want := range []error{verify.ErrRevoked, nil} {
		wantError(t, "standalone", v.Verify(der[i], site, now), want)
		wantError(t, "compact", v.Verify(ca.Compact(der[i]), site, now), want)
	}
}

// A device whose clock was reset takes compact certificates by its window. So it must take the standalone ones that follow.
func TestTheWindowShowsTheTimeToAStandaloneCertificateToo(t *testing.T) {
	for _, format := range []window.Format{window.Format2, window.Format3} {
		ca, s := policytest.NewCA(policy.Policy{Instant: true}), subject(t, firstFive, site)
		ca.Format = format
		ca.Issue()
		v, reset := verify.New(ca.Policy), time.Unix(0, 0)
		update(t, v, ca.View()...)
		next := ca.Standalone(ca.Issue(s)[0])
		wantError(t, "the next batch", v.Verify(next, site, reset), nil)
		wantError(t, "with no window", verify.New(ca.Policy).Verify(next, site, reset), verify.ErrNotYetValid)
		ca.Issue()
		wantError(t, "over an hour after the window", v.Verify(ca.Standalone(ca.Issue(s)[0]), site, reset), verify.ErrNotYetValid)
	}
}

// The draft lets anyone add signatures that no verifier knows. They must not keep a verifier from fetching the window.
func TestAGreasedCompactCertificateIsWorthARefresh(t *testing.T) {
	ca := sliced(policy.Policy{Instant: true})
	standalones := ca.Slice(slices.Repeat([]policytest.Subject{subject(t, firstFive, site)}, 257)...)
	ca.Issue()
	for what, der := range map[string][]byte{"[0, 512)": standalones[0], "[512, 513)": standalones[256]} {
		v, now, greased := verify.New(ca.Policy), ca.Policy.Close(0), grease(t, ca.Compact(der))
		if err := v.Verify(greased, site, now); !verify.NeedsView(err) {
			t.Errorf("%s, with no window: %v", what, err)
		}
		update(t, v, ca.Sign(3, 4, 5, 6, 7))
		wantMissing(t, what, v.Verify(greased, site, now))
		update(t, v, ca.View()...)
		wantError(t, what, v.Verify(greased, site, now), nil)
	}
	if err := verify.New(ca.Policy).Verify(grease(t, standalones[0]), site, ca.Policy.Start); err == nil || verify.NeedsView(err) {
		t.Errorf("[0, 513), which no window lists: %v", err)
	}
}

// grease returns a certificate with an unknown cosigner's signature in place of its own.
func grease(t *testing.T, der []byte) []byte {
	t.Helper()
	c, _ := mtc.ParseCertificate(der)
	der, err := c.WithSignatures([]mtc.SubtreeSignature{{Cosigner: mtc.BinaryID("32473.2570"), Signature: []byte("grease")}})
	if err != nil {
		t.Fatal(err)
	}
	return der
}
