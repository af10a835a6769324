package kv

import (
	"io"
	"os"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// A guard is Pebble's file system. Pebble ends the process if its log or manifest cannot be written, and
// tries a table again for ever. So from the first failure on, a guard leaves the disk as a crash would, and
// lets Pebble believe that all is well: new files are in memory, and other changes are dropped.
type guard struct {
	vfs.FS
	disk   disk.Disk
	memory *vfs.MemFS
	failed atomic.Pointer[error]
	// Pebble is shown the unlisted names beside the directory's, and not the hidden ones.
	unlisted, hidden []string
}

func newGuard(d disk.Disk, failure error) *guard {
	g := &guard{FS: vfs.Default, disk: d, memory: vfs.NewMem()}
	g.fail(failure)
	return g
}

func (g *guard) fail(err error) {
	if err != nil {
		g.failed.CompareAndSwap(nil, &err)
	}
}

func (g *guard) failure() error {
	if err := g.failed.Load(); err != nil {
		return *err
	}
	return nil
}

// change reports whether it has made a change to the disk.
func (g *guard) change(do func() error) bool {
	err := g.failure()
	if err == nil {
		err = do()
	}
	g.fail(err)
	return err == nil
}

func (g *guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f := &file{guard: g, isTable: isTable(name)}
	if g.change(func() error { return f.create(name) }) {
		return f, nil
	}
	return g.memory.Create(g.PathBase(name), category)
}

// A remover deletes what Pebble no longer needs. It passes for an archiver, so that Pebble keeps no spent log to write
// over: a log must have nothing after its last write, and an opening compares each with its twin.
type remover struct {
	pebble.DeleteCleaner
	archiver
}

// An archiver is one level down, and so gives only the method by which Pebble knows it.
type archiver struct{ pebble.ArchiveCleaner }

func (g *guard) OpenDir(name string) (vfs.File, error) {
	f := &file{guard: g}
	if g.change(func() error { return f.open(name, os.O_RDONLY) }) {
		return f, nil
	}
	return g.memory.OpenDir("/")
}

func (g *guard) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f, err := g.memory.Open(g.PathBase(name)); err == nil {
		return f, nil
	}
	return g.FS.Open(name, options...)
}

func (g *guard) Stat(name string) (vfs.FileInfo, error) {
	if info, err := g.memory.Stat(g.PathBase(name)); err == nil {
		return info, nil
	}
	return g.FS.Stat(name)
}

func (g *guard) Remove(name string) error {
	if g.failure() == nil {
		return g.remove(name)
	}
	return g.memory.RemoveAll(g.PathBase(name))
}

func (g *guard) remove(name string) error {
	if err := removeTwin(g.disk, name); err != nil {
		return err
	}
	return os.Remove(name)
}

func (g *guard) List(dir string) ([]string, error) {
	names, err := g.FS.List(dir)
	return append(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(g.hidden, name) }), g.unlisted...), err
}

func (g *guard) Rename(old, name string) error {
	g.change(func() error { return os.Rename(old, name) })
	return nil
}

func (g *guard) MkdirAll(string, os.FileMode) error { return nil }

func (g *guard) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// A file is one that Pebble appends to, or a directory. Only a table is read back.
type file struct {
	vfs.File // for reading
	guard    *guard
	out      disk.File
	size     int64
	isTable  bool
	twin     *twin  // or nil
	pending  []byte // of a table, which nobody reads until it is synced
}

// tableChunk is how much of a table is written at once. Pebble gives it in blocks of 4 KiB,
// and the kernel takes several times as long over those.
const tableChunk = 256 << 10

func (f *file) create(name string) (err error) {
	if err := removeTwin(f.guard.disk, name); err != nil {
		return err
	}
	if err := f.open(name, os.O_RDWR|os.O_CREATE|os.O_TRUNC); err != nil || !hasTwin(name) {
		return err
	}
	if f.twin, err = newTwin(f.guard.disk, name); err != nil {
		_ = f.Close() // Nothing was written.
	}
	return err
}

func (f *file) open(name string, flag int) (err error) {
	if f.out, err = f.guard.disk.Open(name, flag, 0o600); err != nil {
		return err
	}
	if f.File, err = vfs.Default.Open(name); err != nil {
		_ = f.out.Close() // Nothing was written.
	}
	return err
}

// change lets Pebble know if a table has failed. It then writes that again, to memory.
func (f *file) change(do func() error) error {
	if !f.guard.change(do) && f.isTable {
		return f.guard.failure()
	}
	return nil
}

func (f *file) Write(p []byte) (int, error) {
	if !f.isTable {
		return len(p), f.write(p)
	}
	if f.pending = append(f.pending, p...); len(f.pending) < tableChunk {
		return len(p), nil
	}
	return len(p), f.flush()
}

func (f *file) flush() error {
	chunk := f.pending
	if f.pending = chunk[:0]; len(chunk) == 0 {
		return nil
	}
	return f.write(chunk)
}

func (f *file) write(p []byte) error {
	err := f.change(func() error {
		if _, err := f.out.WriteAt(p, f.size); err != nil || f.twin == nil {
			return err
		}
		return f.twin.append(p)
	})
	f.size += int64(len(p))
	return err
}

func (f *file) Sync() error {
	if err := f.flush(); err != nil {
		return err
	}
	return f.change(func() error {
		if err := f.out.Sync(); err != nil || f.twin == nil {
			return err
		}
		if err := f.twin.markSynced(); err != nil || !f.isTable {
			return err
		}
		return f.twin.Sync()
	})
}

func (f *file) SyncData() error              { return f.Sync() }
func (f *file) SyncTo(int64) (bool, error)   { return false, nil }
func (f *file) Preallocate(_, _ int64) error { return nil }

// Close drops what is pending, since Pebble syncs each table that it keeps.
func (f *file) Close() error {
	if f.guard.fail(f.out.Close()); f.twin != nil {
		f.guard.fail(f.twin.Close())
	}
	return f.File.Close()
}
