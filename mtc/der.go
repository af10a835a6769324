package mtc

import (
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// DER elements that are the same in every entry or certificate.
const (
	derVersion3 = "\xa0\x03\x02\x01\x02"
	// id-alg-mtcProof, in the draft's experimental arc: 1.3.6.1.4.1.44363.47.0.
	derProofAlgorithm = "\x30\x0c\x06\x0a\x2b\x06\x01\x04\x01\x82\xda\x4b\x2f\x00"
	// id-rdna-trustAnchorID, likewise: 1.3.6.1.4.1.44363.47.1.
	derTrustAnchorID = "\x06\x0a\x2b\x06\x01\x04\x01\x82\xda\x4b\x2f\x01"
	derEmptyName     = "\x30\x00"
	derCritical      = "\x01\x01\xff"

	derDigitalSignature = "\x03\x02\x07\x80"
	derServerAuth       = "\x30\x0a\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x01"
	derKeyUsage         = "\x30\x0e\x06\x03" + oidKeyUsage + derCritical + "\x04\x04" + derDigitalSignature
	derExtKeyUsage      = "\x30\x13\x06\x03" + oidExtKeyUsage + "\x04\x0c" + derServerAuth
)

// The contents of the object identifiers of the standard extensions.
const (
	oidKeyUsage       = "\x55\x1d\x0f"
	oidSubjectAltName = "\x55\x1d\x11"
	oidExtKeyUsage    = "\x55\x1d\x25"
)

const (
	tagExtensions = asn1.Tag(0xa3) // [3] EXPLICIT
	tagDNSName    = asn1.Tag(0x82) // [2] IMPLICIT
)

// appendHeader appends the tag and length of an element with n < 65536 bytes of
// contents. Entries are written front to back with it, since cryptobyte.Builder
// allocates for every nested element.
func appendHeader(dst []byte, tag asn1.Tag, n int) []byte {
	switch {
	case n < 0x80:
		return append(dst, byte(tag), byte(n))
	case n < 0x100:
		return append(dst, byte(tag), 0x81, byte(n))
	}
	return append(dst, byte(tag), 0x82, byte(n>>8), byte(n))
}

// elementSize returns the size of an element with n < 65536 bytes of contents.
func elementSize(n int) int {
	switch {
	case n < 0x80:
		return n + 2
	case n < 0x100:
		return n + 3
	}
	return n + 4
}

// addTime writes a time as RFC 5280, section 4.1.2.5 requires.
func addTime(b *cryptobyte.Builder, t time.Time) {
	if t = t.UTC(); t.Year() < 2050 {
		b.AddASN1UTCTime(t)
	} else {
		b.AddASN1GeneralizedTime(t)
	}
}

func readTime(s *cryptobyte.String, t *time.Time) bool {
	if s.PeekASN1Tag(asn1.UTCTime) {
		return s.ReadASN1UTCTime(t)
	}
	return s.ReadASN1GeneralizedTime(t)
}

// skip consumes exactly the bytes want, if s starts with them.
func skip(s *cryptobyte.String, want string) bool {
	return len(*s) >= len(want) && string((*s)[:len(want)]) == want && s.Skip(len(want))
}

// unwrap replaces s, which must be one element with the given tag and nothing
// more, by its contents.
func unwrap(s *cryptobyte.String, tag asn1.Tag) bool {
	outer := *s
	return outer.ReadASN1(s, tag) && outer.Empty()
}
