package logstore

import (
	"hash/maphash"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

// A keySet has every key that was ever listed, in 8 bytes each. Its seed is secret, so
// nobody can aim a listed key at another's. Among 100 million, one sound key in 2^37 is
// taken for listed, and by one operator.
type keySet struct {
	seed   maphash.Seed
	shards [1 << 10][]uint64 // each in order, and short enough to insert in
}

func newKeySet() *keySet { return &keySet{seed: maphash.MakeSeed()} }

func (s *keySet) find(key mtc.Hash) (shard *[]uint64, digest uint64) {
	digest = maphash.Bytes(s.seed, key[:])
	return &s.shards[digest%uint64(len(s.shards))], digest
}

func (s *keySet) add(key mtc.Hash) {
	shard, digest := s.find(key)
	if at, found := slices.BinarySearch(*shard, digest); !found {
		*shard = slices.Insert(*shard, at, digest)
	}
}

func (s *keySet) has(key mtc.Hash) bool {
	shard, digest := s.find(key)
	_, found := slices.BinarySearch(*shard, digest)
	return found
}
