package mtc

import (
	"time"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"
)

// DER elements that are the same in every entry or certificate.
const (
	derVersion3  = "\xa0\x03\x02\x01\x02"
	derEmptyName = "\x30\x00"
	derCritical  = "\x01\x01\xff"

	derDigitalSignature = "\x03\x02\x07\x80"
	derServerAuth       = "\x30\x0a\x06\x08\x2b\x06\x01\x05\x05\x07\x03\x01"
	derKeyUsage         = "\x30\x0e\x06\x03" + oidKeyUsage + derCritical + "\x04\x04" + derDigitalSignature
	derExtKeyUsage      = "\x30\x13\x06\x03" + oidExtKeyUsage + "\x04\x0c" + derServerAuth
)

// The contents of the object identifiers of the standard extensions.
const (
	oidKeyUsage       = "\x55\x1d\x0f"
	oidSubjectAltName = "\x55\x1d\x11"
	oidAuthorityKey   = "\x55\x1d\x23"
	oidExtKeyUsage    = "\x55\x1d\x25"
)

const (
	tagExtensions = asn1.Tag(0xa3) // [3] EXPLICIT
	tagKeyID      = asn1.Tag(0x80) // [0] IMPLICIT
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

// readTime reads only what addTime writes. It does without cryptobyte's readers,
// which parse with a layout and format the result again.
func readTime(s *cryptobyte.String, t *time.Time) bool {
	var text cryptobyte.String
	var tag asn1.Tag
	if !s.ReadAnyASN1(&text, &tag) {
		return false
	}
	ok := true
	next := func() int {
		var digits []byte
		if ok = ok && text.ReadBytes(&digits, 2) && digits[0]-'0' <= 9 && digits[1]-'0' <= 9; !ok {
			return 0
		}
		return int(digits[0]-'0')*10 + int(digits[1]-'0')
	}
	year := next()
	if tag == asn1.UTCTime {
		year = 1950 + (year+50)%100
	} else if year = year*100 + next(); tag != asn1.GeneralizedTime || year < 2050 {
		return false
	}
	month, day, hour, minute, second := time.Month(next()), next(), next(), next(), next()
	*t = time.Date(year, month, day, hour, minute, second, 0, time.UTC)
	_, gotMonth, gotDay := t.Date() // these differ if the month, day or hour is out of range
	return ok && string(text) == "Z" && gotMonth == month && gotDay == day && minute < 60 && second < 60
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
