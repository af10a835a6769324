// Package pkcs10 reads certificate requests (RFC 2986).
//
// Every operator reads one for each order, and crypto/x509 does that by reflection. So the form
// that nearly all clients write is read here, and crypto/x509 judges any other.
package pkcs10

import (
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"slices"
	"unicode/utf8"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

// Parts of that form, in DER.
const (
	version          = "\x02\x01\x00"
	commonName       = "\x06\x03\x55\x04\x03"
	extensionRequest = "\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x09\x0e"
	subjectAltName   = "\x06\x03\x55\x1d\x11"
	critical         = "\x01\x01\xff"

	ecdsaWithSHA256 = "\x30\x0a\x06\x08\x2a\x86\x48\xce\x3d\x04\x03\x02"
	rsaWithSHA256   = "\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0b\x05\x00"
	mldsa44         = "\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11"
	mldsa44Prefix   = "\x30\x82\x05\x32" + mldsa44 + "\x03\x82\x05\x21\x00" // of a key

	attributesTag asn1.Tag = 0xa0
	dnsNameTag    asn1.Tag = 0x82
)

// Parse is x509.ParseCertificateRequest, but may leave out the deprecated Attributes.
func Parse(der []byte) (*x509.CertificateRequest, error) {
	if csr := parseUsual(der); csr != nil {
		return csr, nil
	}
	return x509.ParseCertificateRequest(der)
}

// parseUsual returns nil unless a request has DNS names, at most a common name beside them, and a usual kind of key and signature.
func parseUsual(der cryptobyte.String) *x509.CertificateRequest {
	csr := &x509.CertificateRequest{Raw: der}
	outer := inside(der, asn1.SEQUENCE)
	if !outer.ReadASN1Element((*cryptobyte.String)(&csr.RawTBSCertificateRequest), asn1.SEQUENCE) {
		return nil
	}
	switch {
	case skip(&outer, ecdsaWithSHA256):
		csr.SignatureAlgorithm = x509.ECDSAWithSHA256
	case skip(&outer, rsaWithSHA256):
		csr.SignatureAlgorithm = x509.SHA256WithRSA
	case !skip(&outer, mldsa44):
		return nil
	}
	info := inside(csr.RawTBSCertificateRequest, asn1.SEQUENCE)
	if outer.ReadASN1BitStringAsBytes(&csr.Signature) && outer.Empty() && skip(&info, version) &&
		info.ReadASN1Element((*cryptobyte.String)(&csr.RawSubject), asn1.SEQUENCE) && readSubject(csr) &&
		info.ReadASN1Element((*cryptobyte.String)(&csr.RawSubjectPublicKeyInfo), asn1.SEQUENCE) && readKey(csr) && readNames(csr, info) {
		return csr
	}
	return nil
}

func readSubject(csr *x509.CertificateRequest) bool {
	if len(csr.RawSubject) == 2 { // It is empty.
		return true
	}
	attribute := inside(csr.RawSubject, asn1.SEQUENCE, asn1.SET, asn1.SEQUENCE)
	if !skip(&attribute, commonName) {
		return false
	}
	name := inside(attribute, asn1.UTF8String)
	if name == nil {
		name = inside(attribute, asn1.PrintableString)
	}
	csr.Subject.CommonName = string(name)
	csr.Subject.Names = []pkix.AttributeTypeAndValue{{Type: []int{2, 5, 4, 3}, Value: csr.Subject.CommonName}}
	return name != nil && !slices.ContainsFunc(name, func(c byte) bool {
		return (c < 'a' || c > 'z') && (c < '0' || c > '9') && c != '-' && c != '.' && c != '*'
	})
}

func readKey(csr *x509.CertificateRequest) bool {
	spki := cryptobyte.String(csr.RawSubjectPublicKeyInfo)
	switch csr.PublicKey = jws.UsualKey(spki); csr.PublicKey.(type) {
	case nil:
		return skip(&spki, mldsa44Prefix)
	case *rsa.PublicKey:
		csr.PublicKeyAlgorithm = x509.RSA
	default:
		csr.PublicKeyAlgorithm = x509.ECDSA
	}
	return true
}

func readNames(csr *x509.CertificateRequest, attributes cryptobyte.String) bool {
	attribute := inside(attributes, attributesTag, asn1.SEQUENCE)
	if !skip(&attribute, extensionRequest) {
		return false
	}
	extension := inside(attribute, asn1.SET, asn1.SEQUENCE, asn1.SEQUENCE)
	if !skip(&extension, subjectAltName) {
		return false
	}
	isCritical := skip(&extension, critical)
	value := inside(extension, asn1.OCTET_STRING)
	csr.Extensions = []pkix.Extension{{Id: []int{2, 5, 29, 17}, Critical: isCritical, Value: value}}
	for names := inside(value, asn1.SEQUENCE); !names.Empty(); {
		var name cryptobyte.String
		if !names.ReadASN1(&name, dnsNameTag) || slices.ContainsFunc(name, func(c byte) bool { return c >= utf8.RuneSelf }) {
			return false
		}
		csr.DNSNames = append(csr.DNSNames, string(name))
	}
	return csr.DNSNames != nil
}

// inside returns the contents of elements that each hold only the next, or nil if s is not exactly that.
func inside(s cryptobyte.String, tags ...asn1.Tag) cryptobyte.String {
	for _, tag := range tags {
		var contents cryptobyte.String
		if !s.ReadASN1(&contents, tag) || !s.Empty() {
			return nil
		}
		s = contents
	}
	return s
}

// skip takes a prefix off s, if it is there.
func skip(s *cryptobyte.String, prefix string) bool {
	return len(*s) >= len(prefix) && string((*s)[:len(prefix)]) == prefix && s.Skip(len(prefix))
}
