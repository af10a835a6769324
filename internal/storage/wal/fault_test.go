package wal_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/simdisk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// A history drives a log and remembers what it has promised.
type history struct {
	t      *testing.T
	name   string
	disk   *simdisk.Disk
	writes []*write
	below  uint64 // the highest argument of Prune
}

// A write is entries 2i and 2i+1, for its index i in the history.
type write struct {
	batch            uint64
	staged           bool
	promised, denied bool // that a replay has it, or does not
}

// run opens the log and takes the given number of steps, or stops at an error.
func (h *history) run(steps int) error {
	log, ids, err := replay(h.disk)
	if errors.Is(err, wal.ErrDamaged) {
		h.t.Fatalf("%s: a fault was taken for damage: %v", h.name, err)
	} else if err != nil {
		return err
	}
	h.audit(log, ids)
	for range steps {
		if err := h.step(log); err != nil {
			if before := h.disk.Mutations(); h.step(log) == nil || h.disk.Mutations() != before {
				h.t.Fatalf("%s: the log wrote again after %v", h.name, err)
			}
			return err
		}
	}
	return nil
}

func (h *history) step(log *wal.Log) (err error) {
	i := len(h.writes)
	w := &write{batch: uint64(i / 4), staged: i%5 == 2}
	h.writes = append(h.writes, w)
	entries := []wal.Entry{entry(2*i, w.batch), entry(2*i+1, w.batch)}
	if w.staged {
		err = log.Stage(entries)
	} else {
		err = log.Commit(entries)
	}
	if w.promised = err == nil; w.promised && i%13 == 12 {
		h.below = w.batch - 1
		err = log.Prune(h.below)
	}
	return err
}

// audit checks a replay against the promises, and makes its result a promise.
func (h *history) audit(log *wal.Log, ids []int) {
	for i, w := range h.writes {
		present := slices.Contains(ids, 2*i)
		data, err := log.Read(key(2 * i))
		switch {
		case present != slices.Contains(ids, 2*i+1):
			h.t.Fatalf("%s: half of write %d was replayed", h.name, i)
		case present && w.denied:
			h.t.Fatalf("%s: write %d came back", h.name, i)
		case !present && w.promised && w.batch >= h.below:
			h.t.Fatalf("%s: write %d was lost", h.name, i)
		case present != (err == nil), present && !bytes.Equal(data, entry(2*i, 0).Data):
			h.t.Fatalf("%s: write %d: replayed %v, but Read = %x, %v", h.name, i, present, data, err)
		}
		w.promised, w.denied = present, !present
	}
	if committed := slices.DeleteFunc(ids, func(id int) bool { return h.writes[id/2].staged }); !slices.IsSorted(committed) {
		h.t.Fatalf("%s: commits were replayed out of order: %v", h.name, committed)
	}
}

// finish demands that the mended disk works, through one more power cut.
func (h *history) finish() {
	h.disk.Fail(0, 0)
	h.disk.SetCapacity(-1)
	must(h.t, h.run(2))
	h.disk.Crash()
	must(h.t, h.run(0))
}

func TestEveryWriteFails(t *testing.T) {
	const steps = 15
	clean := &history{t: t, disk: newDisk(0)}
	must(t, clean.run(steps))
	for at := range clean.disk.Mutations() {
		for seed := range 24 {
			h := &history{t: t, name: fmt.Sprintf("mutation %d, seed %d", at, seed), disk: newDisk(seed)}
			h.disk.Fail(at, []int{1, math.MaxInt32}[seed%2])
			if h.run(steps) == nil {
				t.Fatalf("%s: the failure went unreported", h.name)
			}
			if seed%4 < 2 {
				h.disk.Crash()
			}
			h.finish()
		}
	}
}

// Here recovery is interrupted too, any number of times.
func TestRandomFaults(t *testing.T) {
	for seed := range 400 {
		r := rand.New(rand.NewPCG(uint64(seed), 1))
		h := &history{t: t, name: fmt.Sprint("seed ", seed), disk: simdisk.New(r)}
		for range 20 {
			h.disk.Fail(r.IntN(20), 1+r.IntN(3))
			h.disk.SetCapacity(h.disk.Used() + r.Int64N(2000))
			_ = h.run(r.IntN(6))
			if r.IntN(2) == 0 {
				h.disk.Crash()
			}
		}
		h.finish()
	}
}

func TestFullDisk(t *testing.T) {
	for capacity := range int64(1500) {
		h := &history{t: t, name: fmt.Sprint("capacity ", capacity), disk: newDisk(0)}
		h.disk.SetCapacity(capacity)
		if err := h.run(12); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("%s: %v, want ENOSPC", h.name, err)
		}
		must(t, h.run(0)) // opening takes no space
		h.finish()
	}
}

// sample returns a disk image with three segments and a staged file.
func sample(t testing.TB) (image simdisk.Snapshot, ids []int) {
	disk := newDisk(0)
	log := open(t, disk)
	commit(t, log, 0, 1, 2)
	commit(t, log, 0, 3)
	must(t, log.Stage([]wal.Entry{entry(4, 1)}))
	commit(t, log, 1, 5)
	commit(t, log, 2, 6)
	commit(t, log, 2, 7, 8)
	return disk.Snapshot(), []int{1, 2, 3, 4, 5, 6, 7, 8}
}

// altered returns a disk with one file of image changed, or for nil removed.
func altered(image simdisk.Snapshot, name string, data []byte) *simdisk.Disk {
	image = maps.Clone(image)
	if image[name] = data; data == nil {
		delete(image, name)
	}
	disk := newDisk(0)
	disk.Restore(image)
	return disk
}

func wantDamaged(t *testing.T, err error, name string) {
	t.Helper()
	if !errors.Is(err, wal.ErrDamaged) || !strings.Contains(err.Error(), name) {
		t.Fatalf("got %v, want ErrDamaged for %s", err, name)
	}
}

func TestEveryBitFlip(t *testing.T) {
	const marksStart, marksEnd = 16, 40
	image, ids := sample(t)
	for name, data := range image {
		for bit := range 8 * len(data) {
			flipped := slices.Clone(data)
			flipped[bit/8] ^= 1 << (bit % 8)
			if disk := altered(image, name, flipped); bit/8 >= marksStart && bit/8 < marksEnd {
				open(t, disk, ids...) // the other mark serves
			} else {
				_, _, err := replay(disk)
				wantDamaged(t, err, name)
			}
		}
	}
}

// Open does not read the entries of old files, so their damage must show in Read.
func TestUnreadDamageIsNeverAbsence(t *testing.T) {
	image, ids := sample(t)
	late := 0
	for name, data := range image {
		for bit := range 8 * len(data) {
			flipped := slices.Clone(data)
			flipped[bit/8] ^= 1 << (bit % 8)
			listed := 0
			log, err := wal.Open(altered(image, name, flipped), func(wal.Entry, func() ([]byte, error)) error { listed++; return nil })
			if err != nil {
				wantDamaged(t, err, name)
				continue
			}
			for _, id := range ids {
				if got, err := log.Read(key(id)); err != nil {
					wantDamaged(t, err, name)
					late++
				} else if listed != len(ids) || !bytes.Equal(got, entry(id, 0).Data) {
					t.Fatalf("%s, bit %d: %d entries are listed, and entry %d is %x", name, bit, listed, id, got)
				}
			}
		}
	}
	if late == 0 {
		t.Error("Open has read every entry")
	}
}

// A backup that copies the files one by one may catch a segment before its end.
func TestAnEarlierCopyOfASealedSegment(t *testing.T) {
	disk := newDisk(0)
	log := open(t, disk)
	commit(t, log, 0, 1)
	const name = "000000000001-000000000000.wal"
	earlier := disk.Snapshot()[name]
	commit(t, log, 0, 2)
	commit(t, log, 1, 3)
	_, err := wal.Open(altered(disk.Snapshot(), name, earlier), wal.Skip)
	wantDamaged(t, err, name)
}

func TestEveryTruncation(t *testing.T) {
	image, _ := sample(t)
	for name, data := range image {
		for size := range data {
			_, err := wal.Open(altered(image, name, data[:size]), wal.Skip)
			wantDamaged(t, err, name)
		}
	}
}

func TestMissingSegment(t *testing.T) {
	image, _ := sample(t)
	const name = "000000000002-000000000000.wal"
	_, _, err := replay(altered(image, name, nil))
	wantDamaged(t, err, name)
}

func TestDamageAfterOpen(t *testing.T) {
	disk := newDisk(0)
	log := open(t, disk)
	commit(t, log, 0, 9)
	names, _ := disk.List()
	f, err := disk.Open(names[0])
	must(t, err)
	_, err = f.WriteAt([]byte{0}, disk.Used()-1)
	must(t, err)
	_, err = log.Read(key(9))
	wantDamaged(t, err, names[0])
}

// Whatever the newest segment holds, Open reports damage or is repeatable.
func FuzzOpen(f *testing.F) {
	image, _ := sample(f)
	const name = "000000000003-000000000000.wal"
	f.Add(image[name])
	f.Add(slices.Concat(image[name], image[name][40:90]))
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := altered(image, name, data)
		var counts [2]int
		for i := range counts {
			if _, err := wal.Open(disk, func(wal.Entry, func() ([]byte, error)) error { counts[i]++; return nil }); err != nil {
				wantDamaged(t, err, ".wal") // Its index may contradict the segment before.
			}
			disk.Crash()
		}
		if counts[0] != counts[1] {
			t.Errorf("replayed %d entries and then %d", counts[0], counts[1])
		}
	})
}
