package window_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// rolled returns a CA whose window of three has rolled, and whose newest batch has one entry.
func rolled() *policytest.CA {
	ca := policytest.NewCA(policy.Policy{WindowLength: 3})
	for _, count := range []int{2, 300, 0, 1} {
		ca.Issue(subjects(count, 0)...)
	}
	return ca
}

func TestAnyChangedByteIsRefused(t *testing.T) {
	ca := rolled()
	encoded := window.View{ca.Sign(1, 2, 4, 6, 7)}.Marshal()
	check := func() error {
		view, err := window.ParseView(ca.Policy, encoded)
		if err != nil {
			return err
		}
		return view[0].Verify(ca.Policy)
	}
	if err := check(); err != nil {
		t.Fatal(err)
	}
	// All of the window and the first signature, and samples of the other four.
	for i := range encoded {
		if i > len(encoded)-4*window.MaxSignatureSize && i%101 != 0 {
			continue
		}
		encoded[i] ^= 1 << (i % 8)
		if check() == nil {
			t.Errorf("accepted with byte %d changed", i)
		}
		encoded[i] ^= 1 << (i % 8)
	}
}

func TestParseChecksLayout(t *testing.T) {
	for name, change := range map[string]func(*window.Window){
		"a missing batch":          func(w *window.Window) { w.Batches = w.Batches[1:] },
		"an unaligned batch":       func(w *window.Window) { w.Batches[0].Start++ },
		"a needless gap":           func(w *window.Window) { w.Batches[2].Start, w.Batches[2].End, w.Size = 2048, 2049, 2049 },
		"an empty batch with head": func(w *window.Window) { w.Batches[1].Hash[0]++ },
		"entries after the last":   func(w *window.Window) { w.Size++ },
	} {
		ca := rolled()
		change(ca.Window)
		if _, err := window.Parse(ca.Policy, ca.Window.Marshal()); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	other, _ := policytest.New(policy.Policy{}, 7)
	if _, err := window.Parse(other, rolled().Window.Marshal()); !errors.Is(err, window.ErrOtherPolicy) {
		t.Errorf("under another policy: %v", err)
	}
}

// A loop up to the last number would never end, and the time of its close would wrap round.
func TestAWindowsNumberIsBounded(t *testing.T) {
	for _, format := range []window.Format{window.Format1, window.Format2} {
		ca := policytest.NewCA(policy.Policy{WindowLength: 1})
		ca.Format = format
		ca.Issue()
		ca.Issue()
		for number, good := range map[uint64]bool{1<<48 - 1: true, 1 << 48: false, 1<<64 - 1: false} {
			w := *ca.Window
			w.Number = number
			if _, err := window.Parse(ca.Policy, w.Marshal()); (err == nil) != good {
				t.Errorf("window %d in format %d: %v", number, format, err)
			}
		}
	}
}

func TestViewKeepsEachOperatorsNewest(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{WindowLength: 3})
	var windows []*window.Signed
	for _, signers := range [][]int{{1, 2, 3, 4, 7}, {1, 2, 3, 4, 5}, {1, 2, 3, 4, 5}} {
		ca.Issue()
		windows = append(windows, ca.Sign(signers...))
	}
	view := window.NewView(append(windows, ca.Sign(2, 3, 4, 5, 6))...)
	if len(view) != 2 || view.Signers(0) != ca.Policy.Members() || view.Signers(1).String() != "1, 2, 3, 4, 5, 6" {
		t.Fatalf("%d windows; batch 0 is signed by %v, and batch 1 by %v", len(view), view.Signers(0), view.Signers(1))
	}
	ca.Issue()
	if view = window.NewView(append(view, ca.Sign(1, 2, 3, 4, 5, 6))...); len(view) != 1 {
		t.Errorf("%d windows, though operator 7's lists no live batch", len(view))
	}
}

// A view holds every other format of the package, and each has one encoding.
func FuzzParseView(f *testing.F) {
	ca := rolled()
	older := ca.Sign()
	ca.Issue()
	f.Add(window.View{ca.Sign(), older}.Marshal())
	f.Add(window.View{ca.Sign(2, 5)}.Marshal())
	f.Add(window.View{ca.Sign(2, 5)}.Bare().Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		view, err := window.ParseView(ca.Policy, b)
		if err == nil && (!bytes.Equal(view.Marshal(), b) || len(b) > window.MaxViewSize(ca.Policy)) {
			t.Fatalf("encodes as %x", view.Marshal())
		}
	})
}
