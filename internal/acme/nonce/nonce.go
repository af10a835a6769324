// Package nonce issues the single-use values of RFC 8555, section 6.5.
//
// A nonce is an encrypted counter, so issuing one stores a single bit. Nothing
// survives a restart: the client gets badNonce with a fresh nonce, and retries.
package nonce

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"sync"
)

// span is how many of the newest nonces can be redeemed: 2 MiB of bits, and
// half an hour's worth at 10,000 requests a second.
const span = 1 << 24

// A Source issues and redeems nonces. It is safe for concurrent use.
type Source struct {
	block cipher.Block

	mu     sync.Mutex
	next   uint64
	unused []uint64 // a ring of span bits
}

// NewSource returns a Source with a fresh random key.
func NewSource() *Source {
	var key [16]byte
	rand.Read(key[:])
	block, _ := aes.NewCipher(key[:]) // fails only for a wrong key size
	return &Source{block: block, unused: make([]uint64, span/64)}
}

// Issue returns a nonce that has not been issued before.
func (s *Source) Issue() string {
	s.mu.Lock()
	n := s.next
	s.next++
	s.unused[n%span/64] |= 1 << (n % 64)
	s.mu.Unlock()

	// The block's second half stays zero, and so authenticates the first.
	var b [aes.BlockSize]byte
	binary.BigEndian.PutUint64(b[:], n)
	s.block.Encrypt(b[:], b[:])
	return base64.RawURLEncoding.EncodeToString(b[:])
}

// Redeem reports whether nonce was recently issued here and is used for the
// first time.
func (s *Source) Redeem(nonce string) bool {
	b, err := base64.RawURLEncoding.DecodeString(nonce)
	if err != nil || len(b) != aes.BlockSize {
		return false
	}
	s.block.Decrypt(b, b)
	n := binary.BigEndian.Uint64(b)

	s.mu.Lock()
	defer s.mu.Unlock()
	word, bit := &s.unused[n%span/64], uint64(1)<<(n%64)
	if binary.BigEndian.Uint64(b[8:]) != 0 || n >= s.next || s.next-n > span || *word&bit == 0 {
		return false
	}
	*word &^= bit
	return true
}
