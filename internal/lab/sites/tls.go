package sites

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

// alpnProtocol is that of RFC 8737.
const alpnProtocol = "acme-tls/1"

var errNoHandshake = errors.New("no TLS server for this name")

// handshake is every TLS server at once.
func (v *vantage) handshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	name, conn := strings.ToLower(hello.ServerName), hello.Conn.(*tappedConn)
	greeting := conn.untap()
	at := v.visit(name)
	if at == nil || at.prefix != "" {
		if host, ok := v.zone.host(name); ok && host.TLS != "" && !host.LieTo.Has(v.operator) {
			host.splice(hello.Context(), conn, greeting)
		}
		return nil, errNoHandshake
	}
	if at.site.Method != request.TLSALPN01 || !slices.Contains(hello.SupportedProtos, alpnProtocol) {
		return v.selfSigned(name, "http/1.1")
	}
	delay := at.world.HostLatency(&at.site) + at.classLatency()
	at.slow(delay, BadConnection)
	if !pace.For(hello.Context(), delay) {
		return nil, errNoHandshake
	}
	return at.answerALPN(name)
}

func (v *visit) answerALPN(name string) (*tls.Config, error) {
	authorization := v.respond(v.token(v.position), BadStatus)
	if authorization == "" {
		v.show(v.position, "")
		return v.selfSigned(name, alpnProtocol)
	}
	digest := sha256.Sum256([]byte(authorization))
	v.show(v.position, base64.RawURLEncoding.EncodeToString(digest[:]))
	return v.selfSigned(name, alpnProtocol, pkix.Extension{
		Id:       asn1.ObjectIdentifier{1, 3, 6, 1, 5, 5, 7, 1, 31}, // id-pe-acmeIdentifier
		Critical: true,
		Value:    append([]byte{asn1.TagOctetString, sha256.Size}, digest[:]...),
	})
}

func (n *Internet) selfSigned(name, protocol string, extensions ...pkix.Extension) (*tls.Config, error) {
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour), ExtraExtensions: extensions}
	der, err := x509.CreateCertificate(rand.Reader, template, template, n.tlsKey.Public(), n.tlsKey)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		Certificates:           []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: n.tlsKey}},
		NextProtos:             []string{protocol},
		SessionTicketsDisabled: true,
	}, nil
}

// A tapListener's connections keep their first bytes. Only after reading them
// is it known whether a handshake is for a user's server, which needs them.
type tapListener struct{ net.Listener }

func (l tapListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &tappedConn{Conn: conn, tapped: true}, nil
}

type tappedConn struct {
	net.Conn
	tapped bool
	read   []byte // crypto/tls bounds a hello's size
}

func (c *tappedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.tapped {
		c.read = append(c.read, b[:n]...)
	}
	return n, err
}

// untap returns what has been read, and keeps no more.
func (c *tappedConn) untap() []byte {
	c.tapped = false
	return c.read
}
