// Package simdisk is an in-memory [wal.FS] that fails as real disks do.
//
// It keeps two images: what programs see, and what a power cut would leave.
// Every choice comes from the caller's random source, so a run that uses the
// disk from one goroutine replays exactly.
package simdisk

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// ErrPowerCut is returned for a file that was opened before a crash.
var ErrPowerCut = errors.New("simdisk: the power was cut")

// A Disk is one directory. It is safe for concurrent use.
type Disk struct {
	mu       sync.Mutex
	rand     *rand.Rand
	names    map[string]*inode // as programs see them
	durable  map[string]*inode // as of the last Sync
	changes  []nameChange      // since the last Sync
	boots    int
	capacity int64
	rot      rot

	ops              int // mutations so far
	failFrom, failTo int // mutations failFrom <= n < failTo fail
}

// A nameChange is a creation, a removal or (atomically) both.
type nameChange struct {
	remove, add string
	inode       *inode
}

func (c nameChange) apply(names map[string]*inode) {
	delete(names, c.remove)
	if c.add != "" {
		names[c.add] = c.inode
	}
}

// New returns an empty disk of unlimited size.
func New(r *rand.Rand) *Disk {
	return &Disk{rand: r, names: map[string]*inode{}, durable: map[string]*inode{}, capacity: -1}
}

// Crash cuts the power and restores it. Each unsynced change to a name is kept
// or lost, and each unsynced write is kept, lost or torn, all independently.
// Open files stop working, and planned failures are cancelled.
func (d *Disk) Crash() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.changes {
		if d.rand.IntN(2) == 0 {
			c.apply(d.durable)
		}
	}
	image := Snapshot{}
	for _, name := range slices.Sorted(maps.Keys(d.durable)) {
		n := d.durable[name]
		n.flushSome(d.rand)
		image[name] = n.durable
	}
	d.boot(image)
}

func (d *Disk) boot(image Snapshot) {
	d.names = map[string]*inode{}
	for name, data := range image {
		d.names[name] = &inode{data: slices.Clone(data), durable: slices.Clone(data)}
	}
	d.durable, d.changes = maps.Clone(d.names), nil
	d.failFrom, d.failTo = 0, 0
	d.boots++
}

// A Snapshot is a backup: the contents of each file.
type Snapshot map[string][]byte

// Snapshot returns a copy of what programs see.
func (d *Disk) Snapshot() Snapshot {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := Snapshot{}
	for name, n := range d.names {
		s[name] = slices.Clone(n.data)
	}
	return s
}

// Restore is a crash after which the disk holds s. Restore(nil) wipes it.
func (d *Disk) Restore(s Snapshot) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rot.name = ""
	d.boot(s)
}

// Fail lets the next after mutations succeed and makes the count that follow
// fail with EIO. A mutation is a call of Create, Rename, Remove, WriteAt,
// Truncate or either Sync; one that fails may still have taken effect, wholly
// or in part. Fail(n, math.MaxInt32) and a later Crash is a power cut at the
// nth mutation; Fail(0, 0) mends the disk.
func (d *Disk) Fail(after, count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failFrom, d.failTo = d.ops+after, d.ops+after+count
}

// Mutations returns the number of mutations attempted so far.
func (d *Disk) Mutations() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.ops
}

// SetCapacity makes a write that would take the files past the given total
// size stop short with ENOSPC. A negative size is no limit.
func (d *Disk) SetCapacity(bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = bytes
}

// Used returns the total size of the files.
func (d *Disk) Used() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.used()
}

func (d *Disk) used() (bytes int64) {
	for _, n := range d.names {
		bytes += int64(len(n.data))
	}
	return bytes
}

// mutate counts a mutation, and returns whether it takes effect and its result.
func (d *Disk) mutate(op string) (effect bool, err error) {
	n := d.ops
	d.ops++
	if n < d.failFrom || n >= d.failTo {
		return true, nil
	}
	return d.rand.IntN(2) == 0, fmt.Errorf("simdisk: %s: %w", op, syscall.EIO)
}

func (d *Disk) changeName(op string, c nameChange) error {
	if c.inode == nil {
		return &fs.PathError{Op: op, Path: c.remove, Err: fs.ErrNotExist}
	}
	effect, err := d.mutate(op)
	if effect {
		c.apply(d.names)
		d.changes = append(d.changes, c)
	}
	return err
}

// List implements [wal.FS].
func (d *Disk) List() ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.names)), nil
}

// Create implements [wal.FS].
func (d *Disk) Create(name string) (wal.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] != nil {
		return nil, &fs.PathError{Op: "create", Path: name, Err: fs.ErrExist}
	}
	if err := d.changeName("create", nameChange{add: name, inode: &inode{}}); err != nil {
		return nil, err
	}
	return &file{d, name, d.names[name], d.boots}, nil
}

// Open implements [wal.FS].
func (d *Disk) Open(name string) (wal.File, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.names[name] == nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return &file{d, name, d.names[name], d.boots}, nil
}

// Rename implements [wal.FS].
func (d *Disk) Rename(from, to string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.changeName("rename", nameChange{from, to, d.names[from]})
}

// Remove implements [wal.FS].
func (d *Disk) Remove(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.changeName("remove", nameChange{remove: name, inode: d.names[name]})
}

// Sync implements [wal.FS].
func (d *Disk) Sync() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	effect, err := d.mutate("sync directory")
	if effect {
		for _, c := range d.changes {
			c.apply(d.durable)
		}
		d.changes = nil
	}
	return err
}
