package rules

import (
	"bytes"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lantern-trust/lantern/revocation"
)

// maxBlocked is over ten times the Debian weak keys of every accepted kind.
const maxBlocked = 1 << 24

var errBlocked = errors.New("the key is on a list of weak or leaked keys, such as Debian's of 2008 (CVE-2008-0166); make a new key")

// A Blocklist has keys whose private halves are known. No arithmetic shows that,
// so they must be listed. The zero value is empty.
//
// It keeps 64 bits of each fingerprint, in order: with a million listed, one good
// key in 2^43 is refused.
type Blocklist []uint64

// LoadBlocklist reads files that have one SHA-256 a line, in hexadecimal: a key's
// fingerprint, or the hash of its SubjectPublicKeyInfo. A # starts a comment.
func LoadBlocklist(paths ...string) (list Blocklist, err error) {
	for _, path := range paths {
		if list, err = list.appendFile(path); err != nil {
			return nil, err
		}
	}
	slices.Sort(list)
	return slices.Clone(list), nil // without the room to grow
}

func (b Blocklist) appendFile(path string) (Blocklist, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	lines, sum := newLines(f), make([]byte, 0, sha256.Size)
	for n := 1; lines.Scan(); n++ {
		line, _, _ := bytes.Cut(lines.Bytes(), []byte("#"))
		line = bytes.TrimSpace(line)
		if len(line) == 0 {
			continue
		}
		sum, err = hex.AppendDecode(sum[:0], line)
		if err != nil || len(sum) != sha256.Size {
			return nil, fmt.Errorf("%s, line %d: not a SHA-256 in hexadecimal", path, n)
		}
		b = append(b, binary.BigEndian.Uint64(sum))
		if len(b) > maxBlocked {
			return nil, fmt.Errorf("%s: more than %d keys in all", path, maxBlocked)
		}
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return b, nil
}

// Check reports whether a DER SubjectPublicKeyInfo is listed, or its [revocation.Twin] or a customary form is.
func (b Blocklist) Check(spki []byte) error {
	if len(b) == 0 {
		return nil
	}
	if b.has(Fingerprint(spki)) || b.has(sha256.Sum256(spki)) {
		return errBlocked
	}
	if twin := revocation.Twin(spki); twin != nil && b.has(sha256.Sum256(twin)) {
		return errBlocked
	}
	if algorithm, key, _ := splitKey(spki); algorithm == algorithmRSA && b.hasCustomary(key) {
		return errBlocked
	}
	return nil
}

// hasCustomary tries an RSA key's modulus with the other exponents that tools have chosen. All would take 2^30 hashes.
func (b Blocklist) hasCustomary(key []byte) bool {
	n, _, ok := parseRSA(key)
	return ok && slices.ContainsFunc([]int{3, 17, 35, 37, 257}, func(e int) bool {
		form, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: n, E: e}) // nil if it fails
		return b.has(sha256.Sum256(form))
	})
}

func (b Blocklist) has(sum [sha256.Size]byte) bool {
	_, listed := slices.BinarySearch(b, binary.BigEndian.Uint64(sum[:]))
	return listed
}

// SameKey reports whether one private key opens both DER SubjectPublicKeyInfos.
func SameKey(a, b []byte) bool { return Fingerprint(a) == Fingerprint(b) }

// Fingerprint hashes the part of a key that its private half follows from, so
// that another exponent or a negated point does not hide it: the RSA modulus or
// the x coordinate without leading zeros, or else the raw key.
func Fingerprint(spki []byte) [sha256.Size]byte {
	algorithm, key, _ := splitKey(spki)
	switch algorithm {
	case algorithmRSA:
		var fields, modulus cryptobyte.String
		if input := cryptobyte.String(key); input.ReadASN1(&fields, asn1.SEQUENCE) && fields.ReadASN1(&modulus, asn1.INTEGER) {
			key = bytes.TrimLeft(modulus, "\x00")
		}
	case algorithmP256, algorithmP384:
		if len(key) > 0 {
			key = bytes.TrimLeft(key[1:(len(key)+1)/2], "\x00")
		}
	}
	return sha256.Sum256(key)
}
