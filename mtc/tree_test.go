package mtc

import (
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"testing"
)

func numberedLeaves(n int) []Hash {
	leaves := make([]Hash, n)
	for i := range leaves {
		leaves[i] = LeafHash(fmt.Append(nil, i))
	}
	return leaves
}

// The two sums are those of the draft's appendix "Subtree Test Vectors".
func TestDraftVectors(t *testing.T) {
	heads, proofs := sha256.New(), sha256.New()
	var leaves []Hash
	for end := 1; end <= 130; end++ {
		leaves = append(leaves, LeafHash([]byte{byte(end - 1)}))
		for start := range end {
			if start%(1<<bits.Len(uint(end-start-1))) != 0 {
				continue // not a subtree
			}
			fmt.Fprintf(heads, "[%d, %d) %s\n", start, end, Root(leaves[start:]))
			tree := NewTree(leaves[start:])
			for i := start; i < end; i++ {
				fmt.Fprintf(proofs, "%d [%d, %d)", i, start, end)
				for _, h := range tree.Proof(i - start) {
					fmt.Fprintf(proofs, " %s", h)
				}
				fmt.Fprintln(proofs)
			}
		}
	}
	if got := Hash(heads.Sum(nil)).String(); got != "94a95384a8c69acea9b50d035a58285b3a777cb7a724005faa5e1f1e1190007f" {
		t.Errorf("subtree hashes sum to %s", got)
	}
	if got := Hash(proofs.Sum(nil)).String(); got != "ac2a8f989e44d99e399db448050ff5f19757df53cfb716aa81015d3955d8163f" {
		t.Errorf("inclusion proofs sum to %s", got)
	}
}

func TestEvaluateProof(t *testing.T) {
	for size := 1; size <= 70; size++ {
		leaves := numberedLeaves(size)
		tree := NewTree(leaves)
		for i, leaf := range leaves {
			leads := func(index int, proof []Hash) bool {
				root, err := EvaluateProof(leaf, uint64(index), uint64(size), proof)
				return err == nil && root == tree.Root()
			}
			proof := tree.Proof(i)
			if !leads(i, proof) {
				t.Fatalf("leaf %d of %d: its proof is refused", i, size)
			}
			if leads(i+1, proof) || leads(i, append(proof, leaf)) || size > 1 && leads(i, proof[1:]) {
				t.Fatalf("leaf %d of %d: a wrong index or length is accepted", i, size)
			}
		}
	}
}

// The edge must agree with a log that spells every null entry out.
func TestEdgeAgainstWholeLog(t *testing.T) {
	var edge Edge
	var log []Hash
	for _, c := range []struct {
		count int
		start uint64
	}{{0, 0}, {1, 0}, {0, 1}, {256, 256}, {257, 512}, {3, 1024}, {1025, 2048}, {512, 3584}, {255, 4096}} {
		leaves := numberedLeaves(c.count)
		full := c.count / BundleSize * BundleSize
		var bundles []Hash
		for bundle := range slices.Chunk(leaves[:full], BundleSize) {
			bundles = append(bundles, Root(bundle))
		}
		var batch Subtree
		edge, batch = edge.AppendBatch(bundles, leaves[full:])

		log = slices.Concat(log, slices.Repeat([]Hash{LeafHash([]byte(NullEntry))}, int(c.start)-len(log)), leaves)
		if want := (Subtree{c.start, uint64(len(log)), Root(leaves)}); batch != want {
			t.Fatalf("batch of %d is %v, want %v", c.count, batch, want)
		}
		if edge.Size != uint64(len(log)) || edge.Root() != Root(log) {
			t.Fatalf("after a batch of %d, the edge is not the log's", c.count)
		}
	}
}
