package observe

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// filesInBudget sets the size of a file of notes, and so how much is pruned at a time.
	filesInBudget = 16
	// window is how far back compression looks, and what a reader must hold.
	window = 128 << 10
	// maxOpen is more than the batches whose requests can be in hand at once, as a rule.
	maxOpen = 16

	// mendable is how long after its check a request may be entered again, even past its lifetime.
	mendable = 8 * time.Hour

	notesMark         = ".notes"
	extension         = ".v2.jsonl.zst"
	unmarkedExtension = ".v1.jsonl.zst"
)

// A series is one batch's evidence, or its notes.
type series struct {
	batch uint64
	notes bool
}

// A file holds some of a series. Each run of the operator, and each failed write,
// begins a new one, so only a file's end can be torn.
type file struct {
	series
	stamp    int64
	size     int64
	unmarked bool      // it has the first format
	out      disk.File // while it is appended to
	slot     int       // of its latest mark, meanwhile
}

func (f *file) path(dir string) string {
	name := fmt.Sprintf("%d-%d", f.batch, f.stamp)
	if f.notes {
		name += notesMark
	}
	if f.unmarked {
		return filepath.Join(dir, name+unmarkedExtension)
	}
	return filepath.Join(dir, name+extension)
}

// listFiles returns the files in dir, oldest first.
func listFiles(dir string) ([]*file, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var files []*file
	for _, entry := range entries {
		f := &file{series: series{notes: strings.Contains(entry.Name(), notesMark)}, unmarked: strings.HasSuffix(entry.Name(), unmarkedExtension)}
		if _, err := fmt.Sscanf(entry.Name(), "%d-%d", &f.batch, &f.stamp); err != nil || filepath.Base(f.path(dir)) != entry.Name() {
			continue
		}
		if info, err := entry.Info(); err == nil { // or it has just been pruned
			f.size = info.Size()
			files = append(files, f)
		}
	}
	slices.SortFunc(files, byAge)
	return files, nil
}

func byAge(a, b *file) int {
	return cmp.Or(cmp.Compare(a.batch, b.batch), cmp.Compare(a.stamp, b.stamp))
}

// files is the folder as its one writer sees it.
type files struct {
	disk    disk.Disk
	dir     string
	policy  atomic.Pointer[policy.Policy] // the one in force
	budget  int64                         // for notes
	shed    atomic.Int64                  // of the budget, for want of disk
	size    atomic.Int64                  // of all
	windows atomic.Uint64                 // that are known to be published

	all     []*file // oldest first
	current map[series]*file
	padding map[uint64]*padding // by batch, of what this run has written
	domain  func(name string) uint64
	encoder *zstd.Encoder
	text    []byte
	frame   []byte
}

func openFiles(d disk.Disk, dir string, p *policy.Policy, budget int64, domain func(string) uint64) (*files, error) {
	if err := d.MakeDir(dir, 0o700); err != nil {
		return nil, err
	}
	all, err := listFiles(dir)
	if err != nil {
		return nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
		zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window), zstd.WithSingleSegment(false))
	if err != nil {
		return nil, err
	}
	s := &files{disk: d, dir: dir, budget: budget, all: all, current: make(map[series]*file), encoder: encoder}
	s.padding, s.domain = make(map[uint64]*padding), domain
	s.policy.Store(p)
	for _, f := range all {
		s.size.Add(f.size)
	}
	return s, nil
}

// append adds one frame to a series, and syncs it unless it is of notes.
func (s *files) append(to series, seen []*Observation) error {
	s.text = s.text[:0]
	padded, due := cmp.Or(s.padding[to.batch], new(padding)), 0
	for _, o := range seen {
		if !to.notes { // which Note has cut
			var own int
			o, own = padded.fit(o, s.domain)
			due += own
		}
		s.text = o.appendLine(s.text)
	}
	s.frame = s.encoder.EncodeAll(s.text, s.frame[:0])
	f := s.current[to]
	var err error
	if f == nil {
		f, err = s.create(to, s.frame)
	} else if err = s.extend(f, s.frame); err != nil {
		s.finish(f)
	}
	if err != nil {
		return err
	}
	if !to.notes {
		padded.add(len(s.frame) - due)
		s.padding[to.batch] = padded
	} else if f.size > s.budget/filesInBudget {
		s.finish(f)
	}
	return nil
}

// create begins a file with one frame. Evidence gets its name only once it is synced, so no crash leaves it a bad header.
func (s *files) create(of series, frame []byte) (*file, error) {
	if len(s.current) == maxOpen {
		s.finish(s.all[slices.IndexFunc(s.all, func(f *file) bool { return f.out != nil })])
	}
	f := &file{series: of, stamp: time.Now().UnixNano(), size: headerSize + int64(len(frame))}
	out, err := s.disk.Open(filepath.Join(s.dir, disk.TempPrefix+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if _, err = out.WriteAt(append(encodeHeader(f.size), frame...), 0); err == nil && of.notes {
		err = os.Rename(out.Name(), f.path(s.dir))
	} else if err == nil {
		err = s.disk.Install(out, f.path(s.dir))
	}
	if err != nil {
		_, _, _ = out.Close(), os.Remove(out.Name()), os.Remove(f.path(s.dir))
		return nil, err
	}
	at, _ := slices.BinarySearchFunc(s.all, f, byAge)
	f.out, s.current[of], s.all = out, f, slices.Insert(s.all, at, f)
	s.size.Add(f.size)
	return f, nil
}

// extend adds a frame to a file, and then moves its mark.
func (s *files) extend(f *file, frame []byte) error {
	_, err := f.out.WriteAt(frame, f.size)
	if err == nil && !f.notes {
		err = f.out.Sync()
	}
	if err != nil {
		_ = f.out.Truncate(f.size) // What stays is past the mark.
		return err
	}
	f.size, f.slot = f.size+int64(len(frame)), 1-f.slot
	s.size.Add(int64(len(frame)))
	return writeMark(f.out, f.slot, f.size)
}

// recover tidies up after a crash.
func (s *files) recover() error {
	unnamed, err := fs.Glob(os.DirFS(s.dir), disk.TempPrefix+"*")
	for _, name := range unnamed {
		err = errors.Join(err, os.Remove(filepath.Join(s.dir, name)))
	}
	for _, f := range s.all {
		if f.notes || f.unmarked {
			continue
		}
		if failure := settle(s.disk, f.path(s.dir), f.size); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", f.path(s.dir), failure))
		}
	}
	return err
}

// finish appends no more to a file.
func (s *files) finish(f *file) {
	if f.out != nil {
		_ = f.out.Close() // all that must last has been synced
		f.out = nil
		delete(s.current, f.series)
	}
}

func (s *files) close() {
	for _, f := range s.current {
		s.finish(f)
	}
}

// deleted reports whether somebody has removed a file that is being appended to.
func (s *files) deleted(f *file) bool {
	if f.out == nil {
		return false
	}
	_, err := os.Stat(f.path(s.dir))
	return errors.Is(err, fs.ErrNotExist)
}

// lateEntries returns how many batches past its lifetime a request may be entered again.
func lateEntries(p *policy.Policy) uint64 { return 2 + uint64(mendable/p.Period) }

// prune removes the files that are deleted or of no live certificate, and the oldest
// notes while they are over budget. Evidence is never removed to make room.
func (s *files) prune() (err error) {
	excess, now := s.shed.Load()-s.budget, time.Now()
	for _, f := range s.all {
		if f.notes {
			excess += f.size
		}
	}
	maps.DeleteFunc(s.padding, func(batch uint64, _ *padding) bool { return batch+maxOpen < s.policy.Load().OpenBatch(now) })
	s.all = slices.DeleteFunc(s.all, func(f *file) bool {
		p := s.policy.Load()
		last := f.batch + p.At(f.batch).Lifetime + lateEntries(p)
		// The clock may be wrong, so the newest window must have let go of the batch too.
		live := now.Before(p.NotAfter(last)) || s.windows.Load() <= last+uint64(p.WindowLength)
		if live && (!f.notes || excess <= 0) && !s.deleted(f) {
			return false
		}
		s.finish(f)
		if removal := os.Remove(f.path(s.dir)); !errors.Is(removal, fs.ErrNotExist) {
			err = errors.Join(err, removal)
		}
		if f.notes {
			excess -= f.size
		}
		s.size.Add(-f.size)
		return true
	})
	return err
}
