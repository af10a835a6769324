package format

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"math/big"
	"slices"
)

// Revocations is one batch's revocation list.
type Revocations struct {
	Keys   []Hash
	Ranges [][2]uint64 // each a start, and an end that is not in the range
}

// List returns the hash that w has for the revocation list of batch n, or zero.
func (w *Window) List(n uint64) Hash {
	if !w.lists(n) {
		return Hash{}
	}
	return w.row(n).list
}

// ParseRevocations reads a revocation list that is not empty.
func ParseRevocations(raw []byte) (l Revocations, err error) {
	r := reader{rest: raw}
	r.require(len(raw) <= 32<<20 && r.uint(1) == 0x71)
	for n := r.varint(); n > 0 && !r.failed; n-- {
		key := r.hash()
		r.require(len(l.Keys) == 0 || bytes.Compare(l.Keys[len(l.Keys)-1][:], key[:]) < 0)
		l.Keys = append(l.Keys, key)
	}
	for least := uint64(0); len(r.rest) > 0 && !r.failed; {
		gap, length := r.varint(), uint64(1)
		if gap%2 == 1 {
			length = r.varint() + 2
		}
		start := least + gap/2
		r.require(start+length < maxLogSize)
		l.Ranges, least = append(l.Ranges, [2]uint64{start, start + length}), start+length+1
	}
	if r.end() != nil || len(l.Keys)+len(l.Ranges) == 0 {
		return l, errors.New("the revocation list is malformed")
	}
	return l, nil
}

// Covers reports whether the list revokes the entry at index, whose key has this hash.
func (l Revocations) Covers(index uint64, key Hash) bool {
	return slices.Contains(l.Keys, key) || slices.ContainsFunc(l.Ranges, func(r [2]uint64) bool { return r[0] <= index && index < r[1] })
}

// KeyForms returns the hashes that a list has for a compromised key: its own and, on a curve, that of its negation.
func KeyForms(key []byte) []Hash {
	parsed, _ := x509.ParsePKIXPublicKey(key) // One that does not parse is on no curve.
	negated := bytes.Clone(key)
	switch point := parsed.(type) {
	case *ecdsa.PublicKey:
		y := negated[len(key)-(point.Params().BitSize+7)/8:]
		new(big.Int).Sub(point.Params().P, new(big.Int).SetBytes(y)).FillBytes(y)
	case ed25519.PublicKey:
		negated[len(key)-1] ^= 0x80
	default:
		return []Hash{Sum(key)}
	}
	return []Hash{Sum(key), Sum(negated)}
}

// varint reads seven bits to a byte, lowest first, in the fewest bytes and at most seven.
func (r *reader) varint() (n uint64) {
	for i := range 7 {
		b := r.uint(1)
		if n |= b & 0x7f << (7 * i); b < 0x80 {
			r.require(i == 0 || b != 0)
			return n
		}
	}
	r.require(false)
	return 0
}
