package p256

import (
	"crypto/ecdsa"
	"math/big"

	"github.com/lantern-trust/lantern/internal/base/recent"
)

// A key gets its table at its second signature, since other operators than an order's door see only one.
var (
	seen   = recent.New[[65]byte, struct{}](4096)
	tables = recent.New[[65]byte, *table](2048) // in 25 MB at most
)

// Verify is ecdsa.Verify for a key on P-256, with r and s side by side. It is safe for concurrent use.
func Verify(key *ecdsa.PublicKey, digest [32]byte, signature [64]byte) bool {
	point, err := key.Bytes()
	if err != nil || len(point) != 65 {
		return false
	}
	name := [65]byte(point)
	if t, ok := tables.Get(name); ok {
		return t.verify(digest, signature)
	}
	if _, again := seen.Get(name); again {
		t, err := newTable(point)
		return err == nil && tables.Keep(name, t).verify(digest, signature)
	}
	seen.Keep(name, struct{}{})
	return ecdsa.Verify(key, digest[:], new(big.Int).SetBytes(signature[:32]), new(big.Int).SetBytes(signature[32:]))
}
