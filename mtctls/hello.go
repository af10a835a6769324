package mtctls

import (
	"net"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// maxRecorded is twice the largest ClientHello that crypto/tls takes.
const maxRecorded = 128 << 10

// Listener lets a [Selector] read the trust_anchors extension, which crypto/tls
// does not pass on. Give it the listener for plain connections, and serve TLS
// directly on the result.
func Listener(p *policy.Policy, inner net.Listener) net.Listener { return listener{inner, p} }

type listener struct {
	net.Listener
	policy *policy.Policy
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &helloConn{Conn: conn, policy: l.policy}, nil
}

// A helloConn records what the client sends until the server acts on it, which
// is the ClientHello.
type helloConn struct {
	net.Conn
	policy *policy.Policy

	mu       sync.Mutex
	recorded []byte
	stopped  bool
	anchors  *mtc.TrustAnchors
}

func (c *helloConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.stopped && len(c.recorded) < maxRecorded {
		c.recorded = append(c.recorded, b[:n]...)
	}
	return n, err
}

func (c *helloConn) Write(b []byte) (int, error) {
	c.trustAnchors()
	return c.Conn.Write(b)
}

// trustAnchors ends the recording. It returns nil if the client said nothing of
// the policy's CA.
func (c *helloConn) trustAnchors() *mtc.TrustAnchors {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.stopped {
		if anchors, ok := mtc.ParseTrustAnchors(c.policy.CAID, findExtension(c.recorded, mtc.ExtensionTrustAnchors)); ok {
			c.anchors = &anchors
		}
		c.recorded, c.stopped = nil, true
	}
	return c.anchors
}

// announces reports whether a client that sent anchors can check this very certificate.
func (c *helloConn) announces(cert *choice) bool {
	batch, ok := c.policy.BatchOfValidity(cert.Leaf.NotBefore, cert.Leaf.NotAfter)
	if !ok || cert.caID != c.policy.CAID {
		return false
	}
	if cert.standalone {
		return c.trustAnchors().Standalone
	}
	return c.trustAnchors().Has(batch)
}

// findExtension returns the body of an extension of the ClientHello at the start
// of some TLS records, or nil. Judging the rest is left to crypto/tls.
func findExtension(records cryptobyte.String, want uint16) []byte {
	const recordHandshake, versionSize, randomSize = 22, 2, 32
	var kind uint8
	var messages, part cryptobyte.String
	for records.ReadUint8(&kind) && kind == recordHandshake && records.Skip(versionSize) && records.ReadUint16LengthPrefixed(&part) {
		messages = append(messages, part...)
	}
	var hello, session, suites, compression, extensions cryptobyte.String
	if !messages.Skip(1) || !messages.ReadUint24LengthPrefixed(&hello) || !hello.Skip(versionSize+randomSize) ||
		!hello.ReadUint8LengthPrefixed(&session) || !hello.ReadUint16LengthPrefixed(&suites) ||
		!hello.ReadUint8LengthPrefixed(&compression) || !hello.ReadUint16LengthPrefixed(&extensions) {
		return nil
	}
	var number uint16
	for extensions.ReadUint16(&number) && extensions.ReadUint16LengthPrefixed(&part) {
		if number == want {
			return part
		}
	}
	return nil
}
