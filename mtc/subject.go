package mtc

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// These limits keep every entry well within MaxEntrySize.
const (
	// MaxNames is the most names that an entry may hold.
	MaxNames = 100
	// MaxKeySize is the size of the largest SubjectPublicKeyInfo.
	MaxKeySize = 16 << 10

	maxNameSize      = 255
	maxAlgorithmSize = 255
)

// commonAlgorithms holds the key algorithms that a subject stores in one byte.
var commonAlgorithms = [...]string{
	"\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07", // P-256
	"\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00",                         // RSA
	"\x30\x10\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x05\x2b\x81\x04\x00\x22",             // P-384
	"\x30\x05\x06\x03\x2b\x65\x70",                                                         // Ed25519
}

// otherAlgorithm starts a subject that spells its algorithm out, after a length.
const otherAlgorithm = 0xff

// CheckSubject reports whether an entry can hold this key and these names,
// which is exactly when AppendSubject succeeds. It checks structure only, and
// does not judge whether a key is strong or a name valid.
func CheckSubject(spki []byte, names []string) error {
	if len(names) == 0 || len(names) > MaxNames {
		return fmt.Errorf("%d names, want 1 to %d", len(names), MaxNames)
	}
	for _, name := range names {
		if name == "" || len(name) > maxNameSize {
			return fmt.Errorf("name of %d bytes, want 1 to %d", len(name), maxNameSize)
		}
	}
	_, err := keyAlgorithm(spki)
	return err
}

// AppendSubject appends all that an entry takes from a request: the key's
// algorithm and hash, and the names. The form is compact, 33 bytes and the
// names for common keys, and is for Template.AppendEntry alone: it has no
// version and must not be stored or sent.
func AppendSubject(dst, spki []byte, names []string) ([]byte, error) {
	if err := CheckSubject(spki, names); err != nil {
		return dst, err
	}
	algorithm, _ := keyAlgorithm(spki)
	if i := slices.IndexFunc(commonAlgorithms[:], func(a string) bool { return a == string(algorithm) }); i >= 0 {
		dst = append(dst, byte(i))
	} else {
		dst = append(append(dst, otherAlgorithm, byte(len(algorithm))), algorithm...)
	}
	keyHash := sha256.Sum256(spki)
	dst = append(dst, keyHash[:]...)
	for _, name := range names {
		dst = append(appendHeader(dst, tagDNSName, len(name)), name...)
	}
	return dst, nil
}

// appendKey appends an entry's two key fields from subject, and returns the
// rest of subject: the contents of the GeneralNames.
func appendKey(dst, subject []byte) (entry, names []byte) {
	if subject[0] == otherAlgorithm {
		end := 2 + int(subject[1])
		dst, subject = append(dst, subject[2:end]...), subject[end:]
	} else {
		dst, subject = append(dst, commonAlgorithms[subject[0]]...), subject[1:]
	}
	dst = appendHeader(dst, asn1.OCTET_STRING, HashSize)
	return append(dst, subject[:HashSize]...), subject[HashSize:]
}

// keyAlgorithm returns the AlgorithmIdentifier of a SubjectPublicKeyInfo.
func keyAlgorithm(spki []byte) ([]byte, error) {
	s := cryptobyte.String(spki)
	var algorithm cryptobyte.String
	if len(spki) > MaxKeySize || !unwrap(&s, asn1.SEQUENCE) ||
		!s.ReadASN1Element(&algorithm, asn1.SEQUENCE) || len(algorithm) > maxAlgorithmSize ||
		!s.SkipASN1(asn1.BIT_STRING) || !s.Empty() {
		return nil, errors.New("key is not a DER SubjectPublicKeyInfo")
	}
	return algorithm, nil
}
