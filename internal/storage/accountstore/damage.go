package accountstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

// ErrDamaged means that the store is not as it was written.
var ErrDamaged = errors.New("is damaged")

const (
	// DamagedSuffix ends the name of a store that was set aside.
	DamagedSuffix = ".damaged"
	// scrubStep is how many values are read at a time. The mending of a file waits for that.
	scrubStep = 10_000
)

// judge returns an error of the map, and remembers it if it is damage. A file that is gone or cut short is, since its twin did not help.
func (s *Store) judge(err error) error {
	if !errors.Is(err, ErrDamaged) && (errors.Is(err, wal.ErrDamaged) || errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF)) {
		err = fmt.Errorf("%s %w: %w", s.path, ErrDamaged, err)
		s.damage.CompareAndSwap(nil, new(err))
	}
	return err
}

// Damage returns the first damage that any call has met, or nil.
func (s *Store) Damage() error {
	if err := s.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// Scrub reads the whole store, so that damage is met while a twin or the peers can still make it good.
// It also makes a new filter, for the number of records that there now are.
func (s *Store) Scrub() error {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	found := newFilter(s.last.Load())
	s.committing.Lock() // Each commit is either in what is read, or adds its own.
	s.coming = found
	s.committing.Unlock()
	for from := []byte{0}; from != nil; {
		start, read := from, 0
		from = nil
		err := s.db.Scan(start, nil, func(key, _ []byte) bool {
			if read++; read > scrubStep {
				from = key
			} else if id, ok := bytes.CutPrefix(key, []byte(recordKind)); ok {
				found.add(string(id))
			}
			return from == nil
		})
		if err != nil {
			return s.judge(err)
		}
	}
	s.present.Store(found)
	return nil
}

// SetAside renames a damaged store, so that [Open] makes an empty one.
func SetAside(d disk.Disk, dir string) error { return setAside(d, filepath.Join(dir, Folder)) }

// setAside keeps only the first that was damaged: it may have the only copies, and later ones have what peers gave.
func setAside(d disk.Disk, path string) error {
	_, err := os.Stat(path + DamagedSuffix)
	if err == nil {
		err = os.RemoveAll(path)
	} else {
		err = os.Rename(path, path+DamagedSuffix)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return d.SyncDir(filepath.Dir(path))
}

// Size returns the bytes of the store in a folder, as far as they can be counted.
func Size(dir string) (bytes uint64) {
	files, _ := os.ReadDir(filepath.Join(dir, Folder))
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			bytes += uint64(info.Size())
		}
	}
	return bytes
}

// Check reports damage to the store in a folder, past or present. It changes nothing, and works while that is open.
func Check(dir string) error {
	path, old := filepath.Join(dir, Folder), filepath.Join(dir, OldFile)
	for _, path := range []string{path, old} {
		if _, err := os.Stat(path + DamagedSuffix); err == nil {
			return fmt.Errorf("%s was damaged, and the accounts are fetched again from the other operators; look at the disk, then delete %s",
				path, path+DamagedSuffix)
		}
	}
	if _, err := os.Stat(old); err == nil {
		return readOld(old, func(func(*draft)) error { return nil })
	}
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return (&Store{path: path}).judge(kv.Check(path))
}
