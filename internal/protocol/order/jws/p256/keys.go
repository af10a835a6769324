package p256

import (
	"crypto/ecdsa"
	"hash/maphash"
	"math/big"
	"sync/atomic"
)

const slots = 4096 // whose tables take 25 MB at most

// A key gets its table at its second signature, since other operators than an order's door see only one.
// These change no result.
var (
	seed   = maphash.MakeSeed()
	seen   [slots]atomic.Uint64
	tables [slots]atomic.Pointer[table]
)

// Verify is ecdsa.Verify for a key on P-256, with r and s side by side. It is safe for concurrent use.
func Verify(key *ecdsa.PublicKey, digest [32]byte, signature [64]byte) bool {
	point, err := key.Bytes()
	if err != nil || len(point) != 65 {
		return false
	}
	hash := maphash.Bytes(seed, point)
	if t := tables[hash%slots].Load(); t != nil && t.key == [65]byte(point) {
		return t.verify(digest, signature)
	}
	if seen[hash%slots].Swap(hash) == hash {
		t, err := newTable(point)
		tables[hash%slots].Store(t)
		return err == nil && t.verify(digest, signature)
	}
	return ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:]))
}
