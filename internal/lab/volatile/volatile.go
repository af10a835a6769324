// Package volatile lets a real directory tree lose power.
//
// Writes go straight through, so that a plain kill keeps them as the page cache
// would. Beside them, a [Tree] keeps track of what has been synced through it.
// A power cut takes all the rest, however it was written: code that goes round
// the Tree does not escape the fault, but loses its data.
package volatile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// ErrCut is the answer to every change after a power cut.
var ErrCut = errors.New("the disk has no power")

// An Op is a call at which a fault can strike.
type Op int

// The ops.
const (
	Create Op = iota
	Grow      // a write past a file's end; if it fails, half of it is written
	Sync      // of a file or a directory
)

// A Tree is a directory, and all that is below it. It is safe for concurrent use.
type Tree struct {
	fault func(op Op, path string) error

	mu    sync.Mutex // held during every change, but not during a sync
	image Image
	pins  int // how many have been made
	cut   bool
}

// New takes all that is now in root as synced. It calls fault before each Op,
// with a path relative to root, and fails the Op if that fails.
func New(root string, fault func(op Op, path string) error) (*Tree, error) {
	t := &Tree{fault: fault, image: Image{Root: filepath.Clean(root), Folders: map[string]listing{}, Files: map[inode]*content{}}}
	if err := errors.Join(os.RemoveAll(t.image.pinDir()), os.Mkdir(t.image.pinDir(), 0o700)); err != nil {
		return nil, err
	}
	return t, filepath.WalkDir(t.image.Root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() {
			t.image.Folders[t.image.relative(path)], err = t.list(path)
			return err
		}
		info, err := t.pin(path)
		if err == nil {
			t.image.Files[inodeOf(info)].Size = info.Size()
		}
		return err
	})
}

// Open is a [disk.Disk].
func (t *Tree) Open(path string, flag int, perm fs.FileMode) (disk.File, error) {
	if flag&os.O_CREATE != 0 {
		if err := t.fault(Create, t.image.relative(path)); err != nil {
			return nil, &fs.PathError{Op: "open", Path: path, Err: err}
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cut {
		return nil, ErrCut
	}
	f, err := os.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	info, err := t.pin(path)
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	if info.IsDir() {
		return folder{f, t}, nil
	}
	return file{f, t, t.image.Files[inodeOf(info)]}, nil
}

// Cut ends all changes, and returns what had been synced by then.
func (t *Tree) Cut() *Image {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cut = true
	return &t.image
}

func (t *Tree) change(op func() error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.cut {
		return ErrCut
	}
	return op()
}

// sync calls cover once f is synced. The tree stays writable meanwhile.
func (t *Tree) sync(f *os.File, cover func() error) error {
	if err := t.fault(Sync, t.image.relative(f.Name())); err != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: err}
	}
	if err := f.Sync(); err != nil {
		return err
	}
	return t.change(cover)
}

// pin gives a file a second name outside the tree. A power cut can then undo
// its removal, and no other file gets its inode meanwhile.
func (t *Tree) pin(path string) (fs.FileInfo, error) {
	info, err := os.Lstat(path)
	if err != nil || info.IsDir() || t.image.Files[inodeOf(info)] != nil {
		return info, err
	}
	t.pins++
	pin := filepath.Join(t.image.pinDir(), strconv.Itoa(t.pins))
	if err := os.Link(path, pin); err != nil {
		return nil, err
	}
	if info, err = os.Lstat(pin); err != nil { // path may have been replaced
		return nil, err
	}
	if t.image.Files[inodeOf(info)] != nil {
		return info, os.Remove(pin)
	}
	t.image.Files[inodeOf(info)] = &content{Pin: pin}
	return info, nil
}

// unpin frees the files that are gone for good.
func (t *Tree) unpin() {
	listed := map[inode]bool{}
	for _, names := range t.image.Folders {
		for _, id := range names {
			listed[id] = true
		}
	}
	for id, c := range t.image.Files {
		if listed[id] {
			continue
		}
		if info, err := os.Lstat(c.Pin); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 1 && os.Remove(c.Pin) == nil {
			delete(t.image.Files, id)
		}
	}
}

func (t *Tree) list(dir string) (listing, error) {
	entries, err := os.ReadDir(dir)
	names := listing{}
	for _, entry := range entries {
		if info, err := t.pin(filepath.Join(dir, entry.Name())); err == nil {
			names[entry.Name()] = inodeOf(info)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return names, err
}

type folder struct {
	*os.File
	tree *Tree
}

// Sync also covers the names that were made while it waited, as a real one may.
func (f folder) Sync() error {
	t := f.tree
	return t.sync(f.File, func() error {
		names, err := t.list(f.Name())
		if err == nil {
			t.image.Folders[t.image.relative(f.Name())] = names
			t.unpin()
		}
		return err
	})
}

type file struct {
	*os.File
	tree    *Tree
	content *content
}

func (f file) WriteAt(p []byte, offset int64) (n int, err error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	var full error
	if offset+int64(len(p)) > info.Size() {
		if err := f.tree.fault(Grow, f.tree.image.relative(f.Name())); err != nil {
			p, full = p[:len(p)/2], &fs.PathError{Op: "write", Path: f.Name(), Err: err}
		}
	}
	err = f.tree.change(func() (err error) {
		if old := make([]byte, max(0, min(int64(len(p)), f.content.Size-offset))); len(old) > 0 {
			if _, err := f.ReadAt(old, offset); err != nil && !errors.Is(err, io.EOF) {
				return err
			}
			f.content.writes++
			f.content.Overwritten = append(f.content.Overwritten, overwrite{offset, old, f.content.writes})
		}
		n, err = f.File.WriteAt(p, offset)
		return err
	})
	return n, errors.Join(err, full)
}

// Truncate is durable at once, which a real disk is free to make it.
func (f file) Truncate(size int64) error {
	return f.tree.change(func() error {
		f.content.Size = min(f.content.Size, size)
		return f.File.Truncate(size)
	})
}

// Sync covers the writes that came before it.
func (f file) Sync() error {
	c := f.content
	f.tree.mu.Lock()
	writes := c.writes
	info, err := f.Stat()
	f.tree.mu.Unlock()
	if err != nil {
		return err
	}
	return f.tree.sync(f.File, func() error {
		c.Size = max(c.Size, info.Size())
		c.Overwritten = slices.DeleteFunc(c.Overwritten, func(w overwrite) bool { return w.number <= writes })
		return nil
	})
}
