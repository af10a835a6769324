package accountstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// ErrDamaged means that the file is not as it was written.
var ErrDamaged = errors.New("is damaged")

const (
	// DamagedSuffix ends the name of a file that was set aside.
	DamagedSuffix = ".damaged"

	// A bbolt file begins with two pages that each have this number at this offset.
	magic, magicOffset = 0xED0CDAED, 16
	// scrubStep is how many values one transaction checks. Writers may wait for it.
	scrubStep = 10_000
)

// A file is a bbolt database behind a guard.
type file struct {
	path     string
	db       *bbolt.DB
	raw      *os.File
	pageSize int
	damage   atomic.Pointer[error]
}

func openFile(path string, readOnly bool) (*file, error) {
	f := &file{path: path}
	err := f.guard(func() (err error) {
		if info, err := os.Stat(path); err == nil && info.Size() == 0 {
			panic("it is empty")
		}
		f.db, err = bbolt.Open(path, 0o600, &bbolt.Options{
			Timeout: 100 * time.Millisecond, FreelistType: bbolt.FreelistMapType, ReadOnly: readOnly, PreLoadFreelist: true,
			OpenFile: func(name string, flag int, perm os.FileMode) (_ *os.File, err error) {
				f.raw, err = os.OpenFile(name, flag, perm)
				return f.raw, err
			},
		})
		if err != nil && !errors.Is(err, bolterrors.ErrTimeout) && !errors.As(err, new(syscall.Errno)) {
			panic(err)
		}
		if err == nil {
			f.pageSize = f.db.Info().PageSize
		}
		return err
	})
	if err != nil {
		// If bbolt panicked, it has left the file open, and mapped with its lock.
		_ = syscall.Flock(int(f.raw.Fd()), syscall.LOCK_UN)
		_ = f.raw.Close()
		return nil, err
	}
	return f, nil
}

// guard takes any panic or fault in use for damage, and remembers it.
func (f *file) guard(use func() error) (err error) {
	if err := f.Damage(); err != nil {
		return err
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if _, isFault := cause.(interface{ Addr() uintptr }); isFault {
			cause = "it refers to a page beyond its end"
		}
		if cause != nil {
			err = fmt.Errorf("%s %w: %.200v", f.path, ErrDamaged, fmt.Sprint(cause))
			f.damage.CompareAndSwap(nil, new(err))
		}
	}()
	return use()
}

// Damage returns the first damage that any call has met, or nil. After that, all fail.
func (f *file) Damage() error {
	if err := f.damage.Load(); err != nil {
		return *err
	}
	return nil
}

// checkHead keeps bbolt from a file without a head, on which it would panic with a
// lock held.
func (f *file) checkHead(page int) {
	var b [4]byte
	_, err := f.raw.ReadAt(b[:], int64(page*f.pageSize+magicOffset))
	if !errors.Is(err, os.ErrClosed) && binary.NativeEndian.Uint32(b[:]) != magic {
		panic("its head is missing")
	}
}

func (f *file) view(read func(*bbolt.Tx) error) error {
	return f.guard(func() error {
		f.checkHead(1)
		return f.db.View(read)
	})
}

func (f *file) update(write func(*bbolt.Tx) error) error {
	return f.guard(func() error {
		f.checkHead(1)
		return f.db.Update(write)
	})
}

// Close closes the file. It does not wait for a damaged one, whose locks bbolt may
// never release.
func (f *file) Close() error {
	if f.Damage() != nil {
		go f.db.Close()
		return nil //nolint:nilerr // the damage has been reported
	}
	return f.db.Close()
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

func put(tx *bbolt.Tx, table string, key, value []byte) error {
	return tx.Bucket([]byte(table)).Put(key, append(binary.BigEndian.AppendUint32(nil, checksum(key, value)), value...))
}

func tableIn(tx *bbolt.Tx, name string) *bbolt.Bucket {
	table := tx.Bucket([]byte(name))
	if table == nil {
		panic(fmt.Sprintf("it has no table %q", name))
	}
	return table
}

// get returns a value, or nil if there is none. It panics for the guard.
func get(tx *bbolt.Tx, table string, key []byte) []byte {
	if stored := tableIn(tx, table).Get(key); stored != nil {
		return checked(key, stored)
	}
	return nil
}

func checked(key, stored []byte) []byte {
	if len(stored) <= 4 || binary.BigEndian.Uint32(stored) != checksum(key, stored[4:]) {
		panic("a value does not match its checksum")
	}
	return stored[4:]
}

// Scrub reads the whole file, and looks up every key in it.
func (f *file) Scrub() error {
	err := f.view(f.checkFrame)
	for _, name := range tables() {
		for from := []byte{}; from != nil && err == nil; {
			err = f.view(func(tx *bbolt.Tx) error {
				from = scrubFrom(tableIn(tx, name), from)
				return nil
			})
		}
	}
	return err
}

func (f *file) checkFrame(tx *bbolt.Tx) error {
	f.checkHead(0)
	info, err := f.raw.Stat()
	if err == nil && info.Size() < tx.Size() {
		panic(fmt.Sprintf("it has %d bytes of %d", info.Size(), tx.Size()))
	}
	return err
}

// scrubFrom checks some values, and returns the key to go on from, or nil.
func scrubFrom(table *bbolt.Bucket, from []byte) []byte {
	walk, look := table.Cursor(), table.Cursor()
	key, stored := walk.First()
	if len(from) > 0 {
		key, stored = walk.Seek(from)
	}
	for n := 0; key != nil && n < scrubStep; n++ {
		checked(key, stored)
		if found, _ := look.Seek(key); !bytes.Equal(found, key) || bytes.Compare(key, from) < 0 {
			panic("a key is out of its place")
		}
		from = key
		key, stored = walk.Next()
	}
	return slices.Clone(key)
}

// SetAside renames a damaged store, so that [Open] makes an empty one.
func SetAside(d disk.Disk, dir string) error {
	path := filepath.Join(dir, FileName)
	if err := os.Rename(path, path+DamagedSuffix); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return d.SyncDir(dir)
}

// Check reports damage to the store in a folder, past or present, and changes
// nothing. A running operator has the file locked, and scrubs it itself.
func Check(dir string) error {
	path := filepath.Join(dir, FileName)
	if _, err := os.Stat(path + DamagedSuffix); err == nil {
		return fmt.Errorf("%s was damaged, and the accounts are fetched again from the other operators; look at the disk, then delete %s",
			path, path+DamagedSuffix)
	}
	f, err := openFile(path, true)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, bolterrors.ErrTimeout) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	if f.isReleased() {
		return f.readReleased(nil)
	}
	return f.Scrub()
}
