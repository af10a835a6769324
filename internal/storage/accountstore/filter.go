package accountstore

import (
	"hash/maphash"
	"sync/atomic"
)

// A filter is a Bloom filter of the records' IDs. Every operator looks for each new account before it has it,
// and a door for each key that it is to certify, and the map is slow to find an absence.
type filter []atomic.Uint64

// newFilter lets one absent ID in a thousand through at so many records, and one in a hundred at 2.5 times that.
func newFilter(records uint64) *filter { return new(make(filter, max(records/2, 1<<17))) }

func (f filter) place(id string) (word *atomic.Uint64, bits uint64) {
	hash := maphash.String(seed, id)
	for shift := 0; shift < 4*6; shift += 6 {
		bits |= 1 << (hash >> shift & 63)
	}
	return &f[hash>>32*uint64(len(f))>>32], bits
}

func (f *filter) add(id string) {
	if f != nil {
		word, bits := f.place(id)
		word.Or(bits)
	}
}

func (f *filter) rulesOut(id string) bool {
	if f == nil {
		return false
	}
	word, bits := f.place(id)
	return word.Load()&bits != bits
}
