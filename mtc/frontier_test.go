package mtc

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestDocumentedDenseLog(t *testing.T) {
	var edge Edge
	for _, want := range []struct{ count, start, left, mid uint64 }{{1, 256, 0, 256}, {0, 512, 256, 384}, {300, 768, 512, 1024}, {3, 1280, 1024, 1280}} {
		f := edge.Open().Append(numberedLeaves(int(want.count))...)
		c, end := f.Cover(), want.start+want.count
		if f.Start() != want.start || c.Left.Start != want.left || c.Left.End != want.mid || c.Right.Start != want.mid || c.Right.End != end {
			t.Errorf("a batch of %d starts at %d, and has %+v", want.count, f.Start(), c)
		}
		edge = f.Edge()
	}
}

// The cover is right if it has the properties that the draft lists, and is the two
// smallest subtrees on either side of where the paths of the interval's ends part.
func TestCoverOfEverySmallInterval(t *testing.T) {
	for end := range uint64(140) {
		for from := range end + 1 {
			c := CoverOf(from, end)
			if checkSubtree(c.Left.Start, c.Left.End, end) != nil || checkSubtree(c.Right.Start, c.Right.End, end) != nil ||
				c.Left.Start > from || c.Left.End != c.Right.Start || c.Right.End != end {
				t.Fatalf("[%d, %d): %+v", from, end, c)
			}
			if end-from < 2 {
				continue
			}
			width, left := uint64(1), uint64(1)
			for from/width != (end-1)/width {
				width *= 2
			}
			mid := from/width*width + width/2
			for mid-left > from {
				left *= 2
			}
			if c.Left.Start != mid-left || c.Left.End != mid {
				t.Fatalf("[%d, %d): %+v, want [%d, %d) first", from, end, c, mid-left, mid)
			}
		}
	}
}

// checkFrontier compares f with the whole log's leaves.
func checkFrontier(t *testing.T, f Frontier, log []Hash) {
	t.Helper()
	of := func(s Subtree) Subtree { return Subtree{s.Start, s.End, Root(log[s.Start:s.End])} }
	size := uint64(len(log))
	want := CoverOf(f.Before().Size, size)
	want.Left, want.Right = of(want.Left), of(want.Right)
	if f.Size() != size || f.Root() != Root(log) || f.Cover() != want || f.Batch() != of(Subtree{Start: f.Start(), End: size}) {
		t.Fatalf("wrong after a log of %d, at size %d", f.Before().Size, size)
	}
	if parsed, err := ParseFrontier(f.Marshal()); err != nil || !bytes.Equal(parsed.Marshal(), f.Marshal()) || parsed.Cover() != want {
		t.Fatalf("after a log of %d, at size %d, the encoding gives another frontier: %v", f.Before().Size, size, err)
	}
}

func edgeOver(log []Hash) (edge Edge) {
	for _, leaf := range log {
		edge.push(leaf, 0)
	}
	return edge
}

func withNulls(log []Hash) []Hash {
	size := uint64(len(log))
	return append(slices.Clip(log), slices.Repeat([]Hash{LeafHash([]byte(NullEntry))}, int(DenseStart(size)-size))...)
}

func TestFrontierAgainstWholeLog(t *testing.T) {
	leaves := numberedLeaves(3000)
	for before := range 1030 {
		log := withNulls(leaves[:before])
		f := edgeOver(leaves[:before]).Open()
		checkFrontier(t, f, log)
		checkFrontier(t, f.Append(leaves[2999]), append(log, leaves[2999]))
	}
	for _, before := range []int{0, 1, 255, 256, 511, 700, 1023} {
		log, f := withNulls(leaves[:before]), edgeOver(leaves[:before]).Open()
		for _, leaf := range leaves[1900:2430] {
			log, f = append(log, leaf), f.Append(leaf)
			checkFrontier(t, f, log)
		}
	}
}

func TestSlicesAndBundlesGiveOneFrontier(t *testing.T) {
	random, leaves := rand.New(rand.NewPCG(1, 2)), numberedLeaves(2100)
	var edge Edge
	var log []Hash
	for range 40 {
		batch := leaves[:random.IntN(len(leaves))>>random.IntN(6)]
		sliced, bundled, rest := edge.Open(), edge.Open(), batch
		for slice := range slices.Chunk(batch, 1+random.IntN(400)) {
			_ = sliced.Append(leaves[:7]...) // a proposal that was not decided
			sliced = sliced.Append(slice...)
		}
		for ; len(rest) >= BundleSize; rest = rest[BundleSize:] {
			bundled = bundled.AppendBundles(Root(rest[:BundleSize]))
		}
		if !bytes.Equal(bundled.Append(rest...).Marshal(), sliced.Marshal()) {
			t.Fatalf("a batch of %d after a log of %d has two frontiers", len(batch), edge.Size)
		}
		log, edge = append(withNulls(log), batch...), sliced.Edge()
		checkFrontier(t, sliced, log)
		if parsed, err := ParseEdge(edge.Marshal()); err != nil || !reflect.DeepEqual(parsed, edgeOver(log)) {
			t.Fatalf("the edge of a log of %d is wrong: %v", len(log), err)
		}
	}
}

func FuzzParseFrontier(f *testing.F) {
	f.Add(Edge{}.Open().Marshal())
	f.Add(edgeOver(numberedLeaves(300)).Open().Append(numberedLeaves(5)...).Marshal())
	f.Add(edgeOver(numberedLeaves(5)).Marshal())
	f.Fuzz(func(t *testing.T, b []byte) {
		if edge, err := ParseEdge(b); err == nil && (len(b) > MaxEdgeSize || !bytes.Equal(edge.Marshal(), b)) {
			t.Error("an edge has two encodings, or is too large")
		}
		frontier, err := ParseFrontier(b)
		if err != nil {
			return
		}
		if len(b) > MaxFrontierSize || !bytes.Equal(frontier.Marshal(), b) {
			t.Error("a frontier has two encodings, or is too large")
		}
		if next := frontier.Append(Hash{}); next.Edge().Size != frontier.Size()+1 || next.Cover().Right.End != next.Size() {
			t.Error("the frontier does not grow by one")
		}
	})
}

// BenchmarkClose is all that a close takes from the frontier.
func BenchmarkClose(b *testing.B) {
	for name, bundles := range map[string]int{"1k": 4, "250k": 977, "23M": 89_844} {
		f := edgeOver(numberedLeaves(12_345)).Open().AppendBundles(numberedLeaves(bundles)...).Append(numberedLeaves(77)...)
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _, _ = f.Batch(), f.Cover(), f.Edge().Root()
			}
			b.ReportMetric(float64(len(f.Marshal())), "state-bytes")
		})
	}
}
