package accountstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"runtime/debug"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
)

// A bbolt file begins with two pages that each have this number at this offset.
const magic, magicOffset = 0xED0CDAED, 16

// A btree reads an [OldFile]. bbolt trusts its file: it has no checksums, and panics or faults on a bad page. So every access is guarded.
type btree struct {
	path     string
	db       *bbolt.DB
	raw      *os.File
	mapped   []byte // its first pages, or nil
	pageSize int
	damage   error // the first that a call has met; after that, all fail
}

func openBTree(path string) (*btree, error) {
	f := &btree{path: path}
	err := f.guard(func() (err error) {
		if info, err := os.Stat(path); err == nil && info.Size() == 0 {
			panic("it is empty")
		}
		f.db, err = bbolt.Open(path, 0o600, &bbolt.Options{
			Timeout: 100 * time.Millisecond, ReadOnly: true,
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
func (f *btree) guard(use func() error) (err error) {
	if f.damage != nil {
		return f.damage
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
			f.damage = err
		}
	}()
	return use()
}

// checkHead keeps bbolt from a file without a head, on which it would panic with a
// lock held.
func (f *btree) checkHead(page int) {
	var b [4]byte
	if f.read(b[:], int64(page*f.pageSize+magicOffset)); binary.NativeEndian.Uint32(b[:]) != magic {
		panic("its head is missing")
	}
}

func (f *btree) view(read func(*bbolt.Tx) error) error {
	return f.guard(func() error {
		f.checkHead(1)
		return f.db.View(read)
	})
}

// Close does not wait for bbolt, which may never release a lock that it held when it met damage.
func (f *btree) Close() {
	_ = syscall.Munmap(f.mapped)     // It fails only if nothing was mapped.
	go func() { _ = f.db.Close() }() // Nothing was written.
}

func checksum(key, value []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)
}

func tableIn(tx *bbolt.Tx, name string) *bbolt.Bucket {
	table := tx.Bucket([]byte(name))
	if table == nil {
		panic(fmt.Sprintf("it has no table %q", name))
	}
	return table
}

// get returns a value, or nil if there is none. It panics for the guard.
func (f *btree) get(tx *bbolt.Tx, table string, key []byte) []byte {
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

func (f *btree) checkFrame(tx *bbolt.Tx) error {
	f.checkHead(0)
	info, err := f.raw.Stat()
	if err == nil && info.Size() < tx.Size() {
		panic(fmt.Sprintf("it has %d bytes of %d", info.Size(), tx.Size()))
	}
	return err
}
