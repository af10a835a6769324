package simdisk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
)

// An inode is a file's contents.
type inode struct {
	data    []byte  // as programs see it
	durable []byte  // as of the last Sync
	dirty   []write // since the last Sync
}

// A write puts data at offset, or with truncate set makes offset the size.
type write struct {
	offset   int
	data     []byte
	truncate bool
}

func (w write) apply(b []byte) []byte {
	if end := w.offset + len(w.data); end > len(b) {
		b = append(b, make([]byte, end-len(b))...)
	}
	if w.truncate {
		return b[:w.offset]
	}
	copy(b[w.offset:], w.data)
	return b
}

func (n *inode) write(w write) {
	n.data = w.apply(n.data)
	n.dirty = append(n.dirty, w)
}

// flushSome stores an arbitrary part of the unsynced writes and forgets the
// rest. A later write may survive an earlier one, which leaves a hole.
func (n *inode) flushSome(r *rand.Rand) {
	for _, w := range n.dirty {
		cut := r.IntN(len(w.data) + 1)
		switch r.IntN(6) {
		case 0, 1: // lost
			continue
		case 2: // only its start
			w.data = w.data[:cut]
		case 3: // only its end
			w.offset, w.data = w.offset+cut, w.data[cut:]
		}
		n.durable = w.apply(n.durable)
	}
	n.dirty = nil
}

// A file is an open inode. It implements [wal.File].
type file struct {
	disk  *Disk
	name  string
	inode *inode
	boot  int
}

// do runs op under the disk's lock, unless the disk has crashed since Open.
func (f *file) do(op func() error) error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.boot != f.disk.boots {
		return ErrPowerCut
	}
	return op()
}

func (f *file) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.do(func() error {
		n, err = bytes.NewReader(f.inode.data).ReadAt(b, offset)
		f.disk.rot.spoil(f.name, b[:n], offset)
		return err
	})
	return n, err
}

func (f *file) Size() (size int64, err error) {
	err = f.do(func() error {
		size = int64(len(f.inode.data))
		return nil
	})
	return size, err
}

func (f *file) WriteAt(b []byte, offset int64) (n int, err error) {
	d := f.disk
	err = f.do(func() error {
		whole, err := d.mutate("write")
		if n = len(b); !whole {
			n = d.rand.IntN(n + 1)
		}
		if d.capacity >= 0 {
			room := int64(len(f.inode.data)) - offset + max(d.capacity-d.used(), 0)
			if int64(n) > room {
				n, err = int(max(room, 0)), fmt.Errorf("simdisk: write: %w", syscall.ENOSPC)
			}
		}
		if n > 0 {
			f.inode.write(write{offset: int(offset), data: slices.Clone(b[:n])})
		}
		return err
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.do(func() error {
		effect, err := f.disk.mutate("truncate")
		if effect {
			f.inode.write(write{offset: int(size), truncate: true})
		}
		return err
	})
}

// Sync, when it fails, behaves as on Linux: what it did not store can still be
// read until the next crash, and no later Sync will store it.
func (f *file) Sync() error {
	return f.do(func() error {
		whole, err := f.disk.mutate("sync")
		if !whole {
			f.inode.flushSome(f.disk.rand)
		}
		for _, w := range f.inode.dirty {
			f.inode.durable = w.apply(f.inode.durable)
		}
		f.inode.dirty = nil
		return err
	})
}

func (f *file) Close() error { return nil }
