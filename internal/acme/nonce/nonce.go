// Package nonce issues the single-use values of RFC 8555, section 6.5.
//
// A nonce is an encrypted counter, so issuing one stores a single bit. Nonces
// survive an orderly restart. After a crash the client gets badNonce with a fresh
// nonce, and retries.
package nonce

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sync"
)

// span is how many of the newest nonces can be redeemed: 2 MiB of bits, and
// half an hour's worth at 10,000 requests a second.
const span = 1 << 24

// A Source issues and redeems nonces. It is safe for concurrent use.
type Source struct {
	block cipher.Block
	lives []life // the newest is last

	mu sync.Mutex
	header
	unused []byte // a ring of span bits
}

// A life is one run of the process. After a disk is rolled back, another uses the same numbers, and not the same tag.
type life struct{ First, Tag uint64 }

// tagOf returns the tag of the life that issued a number.
func (s *Source) tagOf(n uint64) (_ uint64, known bool) {
	for _, l := range slices.Backward(s.lives) {
		if n >= l.First {
			return l.Tag, true
		}
	}
	return 0, false
}

// Issue returns a nonce that has not been issued before.
func (s *Source) Issue() string {
	s.mu.Lock()
	n := s.Next
	s.Next++
	s.unused[n%span/8] |= 1 << (n % 8)
	s.mu.Unlock()

	// The block's second half authenticates the first.
	var b [aes.BlockSize]byte
	binary.BigEndian.PutUint64(b[:], n)
	binary.BigEndian.PutUint64(b[8:], s.lives[len(s.lives)-1].Tag)
	s.block.Encrypt(b[:], b[:])
	return base64.RawURLEncoding.EncodeToString(b[:])
}

func (s *Source) number(nonce string) (n uint64, issued bool) {
	b, err := base64.RawURLEncoding.DecodeString(nonce)
	if err != nil || len(b) != aes.BlockSize {
		return 0, false
	}
	s.block.Decrypt(b, b)
	n = binary.BigEndian.Uint64(b)
	tag, known := s.tagOf(n)
	return n, known && tag == binary.BigEndian.Uint64(b[8:])
}

// Knows reports whether nonce was issued here, spent or not.
func (s *Source) Knows(nonce string) bool {
	_, issued := s.number(nonce)
	return issued
}

// Redeem reports whether nonce was recently issued here and is used for the
// first time.
func (s *Source) Redeem(nonce string) bool { return s.flip(nonce, true) }

// Restore makes a redeemed nonce good again, for a call that has had no effect, and reports whether it could.
func (s *Source) Restore(nonce string) bool { return s.flip(nonce, false) }

func (s *Source) flip(nonce string, unused bool) bool {
	n, issued := s.number(nonce)
	if !issued {
		return false
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	word, bit := &s.unused[n%span/8], byte(1)<<(n%8)
	if n >= s.Next || s.Next-n > span || (*word&bit != 0) != unused {
		return false
	}
	*word ^= bit
	return true
}
