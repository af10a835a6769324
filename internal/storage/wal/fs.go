package wal

import (
	"io"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// FS is one flat directory, safe for concurrent use. Nothing is durable until
// it is synced: a file's bytes by [File.Sync], and its name by [FS.Sync].
type FS interface {
	// List returns the names of the files in ascending order.
	List() ([]string, error)
	// Create makes an empty file, which must not exist.
	Create(name string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(name string) (File, error)
	Rename(from, to string) error
	Remove(name string) error
	// Sync makes all earlier creations, renames and removals durable.
	Sync() error
}

// File is an open file of an [FS]. A write that is cut short by a power
// failure must not harm bytes outside its own range.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Size() (int64, error)
	Truncate(size int64) error
	Sync() error
}

// Dir returns the FS of a directory, which must exist.
func Dir(path string) FS { return DirOn(nil, path) }

// DirOn is Dir on a given disk.
func DirOn(d disk.Disk, path string) FS { return osDir{d, path} }

type osDir struct {
	disk disk.Disk
	dir  string
}

func (d osDir) path(name string) string { return filepath.Join(d.dir, name) }

func (d osDir) List() ([]string, error) {
	entries, err := os.ReadDir(d.dir)
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

func (d osDir) Create(name string) (File, error) { return d.open(name, os.O_CREATE|os.O_EXCL) }
func (d osDir) Open(name string) (File, error)   { return d.open(name, 0) }
func (d osDir) Rename(from, to string) error     { return os.Rename(d.path(from), d.path(to)) }
func (d osDir) Remove(name string) error         { return os.Remove(d.path(name)) }
func (d osDir) Sync() error                      { return d.disk.SyncDir(d.dir) }

func (d osDir) open(name string, flag int) (File, error) {
	f, err := d.disk.Open(d.path(name), os.O_RDWR|flag, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{f}, nil
}

type osFile struct{ disk.File }

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
