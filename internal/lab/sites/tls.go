package sites

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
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
	const acmeIdentifier, critical = "\x06\x08\x2b\x06\x01\x05\x05\x07\x01\x1f", "\x01\x01\xff"
	return v.selfSigned(name, alpnProtocol, extension(acmeIdentifier+critical, acmeclient.Element(asn1.OCTET_STRING, digest[:]))...)
}

func sequence(parts ...[]byte) []byte { return acmeclient.Element(asn1.SEQUENCE, parts...) }

// extension takes the DER of what comes before the value.
func extension(head string, value []byte) []byte {
	return sequence([]byte(head), acmeclient.Element(asn1.OCTET_STRING, value))
}

// selfSigned puts together what x509.CreateCertificate would, which spends most of its time on checking its own signature.
func (n *Internet) selfSigned(name, protocol string, extensions ...byte) (*tls.Config, error) {
	const (
		version        = "\xa0\x03\x02\x01\x02"
		algorithm      = "\x30\x0a\x06\x08\x2a\x86\x48\xce\x3d\x04\x03\x02" // ECDSA with SHA-256
		since          = "\x18\x0f00010101000000Z"
		subjectAltName = "\x06\x03\x55\x1d\x11\x01\x01\xff" // critical, since the subject is empty
	)
	der := acmeclient.Element
	spki, unencoded := acmeclient.SPKI(n.tlsKey)
	validity := sequence([]byte(since), der(asn1.UTCTime, time.Now().Add(time.Hour).UTC().AppendFormat(nil, "060102150405Z")))
	names := extension(subjectAltName, sequence(der(asn1.Tag(2).ContextSpecific(), []byte(name))))
	signed := sequence([]byte(version), der(asn1.INTEGER, []byte(rand.Text()[:20])), []byte(algorithm), sequence(), validity, sequence(), spki,
		der(asn1.Tag(3).ContextSpecific().Constructed(), sequence(names, extensions)))
	signature, err := crypto.SignMessage(n.tlsKey, nil, signed, crypto.SHA256)
	if err := errors.Join(unencoded, err); err != nil {
		return nil, err
	}
	certificate := sequence(signed, []byte(algorithm), der(asn1.BIT_STRING, []byte{0}, signature))
	return &tls.Config{
		Certificates:           []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: n.tlsKey}},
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
