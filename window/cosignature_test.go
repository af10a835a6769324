package window_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func cosigned(t testing.TB, ca *policytest.CA, s *window.Signed, cosignatures ...window.Cosignature) window.View {
	t.Helper()
	view, err := window.View{s}.WithCosignatures(ca.Nodes(), cosignatures...)
	if err != nil {
		t.Fatal(err)
	}
	return view
}

// interrupted returns the view of a batch of four entries, from index 256, of which
// operator 7 signed two.
func interrupted(t testing.TB) (*policytest.CA, window.View) {
	ca := sliced(true)
	ca.Slice(subjects(2, firstFive)...)
	signed := ca.SignSlice(7).Cosignatures()
	ca.Issue(subjects(2, firstFive)...)
	return ca, cosigned(t, ca, ca.Sign(1, 2, 3, 4, 5).Bare(), signed...)
}

func TestASignedSizeCountsBelowItself(t *testing.T) {
	ca, view := interrupted(t)
	for index, want := range map[uint64]policy.Set{255: 0, 256: firstFive.With(7), 257: firstFive.With(7), 258: firstFive, 260: 0} {
		if got := view.SignersOf(ca.Policy, index); got != want {
			t.Errorf("index %d: got %v, want %v", index, got, want)
		}
	}
	if without := (window.View{ca.Sign(1, 2, 3, 4, 5)}); without.Tag() == view.Tag() {
		t.Error("a reader without the signed size would not be sent it")
	}
}

func TestASizeBeyondTheWindowCountsForAllOfIt(t *testing.T) {
	ca := sliced(true)
	ca.Issue(subjects(2, firstFive)...)
	s := ca.Sign(1, 2, 3, 4, 5)
	ca.Slice(subjects(1, firstFive)...)
	view := cosigned(t, ca, s, ca.SignSlice(1, 7).Cosignatures()...)
	if err := view[0].Verify(ca.Policy); err != nil || view.SignersOf(ca.Policy, 257) != firstFive.With(7) || len(view[0].Cosignatures()) != 1 {
		t.Errorf("the signers are %v, with %d signed sizes: %v", view.SignersOf(ca.Policy, 257), len(view[0].Cosignatures()), err)
	}
}

func TestOnlyWindowsCountForABatchThatIsNotInstant(t *testing.T) {
	ca := sliced(false)
	ca.Amend([]policytest.Change{policytest.Instant(true)})
	ca.Issue(subjects(1, firstFive)...)
	ca.Slice(subjects(1, firstFive)...)
	signed := ca.SignSlice(7).Cosignatures()
	ca.Issue()
	view := cosigned(t, ca, ca.Sign(1, 2, 3, 4, 5), signed...)
	founding := ca.Policy.Founding()
	if before, after := view.SignersOf(founding, 512), view.SignersOf(founding, 768); before != firstFive || after != firstFive.With(7) {
		t.Errorf("the signers are %v before the amendment, and %v under it", before, after)
	}
}

func TestAKeySignsNothingBeyondWhereItRetired(t *testing.T) {
	for _, change := range []policytest.Change{policytest.Evict(7), policytest.Rotate(7)} {
		ca := sliced(true)
		ca.Amend([]policytest.Change{change})
		ca.Slice(subjects(1, firstFive)...)
		inTime := ca.SignSlice(7).Cosignatures()
		ca.Issue()
		ca.Slice(subjects(1, firstFive)...)
		late, err := window.SignSlice(ca.Policy.Founding(), ca.Last, 7, policytest.Keys(7, 0).Cosign, ca.Policy.Start)
		if err != nil {
			t.Fatal(err)
		}
		tooLate := (&window.SignedSlice{Slice: ca.Last, Signatures: []window.Signature{late}}).Cosignatures()
		ca.Issue()

		view := cosigned(t, ca, ca.Sign(1, 2, 3, 4, 5), inTime...)
		if err := view[0].Verify(ca.Policy.Founding()); err != nil || !view.SignersOf(ca.Policy, 512).Has(7) || view.SignersOf(ca.Policy, 768).Has(7) {
			t.Errorf("what it signed in time must count, for just those entries: %v", err)
		}
		if err := cosigned(t, ca, ca.Sign(1, 2, 3, 4, 5), tooLate...)[0].VerifyBare(ca.Policy); err == nil || !strings.Contains(err.Error(), "not by a key in force") {
			t.Errorf("what it signed later: %v", err)
		}
	}
}

func TestASignedSizeOfAnotherLogIsRefused(t *testing.T) {
	ca, view := interrupted(t)
	fork := sliced(true)
	fork.Slice(subjects(3, firstFive.With(6))...)
	other := fork.SignSlice(6).Cosignatures()[0]
	if _, err := view.WithCosignatures(ca.Nodes(), other); err == nil {
		t.Error("a source attached it")
	}
	other.Proof, _ = ca.Nodes().Consistency(0, other.Size, ca.Window.Size)
	if view[0].Carrying(other).VerifyBare(ca.Policy) == nil {
		t.Error("a reader took it")
	}
}

func TestAnyChangedByteOfASignedSizeIsRefused(t *testing.T) {
	ca, view := interrupted(t)
	c := view[0].Cosignatures()[0]
	eachFlip(t, c.Marshal(), window.MaxCosignatureSize, func(b []byte) error {
		c, err := window.ParseCosignature(b)
		if err != nil {
			return err
		}
		return c.Verify(ca.Policy, ca.Window)
	})
}

// However views are merged, encoded and told as updates, each entry's signers are the
// operators of which some source had a window with it, or a size above it.
func TestViewsKeepEverySignerOfEveryEntry(t *testing.T) {
	ca := sliced(true)
	var sizes []window.Cosignature
	var windows []*window.Signed
	for range 7 {
		for range 2 {
			ca.Slice(subjects(1, firstFive)...)
			sizes = append(sizes, ca.SignSlice(5, 6, 7).Cosignatures()...)
		}
		ca.Issue()
		windows = append(windows, ca.View()[0].Bare())
	}
	p, nodes, random := ca.Policy, ca.Nodes(), rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var reader window.View
		reach := map[int]uint64{}
		for range 5 {
			all, c := windows[random.IntN(len(windows))], sizes[random.IntN(len(sizes))]
			s := &window.Signed{Window: all.Window, Signatures: slices.DeleteFunc(slices.Clone(all.Signatures),
				func(s window.Signature) bool { return s.Operator > 4 && random.IntN(4) > 0 })}
			source, err := window.View{s}.WithCosignatures(nodes, c)
			if err != nil {
				t.Fatal(err)
			}
			for operator := range s.Signers().All() {
				reach[operator] = max(reach[operator], s.Size)
			}
			reach[c.Operator] = max(reach[c.Operator], min(c.Size, s.Size))
			news, err := reader.ParseUpdate(p, source.MarshalUpdate(reader.Summary()))
			if err != nil && !errors.Is(err, window.ErrBehind) {
				t.Fatal(err)
			}
			if reader, err = window.ParseView(p, window.NewView(slices.Concat(reader, news)...).Marshal()); err != nil {
				t.Fatal(err)
			}
		}
		checkReach(t, p, reader, reach)
	}
}

// A source sends each new window with a smaller size than the last. If each seemed to add
// something, the reader's view would outgrow what it can save, or tell a source.
func TestAViewHasOneSignedSizeForEachOperator(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	ca.Format = window.Format3
	var sizes []window.Cosignature
	for range 5 {
		ca.Slice(subjects(1, firstFive)...)
		sizes = append(sizes, ca.SignSlice(7).Cosignatures()...)
	}
	var reader window.View
	for _, c := range slices.Backward(sizes) {
		ca.Issue()
		reader = window.NewView(slices.Concat(reader, cosigned(t, ca, ca.Sign(1, 2, 3, 4, 5), c))...)
	}
	if len(reader) != 2 || len(reader[0].Cosignatures()) > 0 || !reader.SignersOf(ca.Policy, 260).Has(7) {
		t.Errorf("the reader holds windows %v", reader.Summary())
	}
}

func checkReach(t *testing.T, p *policy.Policy, view window.View, reach map[int]uint64) {
	t.Helper()
	for _, batch := range view[0].Batches {
		for index := batch.Start; index < batch.End; index++ {
			for operator := range p.Members().All() {
				if got := view.SignersOf(p, index); got.Has(operator) != (reach[operator] > index) {
					t.Fatalf("index %d has signers %v, and they have signed up to %v", index, got, reach)
				}
			}
		}
	}
}

func TestStandaloneFromASlice(t *testing.T) {
	for _, instant := range []bool{false, true} {
		ca := sliced(instant)
		compact := ca.Issue(subjects(1, firstFive)...)[0]
		c, _ := mtc.ParseCertificate(compact)
		if _, err := ca.View()[0].Standalone(ca.Policy, compact); !errors.Is(err, window.ErrNeedsPath) {
			t.Errorf("with no path: %v", err)
		}
		path, _ := ca.Nodes().Path(c.Index, 0, ca.Last.Size)
		if _, err := ca.SignSlice(1, 2, 3, 4, 6, 7).Standalone(ca.Policy, c, path); !errors.Is(err, window.ErrNoQuorum) {
			t.Errorf("with four of its validators: %v", err)
		}
		ca.Slice()
		s := ca.SignSlice(1, 2, 3, 4, 5)
		if _, err := s.Standalone(ca.Policy, c, path); err == nil {
			t.Error("took the path of an earlier slice")
		}
		path, _ = ca.Nodes().Path(c.Index, 0, s.Size)
		if _, err := s.Standalone(ca.Policy, c, path); (err == nil) != instant || !instant && !errors.Is(err, window.ErrNotInstant) {
			t.Errorf("instant is %t, and a later slice gives: %v", instant, err)
		}
	}
}

func FuzzSignedSizes(f *testing.F) {
	ca, view := interrupted(f)
	reader := window.View{ca.Sign(1, 2, 3, 4, 5)}
	f.Add(view.Marshal())
	f.Add(view.MarshalUpdate(reader.Summary()))
	f.Add(view[0].Cosignatures()[0].Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := window.ParseCosignature(data); err == nil && !bytes.Equal(c.Marshal(), data) {
			t.Error("a signed size has two encodings")
		}
		got, err := window.ParseView(ca.Policy, data)
		if err == nil && (!bytes.Equal(got.Marshal(), data) || !window.IsView(data)) {
			t.Error("a view has two encodings")
		} else if err != nil {
			got, _ = reader.ParseUpdate(ca.Policy, data)
		}
		if len(got) == 1 && got[0].VerifyBare(ca.Policy) == nil && got.SignersOf(ca.Policy, 258) != firstFive {
			t.Error("made a signer that did not sign")
		}
	})
}
