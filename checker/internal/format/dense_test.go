package format

import (
	"bytes"
	"testing"
	"time"
)

func TestExampleOfTheDenseLog(t *testing.T) {
	var size uint64
	for _, c := range []struct{ entries, start, left, mid uint64 }{{1, 256, 0, 256}, {0, 512, 256, 384}, {300, 768, 512, 1024}, {3, 1280, 1024, 1280}} {
		start := denseStart(size)
		b := row{Batch: Batch{Start: start, End: start + c.entries}, cover: cover{from: size}}
		left, right := b.subtrees()
		if start != c.start || left != (Batch{Start: c.left, End: c.mid}) || right != (Batch{Start: c.mid, End: b.End}) {
			t.Errorf("after %d, a batch of %d starts at %d, and has %v and %v", size, c.entries, start, left, right)
		}
		size = b.End
	}
}

func TestEveryPartOfASliceAndOfASignedSizeCounts(t *testing.T) {
	for _, f := range []folder{draft5, draft9} {
		v := f.verifier(t, "without-5.view")
		for name, take := range map[string]func([]byte) error{
			"good.slice":         func(raw []byte) error { return v.VerifySlices(raw) },
			"signed-size.update": v.AddUpdate,
		} {
			raw := f.read(t, name)
			for i := 0; i < len(raw); i += 1 + min(i/50, 1)*len(raw)/150 {
				bad := bytes.Clone(raw)
				if bad[i] ^= 1; take(bad) == nil {
					t.Errorf("%s: byte %d of %s can be changed", f, i, name)
				}
			}
			if err := take(raw); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestEachConflictOfASliceWithAWindow(t *testing.T) {
	v := draft9.verifier(t, "before.view")
	good, err := v.policy.VerifySlice(draft9.read(t, "good.slice"))
	if err != nil {
		t.Fatal(err)
	}
	before, closed := v.windows[0], draft9.verifier(t, "closed.view").windows[0]
	for name, c := range map[string]struct {
		with   heldWindow
		change func(*Slice)
	}{
		"a closed batch":         {before, func(s *Slice) { s.Batch-- }},
		"too many closes":        {before, func(s *Slice) { s.Batch += s.Number - before.Closing.Number }},
		"an earlier time":        {before, func(s *Slice) { s.Time = before.Closing.Time.Add(-time.Millisecond) }},
		"no room for nulls":      {before, func(s *Slice) { s.Size = denseStart(before.Size) - 1 }},
		"another head before it": {before, func(s *Slice) { s.Number, s.previous = before.Closing.Number+1, Hash{1} }},
		"before its batch":       {closed, func(s *Slice) { s.Size = closed.Newest().Start - 1 }},
		"another root":           {closed, func(s *Slice) { s.Size, s.Root = closed.Size, Hash{1} }},
	} {
		s := *good
		if c.change(&s); c.with.ConflictsWithSlice(good) || !c.with.ConflictsWithSlice(&s) {
			t.Errorf("%s is not what makes a conflict", name)
		}
	}
}

// FuzzFormat3 gives a verifier mutations of the vectors. None may make it panic, or take the entry at a signed size.
func FuzzFormat3(f *testing.F) {
	for _, name := range []string{"signed-size.view", "signed-size.update", "good.slice", "left.der", "standalone.der"} {
		f.Add(draft9.read(f, name))
	}
	held, short := draft9.verifier(f, "without-5.view"), draft9.read(f, "at-signed-size.der")
	f.Fuzz(func(t *testing.T, raw []byte) {
		v := NewVerifier(held.policy)
		v.windows = held.windows
		_, _, _ = v.AddView(raw), v.AddUpdate(raw), v.VerifySlices(raw)
		_ = v.Verify(raw, "site.test", v.policy.Start)
		if v.Verify(short, "site.test", v.policy.Start) == nil {
			t.Error("made a signer that did not sign")
		}
	})
}
