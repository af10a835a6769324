package logstore_test

import (
	"crypto"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// wholeTree builds the log's tree from its entry tiles, with none of the store's hashes.
func wholeTree(t *testing.T, s *logstore.Store) (leaves []mtc.Hash) {
	t.Helper()
	for size := s.Latest().Size; uint64(len(leaves)) < size; {
		data, err := s.EntryTile(uint64(len(leaves))/bundle.Width, int(min(size-uint64(len(leaves)), bundle.Width)))
		logtest.Must(t, err)
		c, err := new(bundle.Decoder).Decode(data)
		logtest.Must(t, err)
		leaves = append(leaves, c.Leaves...)
	}
	if mtc.Root(leaves) != s.Latest().Root {
		t.Fatal("the entry tiles do not give the window's root")
	}
	return leaves
}

func leadsTo(entry []byte, index uint64, to mtc.Subtree, proof []mtc.Hash) bool {
	root, err := mtc.EvaluateProof(mtc.LeafHash(entry), index-to.Start, to.Size(), proof)
	return err == nil && root == to.Hash
}

// checkProofs proves some entries of w's own batch, in the subtrees that w has and in its whole log.
func checkProofs(t *testing.T, s *logstore.Store, w *window.Window) {
	t.Helper()
	head := w.Head()
	for index := head.Start; index < head.End; index = min(index+61, max(head.End-1, index+1)) {
		entry, to, proof, err := s.Prove(w.Number, index)
		logtest.Must(t, err)
		if _, want, _ := w.SubtreeOf(index); to != want || !leadsTo(entry, index, to, proof) {
			t.Fatalf("entry %d is proven to %v, want %v", index, to, want)
		}
		if w.Format != window.Format3 {
			continue
		}
		entry, proof, err = s.ProveIn(index, w.Size)
		if err != nil || !leadsTo(entry, index, mtc.Subtree{End: w.Size, Hash: w.Root}, proof) {
			t.Fatalf("entry %d is not proven in the log of %d: %v", index, w.Size, err)
		}
	}
}

func TestALogPassesThroughEveryFormat(t *testing.T) {
	l := logtest.New(t)
	var windows []*window.Window
	for format, sizes := range [][]int{{300, 256}, {0, 700, 5}, {1, 0, 0, 256, 1500, 255, 512, 3000, 0, 40}} {
		l.Author.Format = window.Format(format + 1)
		for _, size := range sizes {
			windows = append(windows, l.Append(size, logtest.Everyone))
		}
	}
	leaves := wholeTree(t, l.Store)
	s := logtest.Open(t, l.Dir, l.Policy(), logstore.Config{}).Store
	for _, w := range windows {
		checkProofs(t, s, w)
		if _, err := s.Edge(w.Number); errors.Is(err, logstore.ErrNoEdge) != (w.Format != window.Format3) {
			t.Errorf("the edge of batch %d in format %d: %v", w.Number, w.Format, err)
		}
	}
	for height := 0; 1<<height <= len(leaves); height++ {
		for i := 0; (i+1)<<height <= len(leaves); i += 1 + 40>>height {
			if got, err := s.Nodes()(height, uint64(i)); err != nil || got != mtc.Root(leaves[i<<height:(i+1)<<height]) {
				t.Fatalf("subtree %d of height %d is wrong: %v", i, height, err)
			}
		}
	}
	landmarks, err := s.Landmarks(s.Latest().Window)
	if want := fmt.Sprintf("15 4\n%d\n%d\n", windows[14].Size, windows[13].Size); err != nil || string(landmarks[:len(want)]) != want {
		t.Errorf("the landmarks are %q, %v", landmarks, err)
	}
	logtest.Must(t, logstore.Check(l.Dir, l.Policy()))
}

// copyNewest gives an empty store the log's newest batch, as a follower would, and no other.
func copyNewest(t *testing.T, l *logtest.Log, size int) *logtest.Copy {
	t.Helper()
	bundles := l.Author.Next(size)
	logtest.Must(t, l.Author.Publish(l.Store, l.Author.Window, bundles, firstFive))
	c, w := logtest.NewCopy(t, l.Policy(), logstore.Config{}), l.Latest()
	logtest.Must(t, c.Publish(w))
	logtest.Must(t, copyIn(c.Store, w.Number, bundles))
	if g, _ := c.Gap(w.Number); !g.Edge || c.Latest() != nil {
		t.Fatalf("without its edge the batch has the gap %+v, and is served: %v", g, c.Latest() != nil)
	}
	logtest.Must(t, c.KeepEdge(w.Number, l.Author.Before))
	return c
}

func TestTheEdgeStandsInForEarlierBatches(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft9, 100, 700)
	c := copyNewest(t, l, 3000)
	w := c.Latest()
	if cover := w.Covers[2]; cover.Left.Start >= cover.From || cover.Left.End <= w.Head().Start {
		t.Fatalf("the left subtree of %+v does not reach from an earlier batch into this one", cover)
	}
	checkProofs(t, c.Store, w.Window)

	client, err := logclient.New(c.URL, l.Policy(), nil)
	logtest.Must(t, err)
	b, err := client.Batch(t.Context(), w.Number, w.Head())
	logtest.Must(t, err)
	before, err := client.Edge(t.Context(), w.Window, b.Outline)
	logtest.Must(t, err)
	logtest.Must(t, new(logclient.Reader).Bundles(t.Context(), client, b, 0, bundle.Count(b.Head), func(i int, _ []byte, c *bundle.Contents) error {
		index := b.Head.Start + uint64(i*bundle.Width+7)
		_, compact, _ := w.SubtreeOf(index)
		for _, to := range []mtc.Subtree{compact, w.Slice().Log()} {
			if proof, err := b.Prove(before, to, index, c.Leaves); err != nil || !leadsTo(c.Entries[7], index, to, proof) {
				t.Errorf("a reader cannot prove entry %d to %v: %v", index, to, err)
			}
		}
		return nil
	}))

	before.Hashes[0][0] ^= 1 // a part that neither subtree has
	logtest.Must(t, c.KeepEdge(w.Number, before))
	if _, err := client.Edge(t.Context(), w.Window, b.Outline); !errors.As(err, new(*logclient.WrongError)) {
		t.Errorf("a false edge gave %v", err)
	}
}

func TestADamagedEdgeIsAGap(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 300, 300)
	logtest.FlipBit(t, filepath.Join(l.Dir, "edges", "0000000001"), 9)
	if err := logstore.Check(l.Dir, l.Policy()); !errors.Is(err, logstore.ErrDamaged) {
		t.Errorf("Check gave %v", err)
	}
	logtest.Must(t, l.Scrub(1, noPause))
	if g, _ := l.Gap(1); !g.Edge || g.Entries {
		t.Fatalf("the gap is %+v", g)
	}
	if _, _, _, err := l.Prove(1, l.Latest().Head().Start); !errors.Is(err, logstore.ErrNotYet) {
		t.Errorf("a proof without the edge gave %v", err)
	}
	logtest.Must(t, l.KeepEdge(1, l.Author.Before))
	checkProofs(t, l.Store, l.Latest().Window)
}

func TestAViewCarriesTheLargestSizeThatAnAbsentOperatorSigned(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft9, 10)
	without7 := l.Policy().Members() &^ policy.Set(0).With(7)
	start := l.Append(600, without7).Head().Start
	l.Slice(7, start+300)
	l.Slice(7, start+100)
	check := func(s *logstore.Store) {
		t.Helper()
		view, err := window.ParseView(l.Policy(), s.View().MarshalServed())
		logtest.Must(t, err)
		logtest.Must(t, view[0].Verify(l.Policy()))
		if got := view[0].Cosignatures(); len(got) != 1 || got[0].Size != start+300 {
			t.Fatalf("window %d carries %d cosignatures", view[0].Number, len(got))
		}
		if !s.SignersOf(1, start+299).Has(7) || s.SignersOf(1, start+300) != without7 {
			t.Errorf("the signers on each side of the slice's end are %v and %v", s.SignersOf(1, start+299), s.SignersOf(1, start+300))
		}
	}
	for range logtest.WindowLength - 1 {
		check(l.Store)
		check(logtest.Open(t, l.Dir, l.Policy(), logstore.Config{}).Store)
		l.Append(500, without7)
	}
	check(l.Store)
	if l.Append(1, without7); slices.ContainsFunc(l.View(), func(w *window.Signed) bool { return len(w.Cosignatures()) > 0 }) {
		t.Error("the view still carries a cosignature whose entries have expired")
	}
	if info, err := os.Stat(filepath.Join(l.Dir, "cosignatures")); err != nil || info.Size() > 4<<10 {
		t.Errorf("the store keeps more than one cosignature: %v", err)
	}
}

func TestCosignaturesAreWrittenAtTheNextWindow(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft9, 600)
	path := filepath.Join(l.Dir, "cosignatures")
	l.Slice(7, 300)
	if _, err := os.Stat(path); err == nil {
		t.Error("a cosignature that the view does not need cost a write")
	}
	l.Append(0, logtest.Everyone)
	logtest.FlipBit(t, path, 50)
	if err := logstore.Check(l.Dir, l.Policy()); !errors.Is(err, logstore.ErrDamaged) {
		t.Errorf("Check gave %v", err)
	}
	l.Copy = logtest.Open(t, l.Dir, l.Policy(), logstore.Config{})
	l.Append(0, logtest.Everyone)
	logtest.Must(t, logstore.Check(l.Dir, l.Policy()))
}

// An operator can sign a log that goes on from a window in any way that it likes.
func TestACosignatureOnAnotherLogHidesNoneOnThisOne(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft9)
	l.Append(10, firstFive)
	fork := l.Fork()
	fork.Slice(7, fork.Append(5000, firstFive).Size)
	lie, err := l.View().WithCosignatures(fork.Nodes(), fork.Latest().Cosignatures()...)
	logtest.Must(t, errors.Join(err, lie[0].Verify(l.Policy()), l.TakeCosignatures(lie)))
	if !l.SignersOf(0, bundle.Width).Has(7) {
		t.Error("the signature does not count for the entries that both logs have")
	}

	start := l.Append(300, firstFive).Head().Start
	if l.SignersOf(1, start).Has(7) {
		t.Error("the signature counts for an entry that it is not on")
	}
	l.Slice(7, start+5)
	for _, s := range []*logstore.Store{l.Store, logtest.Open(t, l.Dir, l.Policy(), logstore.Config{}).Store} {
		if !s.SignersOf(1, start+4).Has(7) || s.SignersOf(1, start+5).Has(7) {
			t.Errorf("after a signature on this log, the tip lists %v", s.Tip().Cosigned)
		}
	}
}

// Beside an old window, any larger size is taken for one in the batch after that.
func TestARetiredKeysCosignatureSpoilsNoView(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5)
	l.Append(10, firstFive)
	old := l.View()
	l.Enact(policytest.Amendment(l.Policy(), policytest.Rotate(7)), firstFive)
	l.Append(0, firstFive)
	log := l.Append(10, firstFive).Slice().Log()
	signature, err := policytest.Keys(7, 0).Cosign.Sign(nil, mtc.CosignedMessage(l.Policy().Operator(7).CosignerID, l.Policy().CAID, 0, log), crypto.Hash(0))
	logtest.Must(t, err)
	lie, err := old.WithCosignatures(l.Nodes(), window.Cosignature{Operator: 7, Size: log.End, Root: log.Hash, Signature: signature})
	logtest.Must(t, errors.Join(err, lie[0].Verify(l.Policy()), l.TakeCosignatures(lie)))
	for _, w := range l.View() {
		logtest.Must(t, w.Verify(l.Policy()))
	}
}
