// Package nonce issues the single-use values of RFC 8555, section 6.5.
//
// A nonce is an encrypted counter, so issuing one stores a single bit. Nonces
// survive an orderly restart. After a crash the client gets badNonce with a fresh
// nonce, and retries.
package nonce

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// span is how many of the newest nonces can be redeemed: 2 MiB of bits, and
// half an hour's worth at 10,000 requests a second.
const span = 1 << 24

// A Source issues and redeems nonces. It is safe for concurrent use.
type Source struct {
	block cipher.Block

	mu sync.Mutex
	header
	unused []byte // a ring of span bits
}

// A header begins the saved file, and the ring follows it.
type header struct {
	Key   [16]byte
	Next  uint64
	Saved int64 // in Unix seconds
}

// maxAge outlasts an upgrade. An older file may be from a backup.
const maxAge = 10 * time.Minute

// Resume returns the Source that was last saved at path, if that was a moment ago, and
// otherwise one with a fresh key. It removes the file, since a second use of it would
// make spent nonces good again.
func Resume(d disk.Disk, path string) (*Source, error) {
	saved, err := os.ReadFile(path)
	if err == nil {
		err = errors.Join(os.Remove(path), d.SyncDir(filepath.Dir(path)))
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	s := new(Source)
	_, err = binary.Decode(saved, binary.BigEndian, &s.header)
	if age := time.Since(time.Unix(s.Saved, 0)); err != nil || age < 0 || age > maxAge || s.Key == [16]byte{} {
		s.header, saved = header{}, nil
		rand.Read(s.Key[:])
	}
	s.unused = make([]byte, span/8)
	copy(s.unused, saved[min(len(saved), binary.Size(s.header)):])
	s.block, _ = aes.NewCipher(s.Key[:]) // fails only for a wrong key size
	return s, nil
}

// Save keeps the Source for the next start. It must not be used afterwards.
func (s *Source) Save(d disk.Disk, path string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Saved = time.Now().Unix()
	head, _ := binary.Append(nil, binary.BigEndian, s.header) // its size is fixed
	return d.Replace(path, filepath.Dir(path), 0o600, head, s.unused[:min(s.Next/8+1, span/8)])
}

// Issue returns a nonce that has not been issued before.
func (s *Source) Issue() string {
	s.mu.Lock()
	n := s.Next
	s.Next++
	s.unused[n%span/8] |= 1 << (n % 8)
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
	word, bit := &s.unused[n%span/8], byte(1)<<(n%8)
	if binary.BigEndian.Uint64(b[8:]) != 0 || n >= s.Next || s.Next-n > span || *word&bit == 0 {
		return false
	}
	*word &^= bit
	return true
}
