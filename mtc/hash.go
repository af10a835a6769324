// Package mtc implements the encoding of Merkle Tree Certificates
// (draft-ietf-plants-merkle-tree-certs-05 and -09) as Lantern uses it: RFC 6962
// trees and their proofs, the place of batches in one log, log entries, and the
// X.509 certificates that prove them.
//
// The package knows nothing of operators or signatures. To decide whether to
// trust a certificate, use package verify.
package mtc

import (
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// HashSize is the length of a Hash in bytes.
const HashSize = sha256.Size

// Hash is a SHA-256 value. Its text form is hexadecimal.
type Hash [HashSize]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != 2*HashSize {
		return fmt.Errorf("hash has %d characters, want %d hexadecimal digits", len(text), 2*HashSize)
	}
	if _, err := hex.Decode(h[:], text); err != nil {
		return fmt.Errorf("hash: %w", err)
	}
	return nil
}

// AppendHashes appends the bytes of each hash.
func AppendHashes(dst []byte, hashes []Hash) []byte {
	for i := range hashes {
		dst = append(dst, hashes[i][:]...)
	}
	return dst
}

// ReadHashes reads count hashes from s, and reports whether it had that many.
func ReadHashes(s *cryptobyte.String, hashes *[]Hash, count int) bool {
	var b []byte
	if !s.ReadBytes(&b, count*HashSize) {
		return false
	}
	*hashes = slices.Grow([]Hash(nil), count)
	for h := range slices.Chunk(b, HashSize) {
		*hashes = append(*hashes, Hash(h))
	}
	return true
}

// The prefixes that keep leaves and nodes apart (RFC 6962, section 2.1).
const (
	leafPrefix = 0
	nodePrefix = 1
)

// LeafHash returns the hash of the tree whose only leaf is entry.
// It does not allocate.
func LeafHash(entry []byte) (sum Hash) {
	h := sha256.New()
	h.Write([]byte{leafPrefix})
	h.Write(entry)
	h.Sum(sum[:0])
	return sum
}

// NodeHash returns the hash of the node with children l and r.
// It does not allocate.
func NodeHash(l, r Hash) Hash {
	var node [2 * sha256.BlockSize]byte
	node[0] = nodePrefix
	copy(node[1:], l[:])
	copy(node[1+HashSize:], r[:])
	if stateIsSum {
		return stateAfter(&node)
	}
	return sha256.Sum256(node[:nodeSize])
}

const nodeSize = 1 + 2*HashSize

// stateIsSum says that this Go release encodes a hash's state as stateAfter expects.
var stateIsSum = stateAfter(new([2 * sha256.BlockSize]byte)) == sha256.Sum256(make([]byte, nodeSize))

// stateAfter pads a node as SHA-256 does, and hashes both blocks in one call. That takes 30% less time
// than Sum256, and nodes are half of a verification.
func stateAfter(node *[2 * sha256.BlockSize]byte) Hash {
	node[nodeSize] = 0x80
	binary.BigEndian.PutUint16(node[len(node)-2:], 8*nodeSize)
	h := sha256.New()
	h.Write(node[:])
	state, _ := h.(encoding.BinaryAppender).AppendBinary(node[:0]) // It cannot fail.
	return Hash(state[len("sha\x03"):])
}
