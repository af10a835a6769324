package wal

import (
	"errors"
	"os"
	"path/filepath"
)

// Check reads every entry of the log in a directory, and fails with ErrDamaged
// if one is bad. It changes nothing, so the log may be open in another process.
func Check(dir string) error {
	return Inspect(dir, func(fs FS) error {
		l, err := Open(fs, func(_ Entry, load func() ([]byte, error)) error {
			_, err := load()
			return err
		})
		if err != nil {
			return err
		}
		return l.Close()
	})
}

// Inspect runs a check on a directory in which [Open] changes nothing. A log that is
// being written can look damaged for a moment, but not each time, so it may run it again.
func Inspect(dir string, check func(FS) error) (err error) {
	for range 3 {
		if err = check(readOnly{Dir(dir), dir}); err == nil {
			break
		}
	}
	return err
}

// readOnly is a directory in which Open's repairs do nothing.
type readOnly struct {
	FS
	dir string
}

func (readOnly) Create(string) (File, error) { return nil, errors.ErrUnsupported }
func (readOnly) Rename(_, _ string) error    { return nil }
func (readOnly) Remove(string) error         { return nil }
func (readOnly) Sync() error                 { return nil }

func (r readOnly) Open(name string) (File, error) {
	f, err := os.Open(filepath.Join(r.dir, name))
	if err != nil {
		return nil, err
	}
	return readOnlyFile{f}, nil
}

type readOnlyFile struct{ *os.File }

func (readOnlyFile) WriteAt(b []byte, _ int64) (int, error) { return len(b), nil }
func (readOnlyFile) Truncate(int64) error                   { return nil }
func (readOnlyFile) Sync() error                            { return nil }

func (f readOnlyFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
