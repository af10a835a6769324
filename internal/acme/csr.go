package acme

import (
	"cmp"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/sign"
	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"github.com/cloudflare/circl/sign/mldsa/mldsa65"
	"github.com/cloudflare/circl/sign/mldsa/mldsa87"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
)

// maxRSAKeySize fits a 4096-bit key, and so bounds the cost of checking a CSR's signature.
const maxRSAKeySize = 600

var errKeyAlgorithm = errors.New("the algorithm of the CSR's key is not supported; use RSA (not RSA-PSS), P-256, P-384, Ed25519 or ML-DSA")

// signatureSchemes says how each kind of key may sign a CSR.
var signatureSchemes = map[x509.PublicKeyAlgorithm]string{
	x509.RSA:                       "PKCS #1 v1.5 with SHA-256, or RSA-PSS with SHA-256 for the message and for MGF1, and a salt of 32 bytes",
	x509.ECDSA:                     "ECDSA with SHA-256 or SHA-384",
	x509.Ed25519:                   "pure Ed25519, with no hash",
	x509.UnknownPublicKeyAlgorithm: "pure ML-DSA, with no hash, and the key's own parameter set",
}

// VerifyFinalize checks that a finalize call is signed by a key, and has a good CSR for an order's names.
// It returns the key to certify. It is what a checking worker does for [Options.Checked].
func VerifyFinalize(body, key []byte, names []string) (subject []byte, _ error) {
	m, err := jws.Parse(body)
	if err != nil {
		return nil, err
	}
	payload, err := m.Verify(key)
	if err != nil {
		return nil, err
	}
	return subjectOf(payload, names)
}

// subjectOf returns the key in the payload of a finalize call, if its CSR is good.
func subjectOf(payload []byte, names []string) ([]byte, error) {
	csr, err := order.ReadCSR(payload, names)
	if err == nil {
		err = cmp.Or(verifyCSR(csr), checkCSR(csr, names))
	}
	if err != nil {
		return nil, err
	}
	return csr.RawSubjectPublicKeyInfo, nil
}

// verifyCSR checks that a CSR is signed by its own key.
func verifyCSR(csr *x509.CertificateRequest) error {
	if csr.PublicKeyAlgorithm == x509.RSA && len(csr.RawSubjectPublicKeyInfo) > maxRSAKeySize {
		return errors.New("the CSR's key is too large: RSA keys have at most 4096 bits")
	}
	if key, ok := csr.PublicKey.(*rsa.PublicKey); ok && key.N.BitLen() < 1024 { // crypto/rsa checks no signature by it
		return fmt.Errorf("the CSR's RSA key has %d bits; use 2048, 3072 or 4096", key.N.BitLen())
	}
	scheme, supported := signatureSchemes[csr.PublicKeyAlgorithm]
	switch err := checkPossession(csr); {
	case !supported || errors.Is(err, errKeyAlgorithm):
		return errKeyAlgorithm
	case errors.Is(err, x509.ErrUnsupportedAlgorithm) || errors.As(err, new(x509.InsecureAlgorithmError)):
		return errors.New("the algorithm of the CSR's signature is not supported; sign it by " + scheme)
	case err != nil:
		return fmt.Errorf("the CSR is not signed by its own key: %w", err)
	}
	return nil
}

// checkCSR refuses a CSR that asks for what its certificate would silently lack.
func checkCSR(csr *x509.CertificateRequest, names []string) error {
	for _, attribute := range csr.Subject.Names { // crypto/x509 shows only the last common name
		name, _ := attribute.Value.(string)
		if attribute.Type.String() == "2.5.4.3" && name != "" && !slices.Contains(names, order.CanonicalNames([]string{name})[0]) {
			return fmt.Errorf("the CSR's common name %q is not among the names of the order", name)
		}
	}
	for _, e := range csr.Extensions {
		if err := checkExtension(csr, e); err != nil {
			return err
		}
	}
	return nil
}

func checkExtension(csr *x509.CertificateRequest, e pkix.Extension) error {
	switch e.Id.String() {
	case "2.5.29.17": // subjectAltName; crypto/x509 skips the kinds of name that it does not know
		var names []asn1.RawValue
		if _, err := asn1.Unmarshal(e.Value, &names); err != nil || len(names) != len(csr.DNSNames) {
			return errors.New("the CSR may ask only for DNS names")
		}
	case "2.5.29.19": // basicConstraints
		var constraints struct {
			IsCA bool `asn1:"optional"`
		}
		if _, err := asn1.Unmarshal(e.Value, &constraints); err != nil || constraints.IsCA {
			return errors.New("the CSR asks for a CA certificate")
		}
	case "1.3.6.1.5.5.7.1.24":
		return errors.New("the CSR asks for OCSP Must-Staple, and this CA has no OCSP")
	}
	return nil
}

// checkPossession adds ML-DSA (RFC 9881), which crypto/x509 does not know.
func checkPossession(csr *x509.CertificateRequest) error {
	if csr.PublicKeyAlgorithm != x509.UnknownPublicKeyAlgorithm {
		return csr.CheckSignature()
	}
	var info struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}
	if _, err := asn1.Unmarshal(csr.RawSubjectPublicKeyInfo, &info); err != nil {
		return err
	}
	scheme, ok := map[string]sign.Scheme{
		"2.16.840.1.101.3.4.3.17": mldsa44.Scheme(),
		"2.16.840.1.101.3.4.3.18": mldsa65.Scheme(),
		"2.16.840.1.101.3.4.3.19": mldsa87.Scheme(),
	}[info.Algorithm.Algorithm.String()]
	if !ok {
		return errKeyAlgorithm
	}
	key, err := scheme.UnmarshalBinaryPublicKey(info.Key.Bytes)
	if err != nil || scheme.Verify(key, csr.RawTBSCertificateRequest, csr.Signature, nil) {
		return err
	}
	var outline struct {
		Signed    asn1.RawValue
		Algorithm pkix.AlgorithmIdentifier
	}
	if _, err := asn1.Unmarshal(csr.Raw, &outline); err == nil && !outline.Algorithm.Algorithm.Equal(info.Algorithm.Algorithm) {
		return x509.ErrUnsupportedAlgorithm
	}
	return errors.New("the ML-DSA signature does not verify")
}
