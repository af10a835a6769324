package origins_test

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/origins"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

var benchEntries = flag.Int("entries", 250_000, "in the batch of BenchmarkBatch")

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkBatch stores a batch of ACME orders, 1,500 a slice. Each is looked up before its slice, and after.
// It then starts again, closes the batch, and looks up one request of each slice. Times are of CPU, unless they say.
func BenchmarkBatch(b *testing.B) {
	const each = 1500
	origins.SetSegmentSize(b, 1<<18)
	s, heap, dirs, count := newStory(b), logtest.LiveHeap(), map[string]string{"recent": b.TempDir(), "requests": b.TempDir()}, *benchEntries/each
	var o *origins.Origins
	open := func() (err error) {
		o, err = origins.Open(s.Policy(), wal.Dir(dirs["recent"]), wal.Dir(dirs["requests"]))
		return err
	}
	find := func(ids []request.ID, want int) func() error {
		return func() error {
			for _, id := range ids {
				if f, err := o.FindOld(s.Policy(), id); err != nil || len(f.Entries) != want {
					return errors.Join(err, errors.New("wrong entries"))
				}
			}
			return nil
		}
	}
	figures := map[string]float64{"ns/op": 0}
	timed := func(unit string, per int, f func() error) (wallMS float64) {
		began, cpu := time.Now(), cpuTime()
		logtest.Must(b, f())
		figures[unit] += float64((cpuTime() - cpu).Microseconds()) / float64(per)
		return time.Since(began).Seconds() * 1e3
	}
	logtest.Must(b, open())
	var sample []request.ID
	for i := range count {
		var ids []request.ID
		s.slices, s.entries = nil, map[request.ID][]uint64{}
		items := s.fresh(each)
		for j := range items {
			items[j].Request.Method = request.ACME
			items[j] = sealtest.Wrap(s.Policy(), items[j].Request)
			ids = append(ids, items[j].ID)
		}
		s.slice(items...)
		timed("miss-µs", count*each, find(ids, 0))
		wall := timed("append-µs", count*each, func() error { return o.Append(0, s.slices...) })
		timed("hit-µs", count*each, find(ids, 1))
		sample, figures["worst-slice-wall-ms"] = append(sample, ids[i%each]), max(figures["worst-slice-wall-ms"], wall)
	}
	figures["heap-MiB"] = float64(logtest.LiveHeap()-heap) / (1 << 20)
	timed("start-ms", 1000, func() error { return errors.Join(o.Close(), open()) })
	s.close()
	timed("close-ms", 1000, func() error { return o.Append(0, s.slices...) })
	timed("old-hit-µs", count, find(sample, 1))
	logtest.Must(b, o.Close())
	for name, dir := range dirs {
		files, _ := os.ReadDir(dir)
		for _, f := range files {
			info, _ := f.Info()
			figures[name+"-B/entry"] += float64(info.Size()) / float64(count*each)
		}
	}
	for unit, figure := range figures {
		b.ReportMetric(figure, unit)
	}
}

// BenchmarkStart opens as many files and keys as 480 million orders of 750 bytes have. The values are empty: a start reads none of them.
func BenchmarkStart(b *testing.B) {
	const batches, files, keys = 89, 64, 5_400_000/256 + 5_400_000/512
	recent, requests := wal.Dir(b.TempDir()), wal.Dir(b.TempDir())
	log, err := wal.Open(requests, wal.Skip)
	for i := 0; i < batches*files && err == nil; i++ {
		entries := make([]wal.Entry, keys/files)
		for j := range entries {
			entries[j] = wal.Entry{Batch: uint64(i / files), Key: sha256.Sum256(fmt.Append(nil, i, j))}
		}
		err = log.Stage(entries)
	}
	logtest.Must(b, errors.Join(err, log.Close()))
	p, heap := newStory(b).Policy(), logtest.LiveHeap()
	var o *origins.Origins
	for b.Loop() {
		o, err = origins.Open(p, recent, requests)
		logtest.Must(b, err)
	}
	b.ReportMetric(float64(logtest.LiveHeap()-heap)/(1<<20), "heap-MiB")
	logtest.Must(b, o.Close())
}

// BenchmarkFill checks and stores the records of a batch that was skipped, in pages of about 2 MiB.
func BenchmarkFill(b *testing.B) {
	const pages, each = 30, 10_000
	origins.SetSegmentSize(b, 1<<18)
	s, chains := newStory(b), make([]mtc.Hash, pages+1)
	for i := range pages {
		s.slice(s.fresh(each)...)
		chains[i+1] = apply.ChainEntries(s.Policy(), chains[i], s.slices[i].Change.Records...)
	}
	s.close()
	for b.Loop() {
		o, err := origins.Open(s.Policy(), wal.Dir(b.TempDir()), wal.Dir(b.TempDir()))
		logtest.Must(b, err)
		s.skip(o, 0)
		for i := pages - 1; i >= 0; i-- {
			page := &apply.Page{Opening: s.Opening(), Before: chains[i], Records: s.slices[i].Change.Records}
			left, _ := o.Gap().Less(s.Policy(), s.Window(), page)
			logtest.Must(b, o.Fill(o.Gap(), left, page))
		}
		logtest.Must(b, o.Close())
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*pages*each), "µs/entry")
}
