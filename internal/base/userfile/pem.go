package userfile

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lantern-trust/lantern/mtc"
)

// Certificate returns the DER of the first certificate in data, unparsed.
func Certificate(data []byte) ([]byte, error) {
	block, err := findBlock(data, "CERTIFICATE")
	if err != nil {
		return nil, err
	}
	return block.Bytes, nil
}

// CSR parses the first certificate signing request in data, without checking
// its signature.
func CSR(data []byte) (*x509.CertificateRequest, error) {
	block, err := findBlock(data, "CERTIFICATE REQUEST")
	if err != nil {
		return nil, err
	}
	csr, err := x509.ParseCertificateRequest(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("not a certificate signing request: %w", err)
	}
	return csr, nil
}

// PrivateKey parses the first private key in data: PKCS #8, PKCS #1 or SEC 1.
func PrivateKey(data []byte) (crypto.Signer, error) {
	block, err := findBlock(data, "PRIVATE KEY")
	if err != nil {
		return nil, err
	}
	if block.Type == "ENCRYPTED PRIVATE KEY" || strings.Contains(block.Headers["Proc-Type"], "ENCRYPTED") {
		return nil, errors.New("the key is encrypted: decrypt it with openssl pkey")
	}
	if block.Type == "OPENSSH PRIVATE KEY" {
		return nil, errors.New("the key is in OpenSSH's format, want PKCS #8")
	}
	if key, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
		return key, nil
	}
	if key, err := x509.ParsePKCS1PrivateKey(block.Bytes); err == nil {
		return key, nil
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return nil, errors.New("not an RSA, ECDSA or Ed25519 private key in PKCS #8, PKCS #1 or SEC 1")
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("a key of type %T cannot sign", key)
	}
	return signer, nil
}

// findBlock returns the first PEM block whose type ends in kind. A file that is
// one DER value counts as a block of that kind.
func findBlock(data []byte, kind string) (*pem.Block, error) {
	if s := cryptobyte.String(data); s.SkipASN1(asn1.SEQUENCE) && s.Empty() {
		return &pem.Block{Type: kind, Bytes: data}, nil
	}
	var others []string
	for _, text := range strings.Split(strings.Join(lines(data), "\n"), "-----BEGIN ")[1:] {
		// Blocks are decoded one by one, since pem.Decode passes over a damaged
		// block, and would give the next certificate of a chain in its place.
		found, _, _ := strings.Cut(text, "-----")
		if !strings.HasSuffix(found, kind) {
			others = append(others, found[:min(len(found), 40)])
			continue
		}
		block, _ := pem.Decode([]byte("-----BEGIN " + text))
		if block == nil {
			return nil, fmt.Errorf("the %s block is damaged or cut short", kind)
		}
		return block, nil
	}
	if len(others) > 0 {
		return nil, fmt.Errorf("want a %s, found %q", kind, slices.Compact(others[:min(len(others), 4)]))
	}
	return nil, fmt.Errorf("want a %s in PEM or DER, found neither", kind)
}

// PublicKey returns the DER SubjectPublicKeyInfo of the key in data, which may
// be a public key, a private key, a signing request or a certificate.
func PublicKey(data []byte) ([]byte, error) {
	if key, err := PrivateKey(data); err == nil {
		return x509.MarshalPKIXPublicKey(key.Public())
	}
	if csr, err := CSR(data); err == nil {
		return csr.RawSubjectPublicKeyInfo, nil
	}
	if der, err := Certificate(data); err == nil {
		if c, err := mtc.ParseCertificate(der); err == nil {
			return c.PublicKey, nil
		}
		if c, err := x509.ParseCertificate(der); err == nil {
			return c.RawSubjectPublicKeyInfo, nil
		}
	}
	block, err := findBlock(data, "PUBLIC KEY")
	if err != nil {
		return nil, err
	}
	if key, err := x509.ParsePKCS1PublicKey(block.Bytes); err == nil {
		return x509.MarshalPKIXPublicKey(key)
	}
	// Only the form is checked: the log has keys that crypto/x509 does not know.
	if err := mtc.CheckSubject(block.Bytes, []string{"any"}); err != nil {
		return nil, fmt.Errorf("not a key, signing request or certificate: %w", err)
	}
	return block.Bytes, nil
}
