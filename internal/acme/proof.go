package acme

import (
	"bytes"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/internal/acme/jws"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// VerifyProof checks that r's account finalized exactly this order with exactly
// this key. It takes the place of [request.Verifier] for [request.ACME], and
// depends on nothing but its arguments. Whether the names were validated is for
// the witness to say.
func VerifyProof(p *policy.Policy, r *request.Request) error {
	if r.Method != request.ACME {
		return fmt.Errorf("a request by %v is not an ACME order", r.Method)
	}
	signed, _ := splitProof(r.Proof)
	payload, err := signedFor(r.Account, signed, finalizePath(r.OrderID(p)))
	if err != nil {
		return fmt.Errorf("finalize request: %w", err)
	}
	key, err := keyOfCSR(payload, r.Names)
	if err != nil {
		return err
	}
	if !bytes.Equal(key, r.Key) {
		return errors.New("the request's key is not the one in the CSR")
	}
	return nil
}

// signedFor returns the payload of a JWS that an account has signed for path,
// at any front door. The nonce is that door's affair: what a relayed message
// says stays true however often it is replayed.
func signedFor(accountSPKI, signed []byte, path string) ([]byte, error) {
	m, err := jws.Parse(signed)
	if err != nil {
		return nil, err
	}
	if !strings.HasSuffix(m.URL, path) {
		return nil, errors.New("the JWS was signed for another URL")
	}
	return m.Verify(accountSPKI)
}

// keyOfCSR returns the subject key in the payload of a finalize request, if
// its CSR is sound and asks for exactly these names (RFC 8555, section 7.4).
func keyOfCSR(payload []byte, names []string) ([]byte, error) {
	var in struct {
		CSR string `json:"csr"`
	}
	if err := json.Unmarshal(payload, &in); err != nil || in.CSR == "" {
		return nil, errors.New(`the payload is not a JSON object with a "csr"`)
	}
	der, err := base64.RawURLEncoding.DecodeString(in.CSR)
	if err != nil {
		return nil, errors.New(`"csr" is not DER in base64url without padding`)
	}
	csr, err := x509.ParseCertificateRequest(der)
	if err != nil {
		return nil, fmt.Errorf("the CSR does not parse: %w", err)
	}
	if len(csr.RawSubjectPublicKeyInfo) > maxCSRKeySize {
		return nil, errors.New("the CSR's key is too large: RSA keys have at most 4096 bits")
	}
	if err := csr.CheckSignature(); err != nil {
		return nil, fmt.Errorf("the CSR is not signed by its own key: %w", err)
	}
	if err := checkExtensions(csr); err != nil {
		return nil, err
	}
	asked := csr.DNSNames
	if csr.Subject.CommonName != "" {
		asked = append(asked, csr.Subject.CommonName)
	}
	if !slices.Equal(canonicalNames(asked), names) {
		return nil, errors.New("the CSR must ask for all the names of the order, and no other")
	}
	return csr.RawSubjectPublicKeyInfo, nil
}

// checkExtensions refuses what a certificate would silently lack.
func checkExtensions(csr *x509.CertificateRequest) error {
	for _, e := range csr.Extensions {
		switch e.Id.String() {
		case "2.5.29.17": // subjectAltName; crypto/x509 skips the kinds of name that it does not know
			var names []asn1.RawValue
			if _, err := asn1.Unmarshal(e.Value, &names); err != nil || len(names) != len(csr.DNSNames) {
				return errors.New("the CSR may ask only for DNS names")
			}
		case "1.3.6.1.5.5.7.1.24":
			return errors.New("the CSR asks for OCSP Must-Staple, and this CA has no OCSP")
		}
	}
	return nil
}

// maxCSRKeySize fits a 4096-bit RSA key, and so bounds the cost of checking a
// CSR's signature.
const maxCSRKeySize = 600

// canonicalNames puts names, in place, in the form that a request has them.
// Only ASCII is folded: Unicode would turn the Kelvin sign into a k.
func canonicalNames(names []string) []string {
	for i, name := range names {
		names[i] = strings.Map(func(r rune) rune {
			if 'A' <= r && r <= 'Z' {
				return r + 'a' - 'A'
			}
			return r
		}, name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
