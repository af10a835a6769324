package mtc_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"strings"
	"testing"

	zx509 "github.com/zmap/zcrypto/x509"
	"github.com/zmap/zlint/v3"
	"github.com/zmap/zlint/v3/lint"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
)

// excused gives the reason for each lint that a Lantern certificate does not pass.
func excused() map[string]string {
	const (
		noIssuer = "there is no issuer's certificate to point to, since the CA has no key, and no OCSP responder"
		noPolicy = "the only policy that could be named is the Baseline Requirements', which a proof in place of a signature does not meet"
		newKey   = "the Baseline Requirements allow only RSA and ECDSA keys; these are for clients outside them"
	)
	return map[string]string{
		"e_signature_algorithm_not_supported":            "the signature algorithm is the draft's proof",
		"n_ct_sct_policy_count_unsatisfied":              "the certificate is itself a proof that it is in a public log",
		"e_missing_crl_distrib_point":                    "a CRL needs a CA key to sign it; a verifier learns what to trust from windows",
		"w_ext_subject_key_identifier_missing_sub_cert":  "RFC 5280 suggests one, and the Baseline Requirements (7.1.2.7.6) advise against it",
		"e_sub_cert_aia_missing":                         noIssuer,
		"w_sub_cert_aia_does_not_contain_issuing_ca_url": noIssuer,
		"e_sub_cert_certificate_policies_missing":        noPolicy,
		"e_sub_cert_cert_policy_empty":                   noPolicy,
		"e_algorithm_identifier_improper_encoding":       newKey,
		"e_public_key_type_not_allowed":                  newKey,
	}
}

// TestLint runs all of zlint on both forms, for each kind of key and of name.
func TestLint(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	var subjects []policytest.Subject
	for _, key := range subjectKeys(t) {
		for _, names := range [][]string{
			{"example.com"}, {"*.example.com", "example.com", "xn--bcher-kva.example.org"}, {strings.Repeat("a", 63) + ".example.net"},
		} {
			subjects = append(subjects, policytest.Subject{Key: key, Names: names, Validators: ca.Policy.Members()})
		}
	}
	reasons, needed := excused(), make(map[string]bool)
	for _, compact := range ca.Issue(subjects...) {
		for _, der := range [][]byte{compact, ca.Standalone(compact)} {
			c, err := zx509.ParseCertificate(der)
			if err != nil {
				t.Fatal(err)
			}
			for name, result := range zlint.LintCertificate(c).Results {
				if result.Status <= lint.Pass {
					continue
				}
				if reasons[name] == "" && !needed[name] {
					t.Errorf("%s gives %v for %v with key %v: %s", name, result.Status, c.DNSNames, c.PublicKeyAlgorithm, result.Details)
				}
				needed[name] = true
			}
		}
	}
	for name := range reasons {
		if !needed[name] {
			t.Errorf("%s is excused, and passes", name)
		}
	}
}

func subjectKeys(t *testing.T) (keys [][]byte) {
	add := func(public any, err error) {
		var der []byte
		if err == nil {
			der, err = x509.MarshalPKIXPublicKey(public)
		}
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, der)
	}
	for _, curve := range []elliptic.Curve{elliptic.P256(), elliptic.P384()} {
		key, err := ecdsa.GenerateKey(curve, rand.Reader)
		add(key.Public(), err)
	}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	add(key.Public(), err)
	public, _, err := ed25519.GenerateKey(nil)
	add(public, err)

	const mldsa44 = "\x30\x82\x05\x32\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11\x03\x82\x05\x21\x00"
	p, _ := policytest.New(policy.Policy{}, 4)
	return append(keys, append([]byte(mldsa44), p.Operators[0].CosignKey.Bytes()...))
}
