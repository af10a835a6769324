package cluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/balance"
)

// serveTLS puts an HTTPS proxy before each operator, because stock ACME
// clients insist on HTTPS. The policy's URLs stay plain, so that `lantern` and
// curl need no test root.
func (c *Cluster) serveTLS() error {
	root, certificate, err := newTestCertificate()
	if err != nil {
		return err
	}
	c.TLSRoot = filepath.Join(c.Dir, "test-root.pem")
	if err := ReplaceFile(c.TLSRoot, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root})); err != nil {
		return err
	}
	workers := balance.New(c.Doors(), c.Admins())
	c.background.Go(func() { workers.Watch(c.alive) })
	for _, at := range c.places {
		ln, err := tls.Listen("tcp", at.https.listen, &tls.Config{Certificates: []tls.Certificate{certificate}})
		if err != nil {
			return err
		}
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: at.public.dial})
		proxy.ErrorLog, proxy.Transport = silence(), workers.Before(http.DefaultTransport)
		c.serve(ln, proxy)
	}
	return nil
}

func silence() *log.Logger { return slog.NewLogLogger(slog.DiscardHandler, slog.LevelError) }

// newTestCertificate returns a new root, whose key is not kept, and a
// certificate from it for the loopback address.
func newTestCertificate() (rootDER []byte, server tls.Certificate, err error) {
	rootKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, server, err
	}
	serverKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, server, err
	}
	from, until := time.Now().Add(-time.Hour), time.Now().AddDate(1, 0, 0)
	root := &x509.Certificate{
		Subject: pkix.Name{CommonName: "lantern-lab test root"}, NotBefore: from, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		SubjectKeyId: []byte(rand.Text()[:20]),
	}
	leaf := &x509.Certificate{
		Subject: pkix.Name{CommonName: "localhost"}, NotBefore: from, NotAfter: until,
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if rootDER, err = x509.CreateCertificate(rand.Reader, root, root, rootKey.Public(), rootKey); err != nil {
		return nil, server, err
	}
	leafDER, err := x509.CreateCertificate(rand.Reader, leaf, root, serverKey.Public(), rootKey)
	return rootDER, tls.Certificate{Certificate: [][]byte{leafDER}, PrivateKey: serverKey}, err
}
