package driver

import (
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// A meter counts the bytes that are read from a directory.
type meter struct {
	wal.FS
	read *atomic.Int64
}

type meteredFile struct {
	wal.File
	read *atomic.Int64
}

func (m meter) Open(name string) (wal.File, error) {
	f, err := m.FS.Open(name)
	return meteredFile{f, m.read}, err
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

// evict drops a directory's files from the page cache, and returns their size.
func evict(b *testing.B, dir string) (size int64) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	check(b, err)
	for _, path := range paths {
		f, err := os.Open(path)
		check(b, err)
		info, err := f.Stat()
		check(b, err)
		size += info.Size()
		check(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		check(b, f.Close())
	}
	return size
}

// BenchmarkRestart opens a log with all the batches that are kept, of 250,000
// each, at the worst moment: just before a close. Cold is as after a power loss.
func BenchmarkRestart(b *testing.B) {
	const batches, size = 8, 250_000
	dir := b.TempDir()
	written := writeBatches(b, wal.Dir(dir), batches, size)
	config := written.Config
	stored := evict(b, dir)
	for _, cache := range []string{"cold", "warm"} {
		b.Run(cache, func(b *testing.B) {
			fs := meter{wal.Dir(dir), new(atomic.Int64)}
			for b.Loop() {
				b.StopTimer()
				if runtime.GC(); cache == "cold" {
					evict(b, dir)
				}
				b.StartTimer()
				n, log, err := Open(config, fs, config.Policy.Start)
				check(b, err)
				check(b, log.Close())
				if o, _ := n.Pending(written.request(size - 1).ID(config.Policy)); o.Yes != config.Policy.Members() {
					b.Fatalf("the last request is back with a yes from %v only", o.Yes)
				}
			}
			b.ReportMetric(float64(stored)/1e6, "MB-stored")
			b.ReportMetric(float64(fs.read.Load())/1e6/float64(b.N), "MB-read/op")
		})
	}
}
