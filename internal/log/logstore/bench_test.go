package logstore_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// BenchmarkOpenBatch adds an hour's batch in 3,600 slices, proves each entry in its own slice as a door
// would, proves some at random, starts again, and closes it. It reports the mean time of each.
func BenchmarkOpenBatch(b *testing.B) {
	for _, entries := range []int{250_000, 5_400_000} {
		b.Run(fmt.Sprint(entries), func(b *testing.B) {
			for range b.N {
				benchmarkOpenBatch(b, entries)
			}
		})
	}
}

func benchmarkOpenBatch(b *testing.B, total int) {
	const count, scattered = 3600, 10_000
	author := logtest.NewDense(b, mtc.Draft9).Author
	p, dir, template := author.Policy, b.TempDir(), author.Template(0)
	s, l := mustOpenLog(b, dir, p)
	spent := map[string]time.Duration{}
	timed := func(what string, f func() error) {
		began := time.Now()
		logtest.Must(b, f())
		spent[what] += time.Since(began)
	}
	prove := func(index, size uint64) error { _, _, err := s.ProveIn(index, size); return err }

	f := mtc.Edge{}.Open()
	for k := range count {
		var entries [][]byte
		for i := k * total / count; i < (k+1)*total/count; i++ {
			site := author.Site(0, i)
			subject, _ := mtc.AppendSubject(nil, site.Key, site.Names)
			entries = append(entries, template.AppendEntry(nil, subject, uint64(site.Validators)))
		}
		first := f.Size()
		f = f.Append(leavesOf(entries)...)
		timed("append", func() error { return l.Append(0, f, entries) })
		timed("prove", func() (err error) {
			for index := first; index < f.Size() && err == nil; index++ {
				err = prove(index, f.Size())
			}
			return err
		})
	}
	logtest.Must(b, l.Release())
	s, l = nil, nil
	heap := logtest.LiveHeap()
	timed("start", func() error { s, l = mustOpenLog(b, dir, p); return nil })
	b.ReportMetric(float64(logtest.LiveHeap()-heap)/1e6, "state-MB")
	for range scattered {
		timed("scattered", func() error { return prove(bundle.Width+rand.Uint64N(uint64(total)), f.Size()) })
	}
	w := window.Close(p, nil, nil, f, window.Contents{Time: p.Close(0).UnixMilli()}, nil)
	timed("close", func() error { return l.Close(w, mtc.Edge{}) })

	b.ReportMetric(0, "ns/op")
	b.ReportMetric(spent["append"].Seconds()*1e3/count, "append-ms/slice")
	b.ReportMetric(spent["prove"].Seconds()*1e6/float64(total), "prove-µs")
	b.ReportMetric(spent["scattered"].Seconds()*1e6/scattered, "prove-any-µs")
	b.ReportMetric(spent["start"].Seconds()*1e3, "start-ms")
	b.ReportMetric(spent["close"].Seconds()*1e3, "close-ms")
	b.ReportMetric(float64(folderSize(b, dir+"/log/batches"))/float64(total), "disk-B/entry")
}
