package mtc

import (
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// A Draft is a version of draft-ietf-plants-merkle-tree-certs. They differ in the
// issuer's name, which is inside the entry, so an entry is of one draft for ever.
type Draft uint8

const (
	// Draft5 uses the draft's experimental object identifiers.
	Draft5 Draft = 5
	// Draft9 uses the assigned ones. Its bytes are those of every draft since -07.
	Draft9 Draft = 9
)

const (
	// id-alg-mtcProof: 1.3.6.1.4.1.44363.47.0, and later 1.3.6.1.5.5.7.6.67.
	derProofAlgorithm5 = "\x30\x0c\x06\x0a\x2b\x06\x01\x04\x01\x82\xda\x4b\x2f\x00"
	derProofAlgorithm9 = "\x30\x0a\x06\x08\x2b\x06\x01\x05\x05\x07\x06\x43"
	// id-rdna-trustAnchorID: 1.3.6.1.4.1.44363.47.1, and later 1.3.6.1.5.5.7.25.3.
	derTrustAnchorID5 = "\x06\x0a\x2b\x06\x01\x04\x01\x82\xda\x4b\x2f\x01"
	derTrustAnchorID9 = "\x06\x08\x2b\x06\x01\x05\x05\x07\x19\x03"

	tagRelativeOID = asn1.Tag(13)

	// maxCAIDSize9 is what draft 9's 32 bytes for an ID leave after a landmark's
	// three components, with five bytes for its number.
	maxCAIDSize9 = 32 - 1 - 1 - 5
)

// Check reports whether d is a known draft, in which a CA can have this ID. The ID
// must have passed CheckID.
func (d Draft) Check(caID string) error {
	switch size := len(BinaryID(caID)); {
	case d != Draft5 && d != Draft9:
		return fmt.Errorf("draft %d, want %d or %d", d, Draft5, Draft9)
	case d == Draft9 && size > maxCAIDSize9:
		return fmt.Errorf("CA ID %s has %d bytes in binary, and draft 9 has room for %d", caID, size, maxCAIDSize9)
	}
	return nil
}

func (d Draft) proofAlgorithm() string {
	if d == Draft9 {
		return derProofAlgorithm9
	}
	return derProofAlgorithm5
}

// IssuerName returns the DER distinguished name of the CA with the given ID.
func (d Draft) IssuerName(caID string) []byte {
	attribute, tag, value := derTrustAnchorID5, asn1.UTF8String, []byte(caID)
	if d == Draft9 {
		attribute, tag, value = derTrustAnchorID9, tagRelativeOID, BinaryID(caID)
	}
	b := cryptobyte.NewBuilder(nil)
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddASN1(asn1.SET, func(b *cryptobyte.Builder) {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
				b.AddBytes([]byte(attribute))
				b.AddASN1(tag, func(b *cryptobyte.Builder) { b.AddBytes(value) })
			})
		})
	})
	return b.BytesOrPanic()
}

// readIssuer reads what IssuerName writes.
func readIssuer(s *cryptobyte.String) (d Draft, caID string, err error) {
	var name cryptobyte.String
	ok := s.ReadASN1(&name, asn1.SEQUENCE) && unwrap(&name, asn1.SET) && unwrap(&name, asn1.SEQUENCE)
	switch {
	case ok && skip(&name, derTrustAnchorID5):
		d, ok = Draft5, unwrap(&name, asn1.UTF8String)
		caID = string(name)
	case ok && skip(&name, derTrustAnchorID9) && unwrap(&name, tagRelativeOID):
		d = Draft9
		caID, ok = textID(name)
	default:
		ok = false
	}
	if !ok {
		return 0, "", errors.New("issuer is not a CA ID")
	}
	if err := CheckID(caID); err != nil {
		return 0, "", fmt.Errorf("issuer: %w", err)
	}
	return d, caID, nil
}

// textID is the inverse of BinaryID. It refuses a component with a leading zero digit.
func textID(id []byte) (string, bool) {
	text := make([]byte, 0, maxIDLength)
	for start, i := 0, 0; i < len(id) && len(id) <= maxIDLength; i++ {
		if id[i]&0x80 != 0 {
			continue
		}
		n, ok := lastComponent(id[start:i+1], nil)
		if !ok {
			break
		}
		if text, start = strconv.AppendUint(text, n, 10), i+1; start == len(id) {
			return string(text), true
		}
		text = append(text, '.')
	}
	return "", false
}
