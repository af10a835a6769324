package rules

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/big"
	"sync"
)

// A PrimeTest finds RSA moduli that are a prime or a power of one, whose private
// key anyone can work out. Nothing quicker than an exponentiation shows that a
// number is neither, so it remembers keys that passed: accounts come back, and so
// do requests that were put off.
//
// The zero value is ready, and it is safe for concurrent use.
type PrimeTest struct {
	mu     sync.Mutex
	passed [1 << 18][16]byte // the end of a key's hash, in the place that its start gives
}

// Check tests a DER SubjectPublicKeyInfo that [Key] has accepted.
func (t *PrimeTest) Check(spki []byte) error {
	algorithm, key, _ := splitKey(spki)
	if algorithm != algorithmRSA {
		return nil
	}
	sum := sha256.Sum256(key)
	place := &t.passed[binary.BigEndian.Uint32(sum[:])%uint32(len(t.passed))]
	mark := [16]byte(sum[16:])
	t.mu.Lock()
	known := *place == mark
	t.mu.Unlock()
	if known {
		return nil
	}
	if n, _, _ := parseRSA(key); isPrimePower(n) {
		return errors.New("the RSA modulus is a prime or a power of one, so that anyone can work out the private key; make a new key with other software")
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	*place = mark
	return nil
}

// isPrimePower uses Fermat's little theorem. If n is a power of p, then p-1 divides
// n-1, so p divides 2^(n-1) - 1. Any other n that shares a factor with that number
// is as unfit.
func isPrimePower(n *big.Int) bool {
	if x := quickFermat(n); x != nil && coprime(x, n) {
		return false
	}
	return !coprime(fermat(n), n)
}

// fermat returns 2^(n-1) - 1, modulo n.
func fermat(n *big.Int) *big.Int {
	one := big.NewInt(1)
	x := new(big.Int).Exp(big.NewInt(2), new(big.Int).Sub(n, one), n)
	return x.Sub(x, one)
}

func coprime(a, b *big.Int) bool { return new(big.Int).GCD(nil, nil, a, b).BitLen() == 1 }
