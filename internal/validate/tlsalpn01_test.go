package validate

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"net"
	"testing"

	"github.com/lantern-trust/lantern/request"
)

func TestTLSALPN01(t *testing.T) {
	t.Parallel()
	type cert = x509.Certificate
	badName := outcome{problem: request.Unauthorized, detail: "one subjectAltName"}
	// A dNSName, then a registeredID, which crypto/x509 skips.
	hiddenName := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: []byte("\x30\x0c\x82\x06a.test\x88\x02\x2a\x03")}
	for name, c := range map[string]struct {
		edit func(*cert, *tls.Config)
		want outcome
	}{
		"right":             {func(*cert, *tls.Config) {}, outcome{}},
		"TLS 1.2":           {func(_ *cert, s *tls.Config) { s.MaxVersion = tls.VersionTLS12 }, outcome{}},
		"name in capitals":  {func(c *cert, _ *tls.Config) { c.DNSNames = []string{"A.TEST"} }, outcome{}},
		"TLS 1.1":           {func(_ *cert, s *tls.Config) { s.MinVersion, s.MaxVersion = tls.VersionTLS10, tls.VersionTLS11 }, outcome{problem: request.TLS, detail: "protocol version"}},
		"no ALPN":           {func(_ *cert, s *tls.Config) { s.NextProtos = nil }, outcome{problem: request.TLS, detail: "acme-tls/1"}},
		"other ALPN":        {func(_ *cert, s *tls.Config) { s.NextProtos = []string{"h2"} }, outcome{problem: request.TLS, detail: "application protocol"}},
		"no name":           {func(c *cert, _ *tls.Config) { c.DNSNames, c.Subject.CommonName = nil, "a.test" }, badName},
		"another name":      {func(c *cert, _ *tls.Config) { c.DNSNames = []string{"b.test"} }, badName},
		"two names":         {func(c *cert, _ *tls.Config) { c.DNSNames = []string{"a.test", "b.test"} }, badName},
		"an address too":    {func(c *cert, _ *tls.Config) { c.IPAddresses = []net.IP{{192, 0, 2, 1}} }, badName},
		"a hidden name too": {func(c *cert, _ *tls.Config) { c.ExtraExtensions = append(c.ExtraExtensions, hiddenName) }, badName},
		"not critical":      {func(c *cert, _ *tls.Config) { c.ExtraExtensions[0].Critical = false }, outcome{problem: request.Unauthorized, detail: "not critical"}},
		"the draft's OID": {func(c *cert, _ *tls.Config) {
			c.ExtraExtensions[0].Id = asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 30, 1}
		}, outcome{problem: request.Unauthorized, detail: "no acmeIdentifier"}},
		"two identifiers": {func(c *cert, _ *tls.Config) { c.ExtraExtensions = append(c.ExtraExtensions, c.ExtraExtensions[0]) }, outcome{problem: request.TLS, detail: "duplicate"}},
		"wrong digest":    {func(c *cert, _ *tls.Config) { c.ExtraExtensions[0].Value[9] ^= 1 }, outcome{problem: request.IncorrectResponse}},
		"bare digest":     {func(c *cert, _ *tls.Config) { c.ExtraExtensions[0].Value = c.ExtraExtensions[0].Value[2:] }, outcome{problem: request.IncorrectResponse}},
	} {
		run(t, name, func(w *world) {
			r := w.request(request.TLSALPN01, "a.test")
			digest := sha256.Sum256([]byte(w.response(r, "a.test")))
			value, err := asn1.Marshal(digest[:])
			w.must(err)
			template := &cert{
				DNSNames:        []string{"a.test"},
				ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 31}, Critical: true, Value: value}},
			}
			server := &tls.Config{NextProtos: []string{"acme-tls/1"}}
			c.edit(template, server)
			key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
			w.must(err)
			der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
			w.must(err)
			server.Certificates = []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}
			w.change(func() { w.tls["a.test"] = server })
			w.zone("a.test. A " + siteAddress)
			w.check(r, c.want)
		})
	}
}
