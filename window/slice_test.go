package window_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const firstFive = policy.Set(0b111110)

// sliced returns a CA that was founded in format 3, whose window has four batches.
func sliced(instant bool) *policytest.CA {
	ca := policytest.NewCA(policy.Policy{WindowLength: 4, Instant: instant})
	ca.Format = window.Format3
	return ca
}

// allFormats returns every head and window of a log that goes through the formats from the
// given one, and is amended before the last boundary and twice after it.
func allFormats(from window.Format) (ca *policytest.CA, heads []*window.Slice, windows []*window.Signed) {
	ca = policytest.NewCA(policy.Policy{WindowLength: 4})
	for n := range 11 {
		ca.Format = max(from, min(window.Format(1+n/2), window.Format3))
		for i := 0; ca.Format == window.Format3 && i < n%3; i++ {
			ca.Slice(subjects(i*150, firstFive)...)
			heads = append(heads, ca.Last)
		}
		if change, ok := map[int]policytest.Change{3: policytest.Rotate(6), 5: policytest.Instant(true), 7: policytest.Evict(7)}[n]; ok {
			ca.Amend([]policytest.Change{change})
		} else {
			ca.Issue()
		}
		if windows = append(windows, ca.View()[0]); ca.Last != nil {
			heads = append(heads, ca.Last)
		}
	}
	return ca, heads, windows
}

func TestAnHonestLogNeverConflicts(t *testing.T) {
	for _, from := range []window.Format{window.Format1, window.Format2, window.Format3} {
		ca, heads, windows := allFormats(from)
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatalf("from format %d: %v", from, err)
			}
		}
		for i, a := range heads {
			for _, known := range []*policy.Policy{ca.Policy, ca.Policy.At(a.Batch), ca.Policy.At(a.Batch + 1)} {
				parsed, err := window.ParseSlice(known, a.Marshal())
				if check(err); *parsed != *a || a.Number != uint64(i+1) {
					t.Fatalf("head %d is %+v, and parses as %+v", i+1, a, parsed)
				}
			}
			for _, b := range heads {
				check(a.Agrees(b))
			}
			for _, w := range windows {
				check(a.AgreesWith(w.Window))
			}
		}
		for i, s := range windows {
			view, err := window.ParseView(ca.Policy.Founding(), window.View{s}.Marshal())
			check(err)
			check(view[0].Verify(ca.Policy.Founding()))
			for _, older := range windows[:i] {
				check(view[0].Extends(older.Window))
				if older.Number+4 > s.Number {
					delta, err := window.ParseDelta(ca.Policy, older.Window, s.MarshalDelta(older.Number))
					check(err)
					check(delta.VerifyBare(ca.Policy))
				}
			}
		}
	}
}

func TestTheFirstSliceFollowsTheLastWindow(t *testing.T) {
	for _, format := range []window.Format{window.Format1, window.Format2} {
		ca := sliced(false)
		ca.Format = format
		fork := *ca
		ca.Issue(subjects(3, firstFive)...)
		fork.Issue(subjects(2, firstFive)...)
		last := ca.Window
		ca.Format = window.Format3
		if ca.Slice(); ca.Last.Number != 1 || ca.Last.Batch != 1 || ca.Last.Previous != last.Hash() || ca.Last.AgreesWith(fork.Window) == nil {
			t.Errorf("after format %d the first slice is %+v", format, ca.Last)
		}
		if ca.Issue(); ca.Window.FormatOf(0) != format || ca.Window.FormatOf(1) != window.Format3 || ca.Window.Previous != last.Hash() {
			t.Errorf("after format %d the first window is %+v", format, ca.Window)
		}
		// The old protocol has gone on too.
		fork.Window = last
		if fork.Issue(); ca.Last.AgreesWith(fork.Window) == nil {
			t.Errorf("batch 1 is of formats %d and 3", format)
		}
		if fork.Issue(); fork.Window.Extends(ca.Window) == nil {
			t.Errorf("format %d follows format 3", format)
		}
	}
}

func TestAWindowThatIsSlice1FollowsTheLastWindow(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Issue()
	last := ca.Window
	ca.Format = window.Format3
	ca.Issue()
	astray := *ca.Window
	astray.Closing.Previous[0]++
	if good, bad := ca.Window.Extends(last), astray.Extends(last); good != nil || bad == nil {
		t.Errorf("the true window gives %v, and one whose slice follows another window gives %v", good, bad)
	}
}

func TestTheWindowIsTheClosingSlice(t *testing.T) {
	ca := sliced(false)
	ca.Issue(subjects(3, firstFive)...)
	asWindow, asSlice := ca.Sign(1, 2, 3, 4, 5), ca.SignSlice(3, 4, 5, 6, 7)
	if ca.Window.Hash() != ca.Last.Hash() || !ca.Last.Closes() {
		t.Fatal("the window and the closing slice differ")
	}
	if err := errors.Join(asWindow.SignedSlice().Verify(ca.Policy), asWindow.Merge(asSlice.Signatures...).Verify(ca.Policy)); err != nil {
		t.Error(err)
	}
	if size, root, err := window.VerifyCheckpoint(ca.Policy, asSlice.Checkpoint(ca.Policy)); err != nil || size != 259 || root != ca.Window.Root {
		t.Errorf("the checkpoint has size %d: %v", size, err)
	}
}

func TestOnlyAnInstantPolicySignsSlicesForRelyingParties(t *testing.T) {
	instant, letter := sliced(true), sliced(false)
	for _, ca := range []*policytest.CA{instant, letter} {
		ca.Slice(subjects(1, firstFive)...)
		s, p := ca.SignSlice(1, 2, 3, 4, 5), ca.Policy
		first := s.Signatures[0]
		if (len(first.Subtree) > 0) != p.Instant || (len(first.Checkpoint) > 0) != p.Instant || (s.Checkpoint(p) != nil) != p.Instant || (s.Cosignatures() != nil) != p.Instant {
			t.Errorf("instant is %t, and a signature has %d bytes", p.Instant, len(first.Append(nil)))
		}
		if parsed, err := window.ParseSliceSignature(first.Append(nil)); err != nil || parsed.VerifySlice(p, s.Slice) != nil {
			t.Errorf("instant is %t, and a signature does not survive its encoding: %v", p.Instant, err)
		}
		if err := ca.SignSlice(1, 2, 3, 4).Verify(p); !errors.Is(err, window.ErrNoQuorum) {
			t.Errorf("with four signatures: %v", err)
		}
		if ca.SignSlice(1, 2, 3, 4, 4).Verify(p) == nil {
			t.Error("took one signer twice")
		}
	}
	short, long := instant.SignSlice(1).Signatures[0], letter.SignSlice(1).Signatures[0]
	short.Checkpoint, short.Subtree, long.Checkpoint = nil, nil, short.Checkpoint
	if short.VerifySlice(instant.Policy, instant.Last) == nil || long.VerifySlice(letter.Policy, letter.Last) == nil {
		t.Error("took a signature with other parts than the policy asks for")
	}
}

// eachFlip requires that check passes, and fails with any of the first bytes changed, or
// any of a sample of the rest.
func eachFlip(t *testing.T, encoded []byte, first int, check func([]byte) error) {
	t.Helper()
	if err := check(encoded); err != nil {
		t.Fatal(err)
	}
	for i := range encoded {
		if i < first || i%211 == 0 {
			encoded[i] ^= 1 << (i % 8)
			if check(encoded) == nil {
				t.Errorf("accepted with byte %d changed", i)
			}
			encoded[i] ^= 1 << (i % 8)
		}
	}
	if check(encoded[:len(encoded)-1]) == nil || check(append(encoded, 0)) == nil {
		t.Error("accepted with a byte less or more")
	}
}

func TestAnyChangedByteOfASliceIsRefused(t *testing.T) {
	for _, instant := range []bool{false, true} {
		ca := sliced(instant)
		ca.Slice(subjects(2, firstFive)...)
		eachFlip(t, ca.SignSlice(1, 2, 4, 6, 7).Marshal(), window.SliceSize+10, func(b []byte) error {
			s, err := window.ParseSignedSlice(ca.Policy, b)
			if err != nil {
				return err
			}
			return s.Verify(ca.Policy)
		})
	}
}

func TestAnyChangedByteOfAFormat3WindowIsRefused(t *testing.T) {
	ca, _, windows := allFormats(window.Format1)
	s := windows[4] // with rows of all three formats
	eachFlip(t, s.Marshal(), len(s.Window.Marshal())+10, func(b []byte) error {
		s, err := window.ParseSigned(ca.Policy, b)
		if err != nil {
			return err
		}
		return s.Verify(ca.Policy)
	})
}

func TestParseSliceChecksItsFields(t *testing.T) {
	ca := sliced(true)
	ca.Issue()
	ca.Slice()
	opening, closing := ca.Policy.Opening(1).UnixMilli(), ca.Policy.Close(1).UnixMilli()
	for name, change := range map[string]func(*window.Slice){
		"another consortium":   func(s *window.Slice) { s.Policy[0]++ },
		"an unknown policy":    func(s *window.Slice) { s.InForce[0]++ },
		"number zero":          func(s *window.Slice) { s.Number = 0 },
		"no null entries":      func(s *window.Slice) { s.Size = 255 },
		"too large a log":      func(s *window.Slice) { s.Size = 1 << 48 },
		"before the opening":   func(s *window.Slice) { s.Time = opening - 1 },
		"before the start":     func(s *window.Slice) { s.Batch, s.Time = 0, -1 },
		"entries at the close": func(s *window.Slice) { s.Time = closing },
		"an early close":       func(s *window.Slice) { s.Time, s.Window[0] = closing-1, 1 },
	} {
		s := *ca.Last
		change(&s)
		if _, err := window.ParseSlice(ca.Policy, s.Marshal()); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestParseChecksTheDenseLayout(t *testing.T) {
	for name, change := range map[string]func(*window.Window){
		"a needless gap":                    func(w *window.Window) { w.Batches[3].Start += 256; w.Batches[3].End += 256; w.Size += 256 },
		"a cover from the wrong size":       func(w *window.Window) { w.Covers[3].From++ },
		"a cover for a batch of format 2":   func(w *window.Window) { w.Covers[1].Left.Hash[0]++ },
		"format 3 before format 2":          func(w *window.Window) { w.Boundary = 5 },
		"format 3 after the window's batch": func(w *window.Window) { w.Boundary3 = 6 },
		"fewer slices than batches":         func(w *window.Window) { w.Closing.Number = 1 },
		"an early close":                    func(w *window.Window) { w.Closing.Time-- },
	} {
		ca, _, windows := allFormats(window.Format1)
		change(windows[5].Window)
		if _, err := window.Parse(ca.Policy, windows[5].Window.Marshal()); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestSlicesThatNoLogHas(t *testing.T) {
	ca := sliced(true)
	ca.Slice(subjects(2, firstFive)...)
	first := *ca.Last
	ca.Slice(subjects(2, firstFive)...)
	second := *ca.Last
	ca.Issue()
	closing, w := *ca.Last, ca.Window
	ca.Slice()
	next := *ca.Last
	for _, c := range []struct {
		a, b   window.Slice
		change func(b *window.Slice)
		want   string
	}{
		{first, first, func(s *window.Slice) { s.Proposal[0]++ }, "two slices 1"},
		{first, second, func(s *window.Slice) { s.Previous[0]++ }, "follows another slice 1"},
		{first, closing, func(s *window.Slice) { s.Size = first.Size - 1 }, "the log cannot go"},
		{first, closing, func(s *window.Slice) { s.Size = first.Size }, "different roots"},
		{first, next, func(s *window.Slice) { s.Size = 511 }, "the log cannot go"},
		{first, closing, func(s *window.Slice) { s.Time = first.Time - 1 }, "time goes back"},
		{first, second, func(s *window.Slice) { s.Batch++ }, "cannot follow"},
		{closing, next, func(s *window.Slice) { s.Batch-- }, "cannot follow"},
		{closing, next, func(s *window.Slice) { s.Batch++ }, "cannot follow"},
		{first, second, func(s *window.Slice) { s.Amendment[0]++ }, "how the policy changes"},
		{first, closing, func(s *window.Slice) { s.InForce[0]++ }, "how the policy changes"},
		{first, next, func(s *window.Slice) { s.InForce[0]++ }, "how the policy changes"},
		{closing, next, func(s *window.Slice) { s.InForce[0]++ }, "how the policy changes"},
	} {
		c.change(&c.b)
		for _, err := range []error{c.a.Agrees(&c.b), c.b.Agrees(&c.a)} {
			if err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("slices %d and %d: got %v, want %q", c.a.Number, c.b.Number, err, c.want)
			}
		}
	}
	ca.Issue()
	beyond, other := first, closing
	beyond.Size, other.Window[0] = w.Size+1, closing.Window[0]+1
	if beyond.AgreesWith(ca.Window) == nil || other.AgreesWith(w) == nil {
		t.Error("a window takes a slice that its row contradicts")
	}
}

func TestWindowsConflictOnTheirSubtreesAndSlices(t *testing.T) {
	for name, change := range map[string]func(*window.Window){
		"another subtree":      func(w *window.Window) { w.Covers[0].Right.Hash[0]++ },
		"too few slices since": func(w *window.Window) { w.Closing.Number-- },
	} {
		ca := sliced(true)
		ca.Issue(subjects(1, firstFive)...)
		older := ca.Window
		ca.Issue()
		ca.Issue()
		if change(ca.Window); ca.Window.Extends(older) == nil {
			t.Errorf("%s: no conflict", name)
		}
	}
}

func TestAppendChecksAllThatAWindowSaysOfItsBatch(t *testing.T) {
	ca := sliced(true)
	ca.Issue(subjects(3, firstFive)...)
	before := ca.Frontier().Before()
	ca.Issue(subjects(2, firstFive)...)
	leaves := []mtc.Hash{mtc.LeafHash(ca.Entry(512)), mtc.LeafHash(ca.Entry(513))}
	if edge, err := ca.Window.Append(before, nil, leaves); err != nil || edge.Root() != ca.Window.Root {
		t.Fatal(err)
	}
	w := ca.Window
	for i, h := range []*mtc.Hash{&leaves[1], &w.Root, &w.Batches[1].Hash, &w.Covers[1].Left.Hash, &w.Covers[1].Right.Hash} {
		h[0]++
		if _, err := w.Append(before, nil, leaves); err == nil {
			t.Errorf("passes with hash %d changed", i)
		}
		h[0]--
	}
}

func TestEveryEntryHasOneSubtreeOfTheLog(t *testing.T) {
	ca, _, _ := allFormats(window.Format1)
	ca.Issue(subjects(700, firstFive)...)
	w, nodes := ca.Window, ca.Nodes()
	for index := range w.Size + 1 {
		batch, to, ok := w.SubtreeOf(index)
		if live := index >= w.Batches[0].Start && index < w.Size && string(ca.Entry(index)) != mtc.NullEntry; ok != live {
			t.Fatalf("index %d has a subtree: %t", index, ok)
		}
		if want, _ := nodes.Subtree(to.Start, to.End); ok && (to != want || index < to.Start || index >= to.End || !slices.Contains(w.Subtrees(batch), to)) {
			t.Fatalf("index %d has subtree %v, in batch %d", index, to, batch)
		}
	}
}

func TestALandmarkHasSubtreesThatNoCertificateLeadsTo(t *testing.T) {
	ca := sliced(true)
	for n, c := range []struct{ entries, used, all int }{{1, 1, 2}, {0, 0, 2}, {255, 1, 2}, {0, 0, 1}, {800, 2, 2}} {
		ca.Issue(subjects(c.entries, firstFive)...)
		used, all := ca.Window.Subtrees(uint64(n)), ca.Window.LandmarkSubtrees(uint64(n))
		if len(used) != c.used || len(all) != c.all {
			t.Errorf("batch %d has subtrees %v, and its landmark has %v", n, used, all)
		}
		for _, s := range all {
			if want, err := ca.Nodes().Subtree(s.Start, s.End); err != nil || s != want {
				t.Errorf("%v is not a subtree of the log: %v", s, err)
			}
		}
	}
}

func TestLandmarksFollowTheDraftInForce(t *testing.T) {
	ca := sliced(true)
	ca.Amend([]policytest.Change{policytest.FollowDraft(mtc.Draft9)})
	for _, want := range []string{"2 2\n513\n256\n0\n", "3\n769 1798786799\n513 1798783199\n256 1798779599\n0 0\n"} {
		ca.Issue(subjects(1, firstFive)...)
		if got := string(ca.Window.Landmarks(ca.Policy, 0)); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func FuzzParseSignedSlice(f *testing.F) {
	ca := sliced(false)
	ca.Slice()
	signed := *ca.Last
	f.Add(ca.SignSlice(1).Marshal())
	f.Add(ca.SignSlice().Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := window.ParseSignedSlice(ca.Policy, data)
		if err != nil {
			return
		}
		if !bytes.Equal(s.Marshal(), data) || len(data) > window.MaxSignedSliceSize(ca.Policy) || !window.IsSignedSlice(data) {
			t.Error("a signed slice has two encodings, or is too large")
		}
		if len(s.Signatures) > 0 && s.VerifySignatures(ca.Policy) == nil && s.Agrees(&signed) != nil {
			t.Error("made a signed slice that nobody signed")
		}
	})
}

func FuzzParseFormat3(f *testing.F) {
	ca, heads, windows := allFormats(window.Format1)
	for _, s := range windows[4:] {
		f.Add(s.Window.Marshal())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := window.Parse(ca.Policy, data)
		if err != nil {
			return
		}
		if !bytes.Equal(w.Marshal(), data) {
			t.Error("a window has two encodings")
		}
		_, _, _ = heads[3].AgreesWith(w), w.Extends(windows[5].Window), w.Landmarks(ca.Policy, 0)
		if _, to, ok := w.SubtreeOf(w.Size - 1); ok && to.End != w.Size {
			t.Errorf("the last entry of a log of %d has subtree %v", w.Size, to)
		}
	})
}
