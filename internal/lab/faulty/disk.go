package faulty

import (
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/wal"
)

// A disk is a real directory that can be slow, full, or lose power. Writes go
// straight through, so that a plain kill keeps them as the page cache would,
// and the disk remembers how to take back each one that has not been synced.
type disk struct {
	wal.FS
	// settings returns the current faults. It blocks at a breakpoint.
	settings func() Settings

	mu    sync.Mutex           // held during every change, and for good after a power cut
	files map[string]*unsynced // by present name
	names []func() error       // undo the unsynced creations and renames, oldest first
}

// unsynced is the writes to one file since its last sync, oldest first.
type unsynced struct {
	writes []write
	synced int // how many writes came before them
}

type write struct {
	offset, length int64
	oldSize        int64  // of the file
	old            []byte // what it overwrote
}

func newDisk(inner wal.FS, settings func() Settings) *disk {
	return &disk{FS: inner, settings: settings, files: map[string]*unsynced{}}
}

// change runs op, unless it needs space and there is none.
func (d *disk) change(needsSpace bool, op func() error) error {
	if d.settings().DiskFull && needsSpace {
		return syscall.ENOSPC
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return op()
}

func (d *disk) Create(name string) (f wal.File, err error) {
	err = d.change(true, func() error {
		inner, err := d.FS.Create(name)
		if err == nil {
			f = d.track(name, inner)
			d.names = append(d.names, func() error { return d.FS.Remove(name) })
		}
		return err
	})
	return f, err
}

func (d *disk) Open(name string) (wal.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	inner, err := d.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return d.track(name, inner), nil
}

func (d *disk) track(name string, inner wal.File) wal.File {
	if d.files[name] == nil {
		d.files[name] = new(unsynced)
	}
	return file{inner, d, d.files[name]}
}

func (d *disk) Rename(from, to string) error {
	return d.change(false, func() error {
		if err := d.FS.Rename(from, to); err != nil {
			return err
		}
		if u := d.files[from]; u != nil {
			d.files[to] = u
			delete(d.files, from)
		}
		d.names = append(d.names, func() error { return d.FS.Rename(to, from) })
		return nil
	})
}

// Remove is durable at once, which a real disk is free to make it.
func (d *disk) Remove(name string) error {
	return d.change(false, func() error {
		delete(d.files, name)
		return d.FS.Remove(name)
	})
}

func (d *disk) Sync() error {
	time.Sleep(d.settings().SyncDelay)
	return d.change(false, func() error {
		err := d.FS.Sync()
		if err == nil {
			d.names = nil
		}
		return err
	})
}

type file struct {
	wal.File
	disk     *disk
	unsynced *unsynced
}

func (f file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.disk.change(true, func() error {
		size, err := f.Size()
		if err != nil {
			return err
		}
		old := make([]byte, max(0, min(int64(len(p)), size-offset)))
		if _, err := f.ReadAt(old, offset); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		f.unsynced.writes = append(f.unsynced.writes, write{offset, int64(len(p)), size, old})
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, err
}

// Truncate is durable at once.
func (f file) Truncate(size int64) error {
	return f.disk.change(false, func() error {
		f.unsynced.writes = slices.DeleteFunc(f.unsynced.writes, func(w write) bool { return w.offset >= size })
		return f.File.Truncate(size)
	})
}

// Sync covers the writes that came before it. Other files stay writable meanwhile.
func (f file) Sync() error {
	f.disk.mu.Lock()
	covered := f.unsynced.synced + len(f.unsynced.writes)
	f.disk.mu.Unlock()
	time.Sleep(f.disk.settings().SyncDelay)
	if err := f.File.Sync(); err != nil {
		return err
	}
	return f.disk.change(false, func() error {
		u := f.unsynced
		n := min(max(covered-u.synced, 0), len(u.writes))
		u.writes, u.synced = u.writes[n:], u.synced+n
		return nil
	})
}

// cutPower takes back all that is unsynced, except that the oldest such write
// to each file is torn in half. The disk never answers again.
func (d *disk) cutPower() (Loss, error) {
	d.mu.Lock()
	loss := Loss{Names: len(d.names)}
	var errs []error
	for name, u := range d.files {
		lost, err := d.takeBack(name, u.writes)
		loss.Bytes += lost
		errs = append(errs, err)
	}
	for _, undo := range slices.Backward(d.names) {
		if err := undo(); !errors.Is(err, syscall.ENOENT) { // unless removed since
			errs = append(errs, err)
		}
	}
	return loss, errors.Join(errs...)
}

func (d *disk) takeBack(name string, writes []write) (lost int64, err error) {
	f, err := d.FS.Open(name)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	for i, w := range slices.Backward(writes) {
		var kept int64
		size := w.oldSize
		if i == 0 {
			kept = w.length / 2
			size = max(size, w.offset+kept)
		}
		_, err := f.WriteAt(w.old[min(kept, int64(len(w.old))):], w.offset+kept)
		if err := errors.Join(err, f.Truncate(size)); err != nil {
			return lost, err
		}
		lost += w.length - kept
	}
	return lost, nil
}
