package mtc

import (
	"math/bits"
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// entryHeader starts every entry but the null entry: no entry extensions, and
// the type tbs_cert_entry.
const entryHeader = "\x00\x00\x00\x01"

// Template holds what all entries of one batch share. It is immutable.
type Template struct {
	head          []byte // all that comes before the key's algorithm
	common        []byte // the extensions that do not vary
	validatorsOID []byte
}

// NewTemplate is [Draft.NewTemplate] in draft 5.
func NewTemplate(caID string, notBefore, notAfter time.Time) *Template {
	return Draft5.NewTemplate(caID, notBefore, notAfter)
}

// NewTemplate returns the template for a CA and a validity period. The ID must
// have passed CheckCAID, and the times must lie in the years 1950 to 9999.
func (d Draft) NewTemplate(caID string, notBefore, notAfter time.Time) *Template {
	b := cryptobyte.NewBuilder([]byte(entryHeader + derVersion3))
	b.AddBytes(d.IssuerName(caID))
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		addTime(b, notBefore)
		addTime(b, notAfter)
	})
	b.AddBytes([]byte(derEmptyName))
	return &Template{head: b.BytesOrPanic(), common: commonExtensions(caID), validatorsOID: appendValidatorsOID(nil, caID)}
}

// commonExtensions are side by side, so that a bundle stores them as one repeat.
// The authority key identifier is there because ACME clients name a certificate
// by it (RFC 9773, section 4.1).
func commonExtensions(caID string) []byte {
	b := cryptobyte.NewBuilder([]byte(derKeyUsage + derExtKeyUsage))
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddBytes([]byte("\x06\x03" + oidAuthorityKey))
		b.AddASN1(asn1.OCTET_STRING, func(b *cryptobyte.Builder) {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
				b.AddASN1(tagKeyID, func(b *cryptobyte.Builder) { b.AddBytes(KeyID(caID)) })
			})
		})
	})
	return b.BytesOrPanic()
}

// AppendEntry appends the MerkleTreeCertEntry for a subject that AppendSubject
// made. Bit i of validators stands for operator i. It allocates only to grow dst.
func (t *Template) AppendEntry(dst, subject []byte, validators uint64) []byte {
	dst, names := appendKey(append(dst, t.head...), subject)

	const sanHead = "\x06\x03" + oidSubjectAltName + derCritical
	integerSize := bits.Len64(validators)/8 + 1 // with room for the sign
	validatorsSize := elementSize(len(t.validatorsOID)) + elementSize(elementSize(integerSize))
	sanSize := len(sanHead) + elementSize(elementSize(len(names)))
	size := len(t.common) + elementSize(validatorsSize) + elementSize(sanSize)

	dst = appendHeader(dst, tagExtensions, elementSize(size))
	dst = appendHeader(dst, asn1.SEQUENCE, size)
	dst = append(dst, t.common...)

	dst = appendHeader(dst, asn1.SEQUENCE, validatorsSize)
	dst = append(appendHeader(dst, asn1.OBJECT_IDENTIFIER, len(t.validatorsOID)), t.validatorsOID...)
	dst = appendHeader(dst, asn1.OCTET_STRING, elementSize(integerSize))
	dst = appendHeader(dst, asn1.INTEGER, integerSize)
	for i := integerSize - 1; i >= 0; i-- {
		dst = append(dst, byte(validators>>(8*i)))
	}

	dst = append(appendHeader(dst, asn1.SEQUENCE, sanSize), sanHead...)
	dst = appendHeader(dst, asn1.OCTET_STRING, elementSize(len(names)))
	return append(appendHeader(dst, asn1.SEQUENCE, len(names)), names...)
}
