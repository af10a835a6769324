package acme

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"math/big"
	"strings"
	"testing"
)

func TestARefusedCSRIsToldWhatToChange(t *testing.T) {
	pss := must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{SignatureAlgorithm: x509.SHA256WithRSAPSS}, must(rsa.GenerateKey(rand.Reader, 2048))))
	changed := func(from, to string) *x509.CertificateRequest {
		return must(x509.ParseCertificateRequest(bytes.Replace(pss, []byte(from), []byte(to), 1)))
	}
	const rsaKey = "\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01"
	dsa, small := changed("", ""), changed("", "")
	dsa.PublicKeyAlgorithm, dsa.SignatureAlgorithm = x509.DSA, x509.DSAWithSHA256
	small.PublicKey = &rsa.PublicKey{N: new(big.Int).SetBit(big.NewInt(1), 511, 1), E: 65537}

	// An ML-DSA-44 key, with the signature algorithm HashML-DSA. Only the outline is read before the signature fails.
	const mlDSA, hashMLDSA = "\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11", "\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x20"
	prehashed := &x509.CertificateRequest{
		Raw:                     []byte("\x30\x12\x30\x00" + hashMLDSA + "\x03\x01\x00"),
		RawSubjectPublicKeyInfo: append([]byte("\x30\x82\x05\x32"+mlDSA+"\x03\x82\x05\x21\x00"), make([]byte, 1312)...),
	}
	for want, csr := range map[string]*x509.CertificateRequest{
		"salt":                      changed("\xa2\x03\x02\x01\x20", "\xa2\x03\x02\x01\x14"),
		"not RSA-PSS":               changed(rsaKey, rsaKey[:8]+"\x0a"),
		"key is not supported":      dsa,
		"512 bits":                  small,
		"pure ML-DSA, with no hash": prehashed,
	} {
		if err := verifyCSR(csr); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
