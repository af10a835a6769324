package orderstore

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/lantern-trust/lantern/mtc"
)

// A sieve is a Bloom filter of the orders on the newest shelf, if that was begun since the start. Each operator looks for
// each new order once, and the map is slow to find an absence. One in a hundred gets through at 5 million orders, and a third at 23.
type sieve struct {
	shelf shelf
	pages [1 << 12]atomic.Pointer[page] // each made at its first order
}

type page [1 << 8]atomic.Uint64

// place needs no hash, since an ID is one. Whoever aims IDs at a word costs only a look in the map.
func (f *sieve) place(id mtc.Hash) (_ *atomic.Pointer[page], word byte, bits uint64) {
	for _, b := range id[4:8] {
		bits |= 1 << (b % 64)
	}
	return &f.pages[int(binary.BigEndian.Uint16(id[:]))%len(f.pages)], id[2], bits
}

// add is for the writer.
func (f *sieve) add(sh shelf, id mtc.Hash) {
	if f != nil && f.shelf == sh {
		at, word, bits := f.place(id)
		if at.Load() == nil {
			at.Store(new(page))
		}
		at.Load()[word].Or(bits)
	}
}

func (f *sieve) rulesOut(sh shelf, id mtc.Hash) bool {
	if f == nil || f.shelf != sh {
		return false
	}
	at, word, bits := f.place(id)
	return at.Load() == nil || at.Load()[word].Load()&bits != bits
}
