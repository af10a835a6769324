// Package datadir creates and opens an operator's data directory.
//
// Creating one is an explicit step, so that an unmounted or mistyped path is an
// error and not a fresh start. A directory belongs to one operator under one
// policy, and takes one process at a time.
package datadir

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// version is raised by Upgrade, so that an earlier release refuses the directory
	// and does not take messages that it cannot read for damage.
	version = 5

	identityFile = "identity.json"
)

// ErrLocked means that another process has the directory open.
var ErrLocked = errors.New("in use by another process")

// identity is the content of identityFile, which is written last.
type identity struct {
	Version  int      `json:"version"`
	Policy   mtc.Hash `json:"policy"`
	Operator int      `json:"operator"`
}

func (id identity) marshal() []byte {
	data, _ := json.Marshal(id) // It has only numbers and a hash.
	return append(data, '\n')
}

// A Dir is an open data directory. Its fields are the paths of its folders.
type Dir struct {
	WAL          string // what has been endorsed, voted and decided
	Recent       string // the slices of a request's lifetime, and their index
	Requests     string // the request of each live entry
	Endings      string // every ACME key change and deactivation that a slice has taken
	Log          string // the public log
	ACME         string // accounts, orders and challenge results
	Observations string // what the validator saw

	lock *os.File
	id   identity
}

// Layout returns the paths in dir, for a reader that takes no lock.
func Layout(dir string) *Dir {
	in := func(name string) string { return filepath.Join(dir, name) }
	return &Dir{
		WAL: in("wal"), Recent: in("recent"), Requests: in("requests"), Endings: in("endings"),
		Log: in("log"), ACME: in("acme"), Observations: in("observations"),
	}
}

// Replaceable returns the folders that Open makes again if they are missing. They
// hold no promise of the operator's, and all but the observations come back from its peers.
func (d *Dir) Replaceable() []string { return []string{d.Log, d.ACME, d.Observations} }

// Init makes dir, which must be absent or empty, the data directory of the
// operator with the given number.
func Init(dir string, p *policy.Policy, number int) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	names, err := wal.Dir(dir).List()
	if err != nil {
		return err
	}
	// The root of a fresh file system is not quite empty.
	if slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
		return fmt.Errorf("data directory %s is not empty; to start afresh, move it aside first", dir)
	}
	for _, folder := range append(Layout(dir).Replaceable(), Layout(dir).WAL) {
		if err := os.Mkdir(folder, 0o700); err != nil {
			return err
		}
	}
	if err := writeIdentity(wal.Dir(dir), identity{version, p.Hash(), number}); err != nil {
		return err
	}
	return wal.Dir(filepath.Dir(filepath.Clean(dir))).Sync()
}

func writeIdentity(dir wal.FS, id identity) error {
	f, err := dir.Create(identityFile)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(id.marshal(), 0)
	return errors.Join(err, f.Sync(), f.Close(), dir.Sync())
}

func readIdentity(dir string) ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(dir, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a data directory: mount its disk, or create it with `lantern init`", dir)
	}
	return data, err
}

// Exists reports whether dir is some operator's data directory.
func Exists(dir string) error {
	_, err := readIdentity(dir)
	return err
}

// Check reports whether dir is a whole data directory of the given operator.
// It takes no lock.
func Check(dir string, p *policy.Policy, number int) error {
	data, err := readIdentity(dir)
	if err != nil {
		return err
	}
	var id identity
	switch err := json.Unmarshal(data, &id); {
	case err != nil:
		return fmt.Errorf("data directory %s: %w: %s: %w", dir, wal.ErrDamaged, identityFile, err)
	case id.Version < 1 || id.Version > version:
		return fmt.Errorf("data directory %s has version %d, and this release reads versions 1 to %d", dir, id.Version, version)
	case id.Policy != p.Hash():
		return fmt.Errorf("data directory %s was made for policy %v, but the policy file has hash %v", dir, id.Policy, p.Hash())
	case id.Operator != number:
		return fmt.Errorf("data directory %s belongs to operator %d, but the key is that of operator %d", dir, id.Operator, number)
	}
	if _, err = os.Stat(Layout(dir).WAL); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data directory %s: %w: the folder wal is missing", dir, wal.ErrDamaged)
	}
	return err
}

// Open checks dir and locks it, until Close or the end of the process.
func Open(dir string, p *policy.Policy, number int) (*Dir, error) {
	if err := Check(dir, p, number); err != nil {
		return nil, err
	}
	lock, err := Lock(filepath.Join(dir, identityFile))
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", dir, err)
	}
	d := Layout(dir)
	d.lock, d.id = lock, identity{version, p.Hash(), number}
	for _, folder := range d.Replaceable() {
		err := os.Mkdir(folder, 0o700)
		if err == nil {
			err = wal.Dir(dir).Sync()
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, errors.Join(err, d.Close())
		}
	}
	return d, nil
}

// Upgrade must come before anything is written that an earlier release cannot read.
// It rewrites the identity in place, since the file is also the lock. Only one byte
// changes, so a power cut leaves one version or the other.
func (d *Dir) Upgrade() error {
	path, id := d.lock.Name(), d.id
	old, err := os.ReadFile(path)
	if err != nil || bytes.Equal(old, id.marshal()) {
		return err
	}
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	n, err := f.Write(id.marshal())
	if err == nil {
		err = f.Truncate(int64(n))
	}
	return errors.Join(err, f.Sync(), f.Close())
}

// Lock takes a file or directory for this process, until the result is closed.
func Lock(path string) (*os.File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Close releases the lock.
func (d *Dir) Close() error { return d.lock.Close() }

// Space returns how many bytes may still be written to the file system that
// holds dir, and its size. Once under a tenth of its inodes are free, no larger share of its bytes counts as free.
func Space(dir string) (free, total uint64, err error) {
	var s unix.Statfs_t
	if err := unix.Statfs(dir, &s); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	free, total = s.Bavail*uint64(s.Bsize), s.Blocks*uint64(s.Bsize)
	if s.Ffree < s.Files/10 {
		free = min(free, total/s.Files*s.Ffree)
	}
	return free, total, nil
}
