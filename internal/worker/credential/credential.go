// Package credential is how an operator's core and its workers know each other.
//
// Each has a self-signed certificate, which the other knows byte for byte, so there is
// no authority and no clock. A worker's says its name and what it may do. The core's
// folder lists the workers' certificates, and to delete one there dismisses that worker.
// No key here is in the policy, or can sign anything but a handshake.
package credential

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// A Role is something that a worker may do.
type Role string

// The roles.
const (
	Check Role = "check" // sites, keys and owners' signatures
	Serve Role = "serve" // the public listener
)

// A Member is what a worker's certificate says.
type Member struct {
	Name  string
	Roles []Role
}

// May reports whether the worker has a role.
func (m Member) May(role Role) bool { return slices.Contains(m.Roles, role) }

func memberOf(c *x509.Certificate) Member {
	m := Member{Name: c.Subject.CommonName}
	for _, unit := range c.Subject.OrganizationalUnit {
		m.Roles = append(m.Roles, Role(unit))
	}
	slices.Sort(m.Roles)
	return m
}

// A Credential is a worker's file: its certificate, its core's, and its key, in PEM.
type Credential struct {
	Member
	own  tls.Certificate
	core []byte
}

// Load reads a worker's file.
func Load(path string) (*Credential, error) {
	return userfile.Load(path, func(data []byte) (*Credential, error) {
		own, err := parsePair(data)
		if err != nil || len(own.Certificate) != 2 {
			return nil, errors.Join(errors.New("not a file from `lantern worker credential`"), err)
		}
		c := &Credential{Member: memberOf(own.Leaf), own: own, core: own.Certificate[1]}
		c.own.Certificate = own.Certificate[:1]
		return c, nil
	})
}

func parsePair(data []byte) (tls.Certificate, error) {
	blocks, err := userfile.Blocks(data, "CERTIFICATE", "PRIVATE KEY")
	if err != nil {
		return tls.Certificate{}, err
	}
	var clean []byte
	for _, b := range blocks {
		clean = append(clean, pem.EncodeToMemory(b)...)
	}
	return tls.X509KeyPair(clean, clean)
}

// TLS returns the settings with which the worker dials its core.
func (c *Credential) TLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{c.own}, DynamicRecordSizingDisabled: true,
		InsecureSkipVerify: true, // VerifyConnection pins the certificate instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if !bytes.Equal(state.PeerCertificates[0].Raw, c.core) {
				return errors.New("it is not the core that made this worker's credential")
			}
			return nil
		},
	}
}

// newPair returns a new self-signed certificate and its key, in PEM.
func newPair(m Member) (certificate, key []byte, err error) {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: m.Name}}
	for _, role := range m.Roles {
		template.Subject.OrganizationalUnit = append(template.Subject.OrganizationalUnit, string(role))
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return nil, nil, fmt.Errorf("making a certificate: %w", err)
	}
	key, err = userfile.EncodePrivateKey(private)
	return encodeCertificate(der), key, err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}
