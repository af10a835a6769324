package mtc

import (
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

// subproof is the draft's SUBTREE_SUBPROOF.
func subproof(start, end int, d []Hash, known bool) []Hash {
	k := 1
	for 2*k < len(d) {
		k *= 2
	}
	switch {
	case start == 0 && end == len(d) && known:
		return nil
	case start == 0 && end == len(d):
		return []Hash{Root(d)}
	case end <= k:
		return append(subproof(start, end, d[:k], known), Root(d[k:]))
	case k <= start:
		return append(subproof(start-k, end-k, d[k:], known), Root(d[:k]))
	}
	return append(subproof(0, end-k, d[k:], false), Root(d[:k]))
}

// eachSubtree calls f with every subtree that is not empty, of every tree of up to 40.
func eachSubtree(f func(log []Hash, sub Subtree)) {
	for size := range uint64(41) {
		log := numberedLeaves(int(size))
		for end := range size + 1 {
			for start := range end {
				if checkSubtree(start, end, size) == nil {
					f(log, Subtree{start, end, Root(log[start:end])})
				}
			}
		}
	}
}

func TestProofsAgainstTheirDefinitions(t *testing.T) {
	eachSubtree(func(log []Hash, sub Subtree) {
		nodes, size := NewTree(log).Nodes(), uint64(len(log))
		if got, err := nodes.Subtree(sub.Start, sub.End); err != nil || got != sub {
			t.Fatalf("%v: got %v, %v", sub, got, err)
		}
		proof, err := nodes.Consistency(sub.Start, sub.End, size)
		if err != nil || !slices.Equal(proof, subproof(int(sub.Start), int(sub.End), log, true)) {
			t.Fatalf("%v in %d: another proof than the draft's: %v", sub, size, err)
		}
		inner := NewTree(log[sub.Start:sub.End])
		for index := sub.Start; index < sub.End; index++ {
			if path, err := nodes.Path(index, sub.Start, sub.End); err != nil || !slices.Equal(path, inner.Proof(int(index-sub.Start))) {
				t.Fatalf("wrong path of %d in %v: %v", index, sub, err)
			}
		}
		var stock tlog.TreeProof
		for _, h := range proof {
			stock = append(stock, tlog.Hash(h))
		}
		if sub.Start == 0 && tlog.CheckTree(stock, int64(size), tlog.Hash(Root(log)), int64(sub.End), tlog.Hash(sub.Hash)) != nil {
			t.Fatalf("the proof from %d to %d is not RFC 6962's", sub.End, size)
		}
	})
}

func TestOnlyTheRightConsistencyProofPasses(t *testing.T) {
	eachSubtree(func(log []Hash, sub Subtree) {
		size, root := uint64(len(log)), Root(log)
		proof := subproof(int(sub.Start), int(sub.End), log, true)
		if err := CheckConsistency(sub, size, root, proof); err != nil {
			t.Fatalf("%v in %d: %v", sub, size, err)
		}
		hashes := []*Hash{&sub.Hash, &root}
		for i := range proof {
			hashes = append(hashes, &proof[i])
		}
		for i, h := range hashes {
			h[i] ^= 1
			if CheckConsistency(sub, size, root, proof) == nil {
				t.Fatalf("%v in %d: passes with hash %d changed", sub, size, i)
			}
			h[i] ^= 1
		}
		if CheckConsistency(sub, size, root, append(proof, root)) == nil || len(proof) > 0 && CheckConsistency(sub, size, root, proof[1:]) == nil {
			t.Fatalf("%v in %d: passes with a hash more or less", sub, size)
		}
	})
}

func TestWhatIsNoSubtreeHasNoProof(t *testing.T) {
	log := numberedLeaves(9)
	nodes := NewTree(log).Nodes()
	for _, r := range [][3]uint64{{1, 3, 9}, {2, 5, 9}, {5, 4, 9}, {8, 10, 9}, {0, 1, 1 << 63}} {
		if _, err := nodes.Consistency(r[0], r[1], r[2]); err == nil || CheckConsistency(Subtree{Start: r[0], End: r[1]}, r[2], Hash{}, nil) == nil {
			t.Errorf("took [%d, %d) in a log of %d", r[0], r[1], r[2])
		}
	}
	if _, err := nodes.Path(0, 0, 10); err == nil {
		t.Error("made a path from entries that the log does not have")
	}
	if _, err := nodes.Path(3, 4, 8); err == nil {
		t.Error("made a path for an index outside the subtree")
	}
	if CheckConsistency(Subtree{4, 4, Root(nil)}, 9, Root(log), nil) != nil || CheckConsistency(Subtree{4, 4, log[4]}, 9, Root(log), nil) == nil {
		t.Error("an empty subtree must pass with just the empty tree's hash")
	}
}
