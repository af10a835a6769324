package cluster

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/balance"
	"github.com/lantern-trust/lantern/internal/operator/config"
)

// serveTLS puts an HTTPS proxy before each operator, because stock ACME
// clients insist on HTTPS. The policy's URLs stay plain, so that `lantern` and
// curl need no test root.
func (c *Cluster) serveTLS() error {
	certificate, err := c.issueTLS(rand.Text())
	if err != nil {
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
	return c.serveName(certificate)
}

func silence() *log.Logger { return slog.NewLogLogger(slog.DiscardHandler, slog.LevelError) }

// publicURL returns the URL of an operator's or a worker's public listener.
func (c *Cluster) publicURL(at place) string {
	if c.options.Consortium.TLS {
		return "https://" + at.public.dial
	}
	return at.public.url()
}

// installTLS writes the certificate and key of operators and workers that serve HTTPS themselves. Every
// machine derives the same root. It becomes the system's, for this process's children, and for the process
// itself unless that has verified a certificate before.
func (c *Cluster) installTLS() error {
	certificate, err := c.issueTLS(fmt.Sprint(c.options.Seed))
	if err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return err
	}
	file := filepath.Join(c.Dir, "test-server.pem")
	c.tls = config.TLS{Certificate: file, Key: file}
	both := append(encodePEM("CERTIFICATE", certificate.Certificate[0]), encodePEM("PRIVATE KEY", key)...)
	return errors.Join(ReplaceFile(file, both), os.Setenv("SSL_CERT_FILE", c.TLSRoot))
}

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// issueTLS writes TLSRoot, and returns a certificate from it for all the cluster's hosts. The seed decides both keys.
func (c *Cluster) issueTLS(seed string) (tls.Certificate, error) {
	key := func(purpose string) (*ecdsa.PrivateKey, error) {
		raw := sha256.Sum256([]byte("lantern-lab TLS " + purpose + seed))
		return ecdsa.ParseRawPrivateKey(elliptic.P256(), raw[:])
	}
	rootKey, err := key("root")
	serverKey, serverErr := key("server")
	if err := errors.Join(err, serverErr); err != nil {
		return tls.Certificate{}, err
	}
	root, leaf := tlsTemplates(c.options.Placement, c.options.Name)
	rootDER, err := x509.CreateCertificate(rand.Reader, root, root, rootKey.Public(), rootKey)
	leafDER, leafErr := x509.CreateCertificate(rand.Reader, leaf, root, serverKey.Public(), rootKey)
	if err := errors.Join(err, leafErr); err != nil {
		return tls.Certificate{}, err
	}
	c.TLSRoot = filepath.Join(c.Dir, "test-root.pem")
	return tls.Certificate{Certificate: [][]byte{leafDER}, PrivateKey: serverKey}, ReplaceFile(c.TLSRoot, encodePEM("CERTIFICATE", rootDER))
}

// tlsTemplates describes a root, and a certificate for the loopback address, the name and the hosts of any placement.
func tlsTemplates(p *Placement, name string) (root, leaf *x509.Certificate) {
	from, until := time.Now().Add(-time.Hour), time.Now().AddDate(1, 0, 0)
	root = &x509.Certificate{
		Subject: pkix.Name{CommonName: "lantern-lab test root"}, NotBefore: from, NotAfter: until,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
		SubjectKeyId: []byte("lantern-lab test key"),
	}
	leaf = &x509.Certificate{
		Subject: pkix.Name{CommonName: "localhost"}, NotBefore: from, NotAfter: until,
		DNSNames: slices.Compact([]string{"localhost", cmp.Or(name, "localhost")}), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	p = cmp.Or(p, new(Placement))
	for _, host := range slices.Concat(p.Operators, p.Workers) {
		if ip := net.ParseIP(host); ip != nil {
			leaf.IPAddresses = append(leaf.IPAddresses, ip)
		} else {
			leaf.DNSNames = append(leaf.DNSNames, host)
		}
	}
	return root, leaf
}
