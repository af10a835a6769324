// Package format reads and verifies Lantern's signed bytes. It is written from
// docs/reference/formats.md, docs/reference/log.md and docs/reference/api.md, and not from the product's code.
package format

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
)

// A Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [sha256.Size]byte

// Sum hashes the concatenation of parts.
func Sum(parts ...[]byte) (sum Hash) {
	h := sha256.New()
	for _, part := range parts {
		h.Write(part)
	}
	h.Sum(sum[:0])
	return sum
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// UnmarshalText reads 64 hexadecimal digits.
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }

func unhex(into, text []byte) error {
	if len(text) != 2*len(into) {
		return fmt.Errorf("want %d hexadecimal digits, not %d", 2*len(into), len(text))
	}
	_, err := hex.Decode(into, text)
	return err
}

// A Set has the bit of value 2^i set if it contains operator i.
type Set uint64

// SetOf returns the set of the given operators.
func SetOf(operators ...int) (s Set) {
	for _, n := range operators {
		s |= 1 << uint(n)
	}
	return s
}

// Has reports whether operator n is in s.
func (s Set) Has(n int) bool { return s&SetOf(n) != 0 }

// Len counts the operators in s.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

func (s Set) String() string {
	var members []int
	for ; s != 0; s &= s - 1 {
		members = append(members, bits.TrailingZeros64(uint64(s)))
	}
	return fmt.Sprint(members)
}

var errMalformed = errors.New("malformed")

// A reader takes fields off the front of its input. After the first fault it
// yields only empty values, so a parser need ask only once, with end.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) require(ok bool) { r.failed = r.failed || !ok }

func (r *reader) take(n uint64) []byte {
	if r.require(n <= uint64(len(r.rest))); r.failed {
		r.rest = nil
		return nil
	}
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

// uint reads a big-endian integer of size bytes.
func (r *reader) uint(size uint64) uint64 { return bigEndian(r.take(size)) }

// vector reads bytes that follow their length, which has size bytes.
func (r *reader) vector(size uint64) []byte { return r.take(r.uint(size)) }

func (r *reader) hash() (h Hash) {
	copy(h[:], r.take(sha256.Size))
	return h
}

// hashes reads hashes to the end.
func (r *reader) hashes() (all []Hash) {
	for len(r.rest) > 0 {
		all = append(all, r.hash())
	}
	return all
}

// element reads one DER element, and returns all of it and its content.
func (r *reader) element() (whole, content []byte) {
	from := r.rest
	r.take(1)
	length := r.uint(1)
	if length > 0x7f {
		length = r.uint(length & 0x7f)
	}
	content = r.take(length)
	return from[:len(from)-len(r.rest)], content
}

// enter reads one DER element, and returns a reader of its content.
func (r *reader) enter() *reader {
	_, content := r.element()
	return &reader{content, r.failed}
}

// skip passes over n DER elements.
func (r *reader) skip(n int) *reader {
	for range n {
		r.element()
	}
	return r
}

func (r *reader) end() error {
	if r.failed || len(r.rest) > 0 {
		return errMalformed
	}
	return nil
}

func bigEndian(b []byte) (n uint64) {
	for _, digit := range b {
		n = n<<8 | uint64(digit)
	}
	return n
}

// be encodes n in size bytes, big-endian.
func be(size int, n uint64) []byte { return binary.BigEndian.AppendUint64(nil, n)[8-size:] }

// vector encodes s after its length, which has size bytes.
func vector[T string | []byte](size int, s T) []byte { return append(be(size, uint64(len(s))), s...) }
