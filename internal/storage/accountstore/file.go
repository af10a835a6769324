package accountstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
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
	mapped   []byte // its first pages, or nil
	unmap    sync.Once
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
			f.mapped, _ = syscall.Mmap(int(f.raw.Fd()), 0, mappedSize, syscall.PROT_READ, syscall.MAP_SHARED) // It only saves reads.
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
		if passing, ok := cause.(passingError); ok {
			err = passing.error
		} else if cause != nil {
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
	if f.read(b[:], int64(page*f.pageSize+magicOffset)); binary.NativeEndian.Uint32(b[:]) != magic {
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
		return f.db.Update(func(tx *bbolt.Tx) error {
			f.checkRewritten(tx)
			return write(tx)
		})
	})
}

// Close closes the file. It does not wait for a damaged one, whose locks bbolt may
// never release.
func (f *file) Close() error {
	if f.Damage() != nil {
		go func() { _ = f.release() }()
		return nil //nolint:nilerr // the damage has been reported
	}
	return f.release()
}

func (f *file) release() error {
	err := f.db.Close()
	f.unmap.Do(func() { _ = syscall.Munmap(f.mapped) }) // It fails only if nothing was mapped.
	return err
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

func (f *file) put(tx *bbolt.Tx, table string, key, value []byte) error {
	return f.tableFor(tx, table, key).Put(key, append(binary.BigEndian.AppendUint32(nil, checksum(key, value)), value...))
}

func tableIn(tx *bbolt.Tx, name string) *bbolt.Bucket {
	table := tx.Bucket([]byte(name))
	if table == nil {
		panic(fmt.Sprintf("it has no table %q", name))
	}
	return table
}

// get returns a value, or nil if there is none. It panics for the guard.
func (f *file) get(tx *bbolt.Tx, table string, key []byte) []byte {
	if stored := f.tableFor(tx, table, key).Get(key); stored != nil {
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

// Scrub looks up all that the file must have. The feeds number every record that was ever
// written, so one that damage has hidden is missed.
func (f *file) Scrub() error {
	err := f.view(func(tx *bbolt.Tx) error {
		for peer := range 1 << 8 {
			f.get(tx, cursorTable, cursorKey(peer))
		}
		return f.checkFrame(tx)
	})
	for _, table := range []string{endingsTable, feedTable} {
		for from := uint64(1); from > 0 && err == nil; {
			err = f.view(func(tx *bbolt.Tx) error {
				from = f.scrubFeed(tx, table, from)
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

// scrubFeed checks some lines and their records, and returns the line to go on from, or zero.
func (f *file) scrubFeed(tx *bbolt.Tx, table string, from uint64) uint64 {
	last := tableIn(tx, table).Sequence()
	for n := from; n < from+scrubStep; n++ {
		_, id := f.line(tx, table, n)
		switch {
		case n > last && id == "":
			return 0
		case n > last:
			panic("a feed is longer than its count")
		case id == "" || f.get(tx, recordTable, []byte(id)) == nil:
			panic("an account is missing")
		}
	}
	return from + scrubStep
}

// SetAside renames a damaged store, so that [Open] makes an empty one. The first to be set
// aside stays: it may have the only copies, and later ones have what peers gave.
func SetAside(d disk.Disk, dir string) error {
	path := filepath.Join(dir, FileName)
	_, err := os.Stat(path + DamagedSuffix)
	if err == nil {
		err = os.Remove(path)
	} else {
		err = os.Rename(path, path+DamagedSuffix)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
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
