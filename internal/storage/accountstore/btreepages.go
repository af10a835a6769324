package accountstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"sort"
	"syscall"

	"go.etcd.io/bbolt"
)

// The layout of a bbolt branch page: a header, and then its elements.
const (
	flagsOffset, countOffset, headerSize = 8, 10, 16
	keySizeOffset, childOffset           = 4, 8 // after the key's distance from the element
	elementSize                          = 16
	branchFlag                           = 1

	// maxDepth is more than any file has: every branch has two children or more.
	maxDepth = 64
)

// tableFor returns a table in which key may be looked up. bbolt's search recurses with no bound,
// and a stack overflow cannot be recovered, so this first takes the same path. It panics for the guard.
func (f *btree) tableFor(tx *bbolt.Tx, name string, key []byte) *bbolt.Bucket {
	table := tableIn(tx, name)
	for depth, id := 0, uint64(table.Root()); id != 0; depth++ { // a small table has no page of its own
		if depth == maxDepth {
			panic("its pages form a loop")
		}
		page := f.page(id)
		if binary.NativeEndian.Uint16(page[flagsOffset:]) != branchFlag {
			break
		}
		id = childFor(page, key)
	}
	return table
}

// mappedSize is more than a file should grow to. It takes only addresses.
const mappedSize = min(64<<30, math.MaxInt/8)

// page panics or faults for the guard.
func (f *btree) page(id uint64) []byte {
	if id < uint64(len(f.mapped)/f.pageSize) {
		return f.mapped[int(id)*f.pageSize:][:f.pageSize:f.pageSize]
	}
	page := make([]byte, f.pageSize)
	f.read(page, int64(id)*int64(f.pageSize))
	return page
}

func childFor(page, key []byte) uint64 {
	element := func(i int) []byte { return page[headerSize+i*elementSize:] }
	exact := false
	i := sort.Search(int(binary.NativeEndian.Uint16(page[countOffset:])), func(i int) bool {
		e := element(i)
		order := bytes.Compare(e[binary.NativeEndian.Uint32(e):][:binary.NativeEndian.Uint32(e[keySizeOffset:])], key)
		exact = exact || order == 0
		return order >= 0
	})
	if !exact && i > 0 {
		i--
	}
	return binary.NativeEndian.Uint64(element(i)[childOffset:])
}

// A passingError is a read that failed with no fault of the file's.
type passingError struct{ error }

// read panics for the guard.
func (f *btree) read(b []byte, offset int64) {
	switch _, err := f.raw.ReadAt(b, offset); {
	case err == nil:
	case errors.Is(err, io.EOF), errors.Is(err, syscall.EIO), errors.Is(err, syscall.EINVAL), offset < 0:
		panic("a page cannot be read: " + err.Error())
	default:
		panic(passingError{err})
	}
}
