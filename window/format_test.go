package window_test

import (
	"bytes"
	"errors"
	"math/bits"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func subjects(count int, validators policy.Set) []policytest.Subject {
	const emptyKey = "\x30\x05\x30\x00\x03\x01\x00"
	return slices.Repeat([]policytest.Subject{{Key: []byte(emptyKey), Names: []string{"a.test"}, Validators: validators}}, count)
}

// crossing returns a log's windows, signed by all: three of format 1, then five of format 2.
func crossing() (*policy.Policy, []*window.Signed) {
	ca := policytest.NewCA(policy.Policy{WindowLength: 4})
	ca.Format = window.Format1
	var windows []*window.Signed
	for n, count := range []int{2, 0, 256, 0, 256, 1, 0, 300} {
		if n == 3 {
			ca.Format = window.Format2
		}
		ca.Issue(subjects(count, 0)...)
		windows = append(windows, ca.View()[0])
	}
	return ca.Policy, windows
}

func TestWindowsCrossTheBoundary(t *testing.T) {
	p, windows := crossing()
	want := [][2]uint64{{0, 2}, {2, 2}, {256, 512}, {513, 513}, {768, 1024}, {1280, 1281}, {1282, 1282}, {1536, 1836}}
	for n, w := range windows {
		parsed, err := window.ParseSigned(p, w.Marshal())
		if err != nil {
			t.Fatal(err)
		}
		if err := parsed.Verify(p); err != nil || parsed.Hash() != w.Hash() || [2]uint64{w.Head().Start, w.Head().End} != want[n] {
			t.Errorf("window %d with batch %v: %v", n, w.Head(), err)
		}
		for _, older := range windows[:n] {
			if err := parsed.Extends(older.Window); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestThereIsNoWayBackAndOneBoundary(t *testing.T) {
	_, windows := crossing()
	for name, c := range map[string]struct {
		older  int
		change func(*window.Window)
	}{
		"back to format 1":           {3, func(w *window.Window) { w.Format = window.Format1 }},
		"another boundary":           {4, func(w *window.Window) { w.Boundary++ }},
		"format 1 taken for 2":       {2, func(w *window.Window) { w.Boundary-- }},
		"revocations added later on": {4, func(w *window.Window) { w.Revocations = []mtc.Hash{{1}, {}, {}, {}} }},
	} {
		w := *windows[7].Window
		if c.change(&w); w.Extends(windows[c.older].Window) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestWhatCannotBeActedOnIsRefused(t *testing.T) {
	for name, change := range map[string]func(*window.Window){
		"revocations":      func(w *window.Window) { w.Revocations[1][0] = 1 },
		"an amendment":     func(w *window.Window) { w.Amendment[0] = 1 },
		"another in force": func(w *window.Window) { w.InForce[0]++ },
		"no batch of its":  func(w *window.Window) { w.Boundary = w.Number + 1 },
		"no null entry":    func(w *window.Window) { w.Batches[1].Start--; w.Batches[1].End-- },
	} {
		ca := rolled()
		change(ca.Window)
		if w, err := window.Parse(ca.Policy, ca.Window.Marshal()); err == nil && w.CheckKnown(ca.Policy) == nil && w.CheckLists() == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

// The draft covers a landmark's interval with two subtrees, which meet where the
// paths to its first and last entries part.
func TestABatchIsItsLandmarksRightSubtree(t *testing.T) {
	var edge mtc.Edge
	for range 1100 {
		for _, count := range []int{1, 2, 255, 256, 257, 512, 1025} {
			_, batch := window.Format2.AppendBatch(edge, make([]mtc.Hash, count/mtc.BundleSize), make([]mtc.Hash, count%mtc.BundleSize))
			last := batch.End - 1
			if mid := last &^ (1<<(bits.Len64(edge.Size^last)-1) - 1); mid != batch.Start {
				t.Fatalf("%d entries after %d start at %d, and the right subtree at %d", count, edge.Size, batch.Start, mid)
			}
		}
		edge, _ = window.Format2.AppendBatch(edge, nil, nil)
	}
	if edge.Root() != mtc.Root(slices.Repeat([]mtc.Hash{mtc.NullRoot(0)}, 1100)) {
		t.Error("1,100 empty batches are not 1,100 null entries")
	}
}

func TestADeltaGivesTheWindow(t *testing.T) {
	p, windows := crossing()
	for _, base := range windows {
		for _, w := range windows[base.Number:] {
			got, err := window.ParseDelta(p, base.Window, w.MarshalDelta(base.Number))
			if err != nil || got.VerifyBare(p) != nil || !bytes.Equal(got.Marshal(), w.Bare().Marshal()) {
				t.Fatalf("from window %d to %d: %v", base.Number, w.Number, err)
			}
			if got.Verify(p) == nil {
				t.Fatal("a bare window passes for a whole one")
			}
		}
	}
	if _, err := window.ParseDelta(p, windows[5].Window, windows[7].MarshalDelta(6)); err == nil {
		t.Error("accepted a delta that leaves a batch out")
	}
	if size := len(windows[7].MarshalDelta(6)); size != 6+251+80+7*2421 {
		t.Errorf("a delta of one row has %d bytes", size)
	}
}

func FuzzParseDelta(f *testing.F) {
	p, windows := crossing()
	f.Add((&window.Signed{Window: windows[4].Window}).MarshalDelta(2))
	f.Fuzz(func(t *testing.T, b []byte) {
		if w, err := window.ParseDelta(p, windows[2].Window, b); err == nil {
			if _, err := window.ParseSigned(p, w.Marshal()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestStandalone(t *testing.T) {
	const validators policy.Set = 0b11111100
	ca := policytest.NewCA(policy.Policy{})
	compact := ca.Issue(subjects(3, validators)...)[1]
	parse := func(der []byte, err error) *mtc.Certificate {
		t.Helper()
		c, parseErr := mtc.ParseCertificate(der)
		if err = errors.Join(err, parseErr); err != nil {
			t.Fatal(err)
		}
		return c
	}
	standalone := ca.Standalone(compact)
	c := parse(standalone, nil)
	if again, _ := c.WithSignatures(nil); window.VerifyStandalone(ca.Policy, c) != nil || len(c.Signatures) != 5 || !bytes.Equal(again, compact) {
		t.Fatalf("%d signatures: %v", len(c.Signatures), window.VerifyStandalone(ca.Policy, c))
	}
	for i := range standalone {
		if i > len(compact)+20 && i%97 != 0 {
			continue
		}
		changed := bytes.Clone(standalone)
		changed[i] ^= 1 << (i % 8)
		if c, err := mtc.ParseCertificate(changed); err == nil && window.VerifyStandalone(ca.Policy, c) == nil {
			t.Errorf("accepted with byte %d changed", i)
		}
	}

	if _, err := ca.Sign(1, 2, 3, 4, 5).Standalone(ca.Policy, compact); !errors.Is(err, window.ErrNoQuorum) {
		t.Errorf("built from four validators: %v", err)
	}
	outsider := mtc.SubtreeSignature{Cosigner: mtc.BinaryID(ca.Policy.Operator(1).CosignerID), Signature: ca.Sign(1).Signatures[0].Subtree}
	if err := window.VerifyStandalone(ca.Policy, parse(c.WithSignatures(append(c.Signatures[:4:4], outsider)))); !errors.Is(err, window.ErrNoQuorum) {
		t.Errorf("four validators and another operator: %v", err)
	}
	unknown := mtc.SubtreeSignature{Cosigner: []byte{1, 2}, Signature: []byte("?")}
	if err := window.VerifyStandalone(ca.Policy, parse(c.WithSignatures(append(c.Signatures, unknown)))); err != nil {
		t.Errorf("with an unknown cosigner too: %v", err)
	}
	if _, err := c.WithSignatures(append(c.Signatures, c.Signatures[0])); err == nil {
		t.Error("a cosigner may sign twice")
	}
	ca.Issue(subjects(3, validators)...)
	if _, err := ca.View()[0].Standalone(ca.Policy, compact); err == nil {
		t.Error("built from another batch's signatures")
	}
}

func TestFormat1HasNoStandaloneForm(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Format = window.Format1
	compact := ca.Issue(subjects(1, ca.Policy.Members())...)[0]
	if _, err := ca.View()[0].Standalone(ca.Policy, compact); !errors.Is(err, window.ErrNoStandalone) {
		t.Error(err)
	}
}

func BenchmarkVerifyStandalone(b *testing.B) {
	ca := policytest.NewCA(policy.Policy{})
	c, _ := mtc.ParseCertificate(ca.Standalone(ca.Issue(subjects(1000, ca.Policy.Members())...)[0]))
	for b.Loop() {
		if err := window.VerifyStandalone(ca.Policy, c); err != nil {
			b.Fatal(err)
		}
	}
}
