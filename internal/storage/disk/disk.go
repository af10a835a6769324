// Package disk is the one way in which an operator makes anything durable.
//
// Names are made, changed and removed with package os. They and a file's bytes
// may be lost to a power failure until they have been synced through a [Disk].
package disk

import (
	"bufio"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// TempPrefix starts the name of a file that [Disk.Replace] has not finished.
const TempPrefix = "new-"

// A File is an open file or directory, as [os.File] is.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	Name() string
	Stat() (fs.FileInfo, error)
	Truncate(size int64) error
	Sync() error
}

// A Disk opens files as [os.OpenFile] does. Nil is the real disk, and the only
// one that the lantern command uses.
type Disk func(path string, flag int, perm fs.FileMode) (File, error)

// Open opens a file or directory.
func (d Disk) Open(path string, flag int, perm fs.FileMode) (File, error) {
	if d != nil {
		return d(path, flag, perm)
	}
	f, err := os.OpenFile(path, flag, perm)
	if err != nil {
		return nil, err
	}
	return f, nil
}

// SyncDir makes the names in a directory durable.
func (d Disk) SyncDir(path string) error {
	f, err := d.Open(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// MakeDir durably creates a directory in an existing one, unless it is there.
func (d Disk) MakeDir(path string, perm fs.FileMode) error {
	if err := os.MkdirAll(path, perm); err != nil {
		return err
	}
	return d.SyncDir(filepath.Dir(path))
}

// Install syncs f, and durably gives it its final name.
func (d Disk) Install(f File, path string) error {
	if err := f.Sync(); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	return d.SyncDir(filepath.Dir(path))
}

// Replace durably makes parts the content of the file at path, whole or not at
// all, by way of a file in tempDir. It leaves nothing behind on failure, so a
// full disk is no fuller for the try.
func (d Disk) Replace(path, tempDir string, perm fs.FileMode, parts ...[]byte) error {
	f, err := d.Open(filepath.Join(tempDir, TempPrefix+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, perm)
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	defer f.Close()
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	w := bufio.NewWriterSize(io.NewOffsetWriter(f, 0), min(size, 1<<20))
	for _, part := range parts {
		_, _ = w.Write(part) // Flush reports the first error.
	}
	if err := w.Flush(); err != nil {
		return err
	}
	return d.Install(f, path)
}
