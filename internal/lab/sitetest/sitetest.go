// Package sitetest makes sites' files and ordinary certificates, for tests of servers.
package sitetest

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/log/logtest"
)

// A CA is an ordinary one, with a root and an intermediate.
type CA struct {
	Root   tls.Certificate
	Roots  *x509.CertPool
	middle tls.Certificate
}

// NewCA returns a CA of its own.
func NewCA(t testing.TB) *CA {
	authority := func(name string) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	}
	ca := &CA{Root: sign(t, authority("Root"), nil), Roots: x509.NewCertPool()}
	ca.Roots.AddCert(ca.Root.Leaf)
	ca.middle = sign(t, authority("Intermediate"), &ca.Root)
	return ca
}

// Issue returns a chain that is valid for 90 days.
func (ca *CA) Issue(t testing.TB, names ...string) tls.Certificate {
	c := sign(t, &x509.Certificate{DNSNames: names, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}, &ca.middle)
	c.Certificate = append(c.Certificate, ca.middle.Certificate...)
	return c
}

// NewKey returns a key that browsers take.
func NewKey(t testing.TB) *ecdsa.PrivateKey {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	logtest.Must(t, err)
	return key
}

func sign(t testing.TB, template *x509.Certificate, by *tls.Certificate) tls.Certificate {
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(90*24*time.Hour)
	key := NewKey(t)
	if by == nil {
		by = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, by.Leaf, key.Public(), by.PrivateKey)
	logtest.Must(t, err)
	leaf, err := x509.ParseCertificate(der)
	logtest.Must(t, err)
	return tls.Certificate{Certificate: [][]byte{der}, Leaf: leaf, PrivateKey: key}
}

// Write saves a chain and its key, whichever it has, in one file.
func Write(t testing.TB, path string, c tls.Certificate) {
	var text []byte
	for _, der := range c.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	if c.PrivateKey != nil {
		der, err := x509.MarshalPKCS8PrivateKey(c.PrivateKey)
		logtest.Must(t, err)
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...)
	}
	logtest.Must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	logtest.Must(t, os.WriteFile(path, text, 0o600))
}
