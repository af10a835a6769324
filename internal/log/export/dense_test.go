package export_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/export"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func TestAnExportOfADenseLogPassesAnAuditAfterEachBatch(t *testing.T) {
	logtest.EachDense(t, []int{0, 300}, func(t *testing.T, l *logtest.Log) {
		o := export.Options{Dir: t.TempDir(), Gzip: true}
		for _, size := range []int{256, 0, 3} {
			if w := l.Append(size, 0b1111110); size == 256 {
				l.Slice(7, w.Size-1) // which the audit finds at the operators
			}
			logtest.Must(t, exportSnapshot(t, l, o))
			wantAudited(t, l, o)
		}
	})
}

func TestDamageToADenseBatchStopsAnExportOnlyIfItLacksThatToo(t *testing.T) {
	logtest.EachDense(t, []int{3, 300}, func(t *testing.T, l *logtest.Log) {
		o, n := export.Options{Dir: t.TempDir()}, l.Latest().Number
		logtest.Must(t, exportSnapshot(t, l, o))
		l.Append(3, logtest.Everyone)
		damaged := l.Fork()
		logtest.Must(t, os.Remove(damaged.BatchFile(n)))
		edges, _ := filepath.Glob(filepath.Join(damaged.Dir, "edges", "*"))
		logtest.Must(t, os.Remove(edges[len(edges)-2]))
		logtest.Must(t, os.Remove(filepath.Join(o.Dir, ".checked")))
		logtest.Must(t, exportSnapshot(t, damaged, o))
		wantAudited(t, l, o)

		logtest.FlipBit(t, filepath.Join(o.Dir, api.EdgePath(n)), 1)
		if exportSnapshot(t, damaged, o) == nil {
			t.Error("it passes with both edges damaged")
		}
	})
}

func TestTheHashTilesOfAnEarlierCheckpointAreMended(t *testing.T) {
	logtest.EachDense(t, []int{3}, func(t *testing.T, l *logtest.Log) {
		o := export.Options{Dir: t.TempDir()}
		path := filepath.Join(o.Dir, api.Tile{Index: l.Latest().Size / 256, Width: 3}.Path())
		logtest.Must(t, exportSnapshot(t, l, o))
		want, err := os.ReadFile(path)
		logtest.Must(t, err)
		l.Append(3, logtest.Everyone)
		logtest.FlipBit(t, path, 1)
		logtest.Must(t, exportSnapshot(t, l, o))
		if got, _ := os.ReadFile(path); string(got) != string(want) {
			t.Error("it is not")
		}
	})
}

func TestAnExportIsNotOverwrittenFromAFork(t *testing.T) {
	l, o := logtest.New(t, 3), export.Options{Dir: t.TempDir()}
	fork := l.Fork()
	l.Append(3, logtest.Everyone)
	fork.Append(3, logtest.Everyone)
	if logtest.Must(t, exportSnapshot(t, l, o)); exportSnapshot(t, fork, o) == nil {
		t.Error("the fork is exported")
	}
	wantAudited(t, l, o)
}
