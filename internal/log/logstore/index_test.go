package logstore_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

const pageEntries = 64 * bundle.Width

func TestBatchesOfSeveralPages(t *testing.T) {
	l := logtest.New(t)
	windows := []*window.Window{l.Append(2*pageEntries+700, logtest.Everyone)}
	l.Author.Format = window.Format3
	windows = append(windows, l.Append(3*pageEntries+1, logtest.Everyone))
	s := logtest.Open(t, l.Dir, l.Policy(), logstore.Config{}).Store
	leaves := wholeTree(t, s)
	for _, w := range windows {
		checkProofs(t, s, w)
	}
	for height := 8; 1<<height <= len(leaves); height++ {
		for i := range len(leaves) >> height {
			if got, err := s.Nodes()(height, uint64(i)); err != nil || got != mtc.Root(leaves[i<<height:(i+1)<<height]) {
				t.Fatalf("subtree %d of height %d is wrong: %v", i, height, err)
			}
		}
	}
	logtest.Must(t, logstore.Check(l.Dir, l.Policy()))
}

func TestARootThatRotsAfterItsCheckGivesNoProof(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, pageEntries+3*bundle.Width)
	head := l.Latest().Head()
	_, _, _, err := l.Prove(0, head.Start)
	logtest.Must(t, err)
	paths, _ := filepath.Glob(filepath.Join(l.Dir, "batches", "*"))
	data, err := os.ReadFile(paths[0])
	data[65*mtc.HashSize]++
	logtest.Must(t, errors.Join(err, os.WriteFile(paths[0], data, 0o600)))
	if _, _, _, err := l.Prove(0, head.End-1); !errors.Is(err, logstore.ErrNotYet) {
		t.Errorf("got %v", err)
	}
}

func TestAGrownBatchOfSeveralPages(t *testing.T) {
	p, steps := script(t, []int{2*pageEntries + 700})
	s, l := mustOpenLog(t, t.TempDir(), p)
	for _, st := range steps {
		logtest.Must(t, st.do(s, l))
	}
	checkProofs(t, s, s.Latest().Window)
}
