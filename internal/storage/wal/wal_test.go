package wal_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

func newDisk(seed int) *simdisk.Disk { return simdisk.New(rand.New(rand.NewPCG(uint64(seed), 0))) }

func key(id int) mtc.Hash {
	k := mtc.Hash{1}
	binary.BigEndian.PutUint64(k[1:], uint64(id))
	return k
}

func idOf(e wal.Entry) int { return int(binary.BigEndian.Uint64(e.Key[1:])) }

// entry returns an entry whose key and data follow from its id.
func entry(id int, batch uint64) wal.Entry {
	return wal.Entry{Batch: batch, Key: key(id), Tag: uint8(id), Data: bytes.Repeat([]byte{byte(id)}, id%40)}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// replay opens the log and returns the ids of its entries, having checked their data.
func replay(fs wal.FS) (log *wal.Log, ids []int, err error) {
	log, err = wal.Open(fs, func(e wal.Entry, load func() ([]byte, error)) (err error) {
		ids = append(ids, idOf(e))
		if e.Data, err = load(); err != nil {
			return err
		}
		if want := entry(idOf(e), 0); e.Tag != want.Tag || !bytes.Equal(e.Data, want.Data) {
			return fmt.Errorf("entry %d was replayed with tag %d and data %x", idOf(e), e.Tag, e.Data)
		}
		return nil
	})
	return log, ids, err
}

func open(t testing.TB, fs wal.FS, want ...int) *wal.Log {
	t.Helper()
	log, got, err := replay(fs)
	must(t, err)
	if !slices.Equal(got, want) {
		t.Fatalf("replayed %v, want %v", got, want)
	}
	return log
}

func commit(t testing.TB, log *wal.Log, batch uint64, ids ...int) {
	t.Helper()
	var entries []wal.Entry
	for _, id := range ids {
		entries = append(entries, entry(id, batch))
	}
	must(t, log.Commit(entries))
}

func TestReplayAndRead(t *testing.T) {
	fs := wal.Dir(t.TempDir())
	log := open(t, fs)
	must(t, log.Stage([]wal.Entry{entry(1, 0)}))
	commit(t, log, 0, 2, 3)
	commit(t, log, 0)
	commit(t, log, 0, 40) // no data
	must(t, log.Stage([]wal.Entry{entry(5, 1)}))
	commit(t, log, 1, 6)
	must(t, log.Close())
	if log.Commit([]wal.Entry{entry(7, 1)}) == nil {
		t.Error("a closed log took a write")
	}

	log = open(t, fs, 1, 2, 3, 40, 5, 6)
	commit(t, log, 1, 7)
	for _, id := range []int{1, 2, 3, 40, 5, 6, 7} {
		if got, err := log.Read(key(id)); err != nil || !bytes.Equal(got, entry(id, 0).Data) {
			t.Errorf("Read(%d) = %x, %v", id, got, err)
		}
	}
	must(t, log.Commit([]wal.Entry{{Data: []byte("not indexed")}}))
	for _, k := range []mtc.Hash{key(8), {}} {
		if _, err := log.Read(k); !errors.Is(err, wal.ErrNotFound) {
			t.Errorf("Read(%v): %v, want ErrNotFound", k, err)
		}
	}
}

func TestReplayErrorStopsOpen(t *testing.T) {
	disk := newDisk(0)
	commit(t, open(t, disk), 0, 1)
	refusal := errors.New("refused")
	if _, err := wal.Open(disk, func(wal.Entry, func() ([]byte, error)) error { return refusal }); !errors.Is(err, refusal) {
		t.Fatalf("Open: %v", err)
	}
}

// A parcel that a proposal lists after it was settled is written again, for that slice alone.
func TestASecondCopyDoesNotShortenAnEntrysLife(t *testing.T) {
	disk := newDisk(0)
	log := open(t, disk)
	commit(t, log, 71, 1)
	commit(t, log, 72, 2)
	commit(t, log, 17, 1)
	commit(t, log, 73, 3)
	must(t, log.Prune(71))
	for _, log := range []*wal.Log{log, open(t, disk, 1, 2, 1, 3)} {
		_, err := log.Read(key(1))
		must(t, err)
	}
}

func TestPrune(t *testing.T) {
	disk := newDisk(0)
	log := open(t, disk)
	commit(t, log, 0, 1, 2)
	must(t, log.Stage([]wal.Entry{entry(3, 0)}))
	must(t, log.Stage([]wal.Entry{entry(4, 2)}))
	commit(t, log, 1, 5, 1) // entry 1 again, to outlive its first file
	commit(t, log, 0, 6)    // a straggler shares the file of batch 1
	commit(t, log, 2, 7)

	must(t, log.Prune(1))
	if _, err := log.Read(key(2)); !errors.Is(err, wal.ErrNotFound) {
		t.Errorf("Read of a pruned entry: %v", err)
	}
	_, err := log.Read(key(1))
	must(t, err)
	log = open(t, disk, 4, 5, 1, 6, 7)
	must(t, log.Prune(2))
	log = open(t, disk, 4, 7)
	must(t, log.Prune(100))
	commit(t, log, 2, 8)
	open(t, disk, 7, 8)
}

// The damage shows that the first segment is not read.
func TestOneBatchFillsSeveralSegments(t *testing.T) {
	dir := t.TempDir()
	log := open(t, wal.Dir(dir))
	must(t, log.Commit([]wal.Entry{{Key: key(1), Data: make([]byte, 64<<20)}}))
	commit(t, log, 0, 2)
	f, err := wal.Dir(dir).Open("000000000001-000000000000.wal")
	must(t, err)
	_, err = f.WriteAt([]byte{1}, 1<<20)
	must(t, errors.Join(err, f.Close()))

	log, err = wal.Open(wal.Dir(dir), wal.Skip)
	must(t, err)
	_, err = log.Read(key(2))
	must(t, err)
	_, err = log.Read(key(1))
	wantDamaged(t, err, "000000000001")
}

// stalledFS holds up the creation of one file.
type stalledFS struct {
	wal.FS
	stalled, resume chan struct{}
}

func (fs *stalledFS) Create(name string) (wal.File, error) {
	select {
	case fs.stalled <- struct{}{}:
		<-fs.resume
	default:
	}
	return fs.FS.Create(name)
}

func TestCommitOvertakesStage(t *testing.T) {
	fs := &stalledFS{newDisk(0), make(chan struct{}, 1), make(chan struct{})}
	log := open(t, fs)
	staged := make(chan error)
	go func() { staged <- log.Stage([]wal.Entry{entry(1, 0)}) }()
	<-fs.stalled
	fs.stalled <- struct{}{} // full, so no other Create stalls
	commit(t, log, 0, 2)
	commit(t, log, 1, 3)
	must(t, log.Prune(1))
	close(fs.resume)
	must(t, <-staged)
	open(t, fs, 1, 3)
}

func TestConcurrentUse(t *testing.T) {
	const writers, each, keep = 4, 200, 50
	disk := newDisk(0)
	log := open(t, disk)
	var wg sync.WaitGroup
	for w := range writers {
		write := []func([]wal.Entry) error{log.Commit, log.Stage}[w%2]
		wg.Go(func() {
			for i := range each {
				e := entry(w*each+i, uint64(i))
				if err := errors.Join(write([]wal.Entry{e}), log.Prune(uint64(min(i, each-keep)))); err != nil {
					t.Error(err)
				}
				got, err := log.Read(e.Key)
				if pruned := errors.Is(err, wal.ErrNotFound) && i < each-keep; !pruned && (err != nil || !bytes.Equal(got, e.Data)) {
					t.Errorf("Read(%d) = %x, %v", idOf(e), got, err)
				}
			}
		})
	}
	wg.Wait()
	disk.Crash()
	_, ids, err := replay(disk)
	must(t, err)
	if kept := slices.DeleteFunc(ids, func(id int) bool { return id%each < each-keep }); len(kept) != writers*keep {
		t.Errorf("%d entries of live batches survived, want %d", len(kept), writers*keep)
	}
}

func BenchmarkOpenGigabyte(b *testing.B) {
	for _, size := range []int{1 << 10, 256 << 10} {
		b.Run(fmt.Sprint("entry=", size), func(b *testing.B) {
			fs := wal.Dir(b.TempDir())
			log := open(b, fs)
			entries, data := make([]wal.Entry, (64<<20)/size), make([]byte, size)
			for batch := range 16 {
				for i := range entries {
					entries[i] = wal.Entry{Batch: uint64(batch), Key: key(batch<<20 + i), Data: data}
				}
				must(b, log.Commit(entries))
			}
			b.SetBytes(1 << 30)
			for b.Loop() {
				_, err := wal.Open(fs, wal.Skip)
				must(b, err)
			}
		})
	}
}

func BenchmarkCommit(b *testing.B) {
	log := open(b, wal.Dir(b.TempDir()))
	for b.Loop() {
		must(b, log.Commit([]wal.Entry{{Data: make([]byte, 200)}}))
	}
}

// BenchmarkReadAmongManyFiles looks for keys that are not there, as each new order does.
func BenchmarkReadAmongManyFiles(b *testing.B) {
	const files, each = 100, 20_000
	log := open(b, wal.Dir(b.TempDir()))
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	before := heap()
	for f := range files {
		entries := make([]wal.Entry, each)
		for i := range entries {
			entries[i] = wal.Entry{Batch: uint64(f * 7 / files), Key: key(f*each + i)}
		}
		must(b, log.Stage(entries))
	}
	used := heap() - before
	for id := files * each; b.Loop(); id++ {
		if _, err := log.Read(key(id)); !errors.Is(err, wal.ErrNotFound) {
			b.Fatal(err)
		}
	}
	b.ReportMetric(used/(files*each), "B/entry")
}
