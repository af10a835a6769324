package logstore_test

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
)

func TestALostFormatFileIsWrittenAgain(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5)
	l.Grow(2, logtest.Everyone)
	l.Append(3, firstFive)
	_, err := os.Stat(filepath.Join(l.Dir, "cosignatures"))
	logtest.Must(t, errors.Join(err, os.Remove(filepath.Join(l.Dir, "format"))))
	if c := reopen(t, l.Copy, logstore.Config{}); c.Latest().Number != 0 || logstore.Check(l.Dir, l.Policy()) != nil {
		t.Error("it is not mended")
	}
}

func TestEntriesThatTheOpenBatchHasLostAreNotServedAsNulls(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 3)
	l.Grow(6, logtest.Everyone)
	first := l.Shown().Start
	entry, _, err := l.ProveIn(first, first+6)
	logtest.Must(t, err)
	journal, _ := filepath.Glob(filepath.Join(l.Dir, "open", "*.wal"))
	logtest.FlipBit(t, journal[0], 1)
	open, err := l.OpenLog()
	logtest.Must(t, err)
	l.Author.Next(6)
	logtest.Must(t, errors.Join(open.Append(1, l.Author.Before.Open().Append(mtc.LeafHash(entry)), [][]byte{entry}), open.Release()))
	if _, err := l.EntryTile(first/bundle.Width, 6); !errors.Is(err, logstore.ErrNotYet) || l.Shown() != nil {
		t.Errorf("with one of its six entries, the tile gives %v", err)
	}
}

func TestNoIndexPastTheLogIsAnEntry(t *testing.T) {
	l := logtest.NewDense(t, mtc.Draft5, 3)
	for _, index := range []uint64{l.Latest().Size, 1 << 32, math.MaxInt64, math.MaxInt64 + 1, math.MaxUint64 - 1, math.MaxUint64} {
		if _, err := l.Entry(index); !errors.Is(err, logstore.ErrNotYet) {
			t.Errorf("entry %d gives %v", index, err)
		}
		if _, err := l.Nodes()(0, index); !errors.Is(err, logstore.ErrNotYet) {
			t.Errorf("leaf %d gives %v", index, err)
		}
	}
}
