package verify_test

import (
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// listOf returns the list that revokes these certificates by index.
func listOf(t testing.TB, certificates ...[]byte) *revocation.List {
	t.Helper()
	var ranges []revocation.Range
	for _, der := range certificates {
		c, err := mtc.ParseCertificate(der)
		if err != nil {
			t.Fatal(err)
		}
		ranges = append(ranges, revocation.One(c.Index))
	}
	return revocation.New(ranges, nil)
}

// withoutLists returns the newest window as /v1/windows serves it.
func withoutLists(t *testing.T, ca *policytest.CA) window.View {
	t.Helper()
	s, err := window.ParseSigned(ca.Policy, ca.View()[0].Marshal())
	if err != nil {
		t.Fatal(err)
	}
	return window.View{s}
}

func TestRevoked(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{WindowLength: 5})
	stolen := subject(t, firstFive, site)
	ca.Format = window.Format1
	old := ca.Issue(subject(t, firstFive, site), stolen, subject(t, firstFive, site))
	ca.Format = window.Format2
	fresh := ca.Issue(subject(t, firstFive, site), stolen, subject(t, firstFive, site))
	var standalone [][]byte
	for _, der := range fresh {
		standalone = append(standalone, ca.Standalone(der))
	}
	ca.Revoke(listOf(t, old[0], fresh[0]))
	ca.Revoke(revocation.New(nil, []mtc.Hash{sha256.Sum256(stolen.Key)}))
	ca.Issue()
	v, restored, now := verify.New(ca.Policy), verify.New(ca.Policy), ca.Policy.Close(4)
	wantError(t, "no window, so no knowledge", v.Verify(standalone[0], site, now), nil)
	update(t, v, ca.View()...)
	saved, err := window.ParseView(ca.Policy, v.View().Marshal())
	if err != nil {
		t.Fatal(err)
	}
	update(t, restored, saved...)

	for form, certificates := range map[string][][]byte{"format 1": old, "compact": fresh, "standalone": standalone} {
		for _, v := range []*verify.Verifier{v, restored} {
			for i, want := range []window.Revocation{{Batch: 2}, {Batch: 3, Key: true}} {
				err := v.Verify(certificates[i], site, now)
				if got, ok := errors.AsType[*verify.RevokedError](err); !ok || got.Revocation != want || !errors.Is(err, verify.ErrRevoked) {
					t.Errorf("%s %d: got %v, want %+v", form, i, err, want)
				}
			}
			wantError(t, form+", a neighbour", v.Verify(certificates[2], site, now), nil)
		}
	}
	ahead := ca.Standalone(ca.Issue(stolen)[0])
	wantError(t, "a listed key, ahead of the window", v.Verify(ahead, site, ca.Policy.Close(5)), verify.ErrRevoked)
}

func TestAWindowWithoutItsListsIsNotTaken(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{WindowLength: 3})
	der := ca.Issue(subject(t, firstFive, site))[0]
	before, v := ca.View(), verify.New(ca.Policy)
	update(t, v, before...)
	ca.Revoke(listOf(t, der))
	wantError(t, "withheld", v.Update(withoutLists(t, ca)), window.ErrMissingList)
	if n := v.View()[0].Number; n != 0 {
		t.Fatalf("window %d is held", n)
	}
	update(t, v, ca.View()...)
	wantError(t, "an older view", v.Update(before), verify.ErrRollback)
	ca.Issue()
	update(t, v, withoutLists(t, ca)...) // the list is held
	wantError(t, "later", v.Verify(der, site, ca.Policy.Close(2)), verify.ErrRevoked)
	for range 2 {
		ca.Issue()
		update(t, v, withoutLists(t, ca)...)
	}
	if lists := v.View()[0].Lists(); len(lists) > 0 {
		t.Error("a list outlives its batch")
	}
}

// BenchmarkRevoked has 1% of 84 million indexes revoked, in one batch or in all.
func BenchmarkRevoked(b *testing.B) {
	for _, c := range []struct {
		name           string
		batches, count int
	}{{"none", 1, 0}, {"one batch", 1, 840_000}, {"every batch", 335, 840_000}} {
		ca, random := policytest.NewCA(policy.Policy{}), rand.New(rand.NewPCG(1, 2))
		subjects := make([]policytest.Subject, 250_000)
		for i, s := 0, subject(b, firstFive, site); i < len(subjects); i++ {
			subjects[i] = s
		}
		certificates := ca.Issue(subjects...)
		for range c.batches {
			var ranges []revocation.Range
			var keys []mtc.Hash
			for i := range c.count / c.batches {
				if ranges = append(ranges, revocation.One(random.Uint64N(84e6))); i%100 == 0 {
					keys = append(keys, mtc.LeafHash([]byte{byte(i), byte(i >> 8), byte(i >> 16), byte(ca.Window.Number)}))
				}
			}
			ca.Revoke(revocation.New(ranges, keys))
		}
		encoded, v := ca.View().Marshal(), verify.New(ca.Policy)
		load := func(v *verify.Verifier) {
			view, err := window.ParseView(ca.Policy, encoded)
			if err != nil {
				b.Fatal(err)
			}
			update(b, v, view...)
		}
		b.Run(c.name+"/load", func(b *testing.B) {
			for b.Loop() {
				load(verify.New(ca.Policy))
			}
			b.ReportMetric(float64(len(encoded)), "bytes")
		})
		b.Run(c.name+"/verify", func(b *testing.B) {
			load(v)
			now := ca.Policy.Close(335)
			for i := 0; b.Loop(); i += 7919 {
				if err := v.Verify(certificates[i%len(certificates)], site, now); err != nil && !errors.Is(err, verify.ErrRevoked) {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestAListedKeyStandsForItsNegatedPoint(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	stolen := subject(t, firstFive, site)
	negated := stolen
	negated.Key = revocation.Negated(stolen.Key)
	issued := ca.Revoke(revocation.New(nil, []mtc.Hash{sha256.Sum256(stolen.Key)}), negated, subject(t, firstFive, site))
	v := verify.New(ca.Policy)
	update(t, v, ca.View()...)
	if err := v.Verify(issued[0], site, ca.Policy.Close(0)); !errors.As(err, new(*verify.RevokedError)) {
		t.Errorf("the negated point: %v", err)
	}
	wantError(t, "another key", v.Verify(issued[1], site, ca.Policy.Close(0)), nil)
}
