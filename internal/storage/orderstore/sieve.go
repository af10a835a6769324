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
	words [1 << 20]atomic.Uint64
}

// place needs no hash, since an ID is one. Whoever aims IDs at a word costs only a look in the map.
func (f *sieve) place(id mtc.Hash) (word *atomic.Uint64, bits uint64) {
	for _, b := range id[4:8] {
		bits |= 1 << (b % 64)
	}
	return &f.words[binary.BigEndian.Uint32(id[:])%uint32(len(f.words))], bits
}

func (f *sieve) add(sh shelf, id mtc.Hash) {
	if f != nil && f.shelf == sh {
		word, bits := f.place(id)
		word.Or(bits)
	}
}

func (f *sieve) rulesOut(sh shelf, id mtc.Hash) bool {
	if f == nil || f.shelf != sh {
		return false
	}
	word, bits := f.place(id)
	return word.Load()&bits != bits
}
