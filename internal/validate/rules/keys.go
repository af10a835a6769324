package rules

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// The contents of each acceptable AlgorithmIdentifier. The Baseline
// Requirements (section 7.1.3.1) ask for these exact bytes, and crypto/x509
// does not know ML-DSA.
const (
	algorithmRSA     = "\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01" + "\x05\x00"
	algorithmP256    = "\x06\x07\x2a\x86\x48\xce\x3d\x02\x01" + "\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"
	algorithmP384    = "\x06\x07\x2a\x86\x48\xce\x3d\x02\x01" + "\x06\x05\x2b\x81\x04\x00\x22"
	algorithmEd25519 = "\x06\x03\x2b\x65\x70"
	algorithmMLDSA44 = "\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11"
	algorithmMLDSA65 = "\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x12"
	algorithmMLDSA87 = "\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x13"
)

// maxKeySize is above the largest acceptable key, ML-DSA-87's.
const maxKeySize = 4096

// Key reports why a DER SubjectPublicKeyInfo is not fit for a certificate or an
// account. It takes microseconds, and leaves one slow test to a [PrimeTest].
func Key(spki []byte) error {
	if len(spki) > maxKeySize {
		return fmt.Errorf("the key is larger than %d bytes", maxKeySize)
	}
	algorithm, key, ok := splitKey(spki)
	if !ok {
		return errors.New("the key is not a DER SubjectPublicKeyInfo")
	}
	switch algorithm {
	case algorithmRSA:
		return checkRSA(key)
	case algorithmP256:
		return checkPoint(ecdh.P256(), key)
	case algorithmP384:
		return checkPoint(ecdh.P384(), key)
	case algorithmEd25519:
		return checkEd25519(key)
	case algorithmMLDSA44:
		return checkSize("ML-DSA-44", key, 1312)
	case algorithmMLDSA65:
		return checkSize("ML-DSA-65", key, 1952)
	case algorithmMLDSA87:
		return checkSize("ML-DSA-87", key, 2592)
	}
	return errors.New("the key's algorithm is not supported; use RSA (not RSA-PSS), P-256, P-384, Ed25519 or ML-DSA")
}

// KeyTypes lists what [KeyType] returns for a key that is fit.
func KeyTypes() []string {
	return []string{"rsa", "p256", "p384", "ed25519", "ml-dsa-44", "ml-dsa-65", "ml-dsa-87"}
}

// KeyType names the algorithm of a DER SubjectPublicKeyInfo.
func KeyType(spki []byte) string {
	algorithm, _, _ := splitKey(spki)
	known := []string{algorithmRSA, algorithmP256, algorithmP384, algorithmEd25519, algorithmMLDSA44, algorithmMLDSA65, algorithmMLDSA87}
	if i := slices.Index(known, algorithm); i >= 0 {
		return KeyTypes()[i]
	}
	return "other"
}

func splitKey(input cryptobyte.String) (algorithm string, key []byte, ok bool) {
	var info, identifier cryptobyte.String
	ok = input.ReadASN1(&info, asn1.SEQUENCE) && input.Empty() &&
		info.ReadASN1(&identifier, asn1.SEQUENCE) && info.ReadASN1BitStringAsBytes(&key) && info.Empty()
	for _, known := range [...]string{algorithmP256, algorithmRSA} {
		if string(identifier) == known {
			return known, key, ok // with no copy
		}
	}
	return string(identifier), key, ok
}

func checkPoint(curve ecdh.Curve, key []byte) error {
	if _, err := curve.NewPublicKey(key); err != nil {
		return fmt.Errorf("the key is not an uncompressed point on %v", curve)
	}
	return nil
}

// checkEd25519 refuses the points of small order, under which anyone can sign, and
// second encodings of a point, which would slip past a blocklist.
func checkEd25519(key []byte) error {
	var (
		point edwards25519.Point
		y     field.Element
	)
	if _, err := point.SetBytes(key); err != nil {
		return errors.New("the key is not a point on Ed25519")
	}
	if point.MultByCofactor(&point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return errors.New("the Ed25519 key has a small order, so that anyone can sign with it; make a new key")
	}
	if _, err := y.SetBytes(key); err != nil || !bytes.Equal(y.Bytes()[:31], key[:31]) {
		return errors.New("the Ed25519 key is not in its canonical encoding")
	}
	return nil
}

func checkSize(algorithm string, key []byte, size int) error {
	if len(key) != size {
		return fmt.Errorf("an %s key has %d bytes, not %d", algorithm, size, len(key))
	}
	return nil
}
