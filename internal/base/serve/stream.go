package serve

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
)

const (
	// readAhead is the size of net/http's buffer, which can hold the next call's header.
	readAhead = 4 << 10
	// freeWrite is the largest write that a connection's own cost covers.
	freeWrite = 16 << 10
)

// A stream is a conn as net/http sees it, above any TLS. Only here can it be told
// what the bytes will cost once they are parsed.
type stream struct {
	net.Conn
	conn *conn
}

// Read pays for a header. A body is paid for as it is used.
func (s stream) Read(b []byte) (int, error) {
	if s.conn.owesBody.Load() {
		s.conn.awaitBody()
	}
	n, err := s.readOrPart(b)
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(notTLS.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port takes HTTPS only.\n") // or the client has gone
	}
	c := s.conn
	if n == 0 {
		return 0, err
	}
	c.sealed.Store(0)
	c.shaken.Store(true)
	var lines int64
	if len(b) > 1 && len(b) <= readAhead { // one byte is net/http watching for the client to go
		lines = int64(bytes.Count(b[:n], []byte{'\n'}))
		c.lastLines.Store(lines)
	}
	if !c.inCall.Load() && !c.payForHead(int64(n)*bodyFactor+lines*headerField) {
		return 0, net.ErrClosed
	}
	return n, err
}

// Write pays for what a slow reader keeps in memory, unless the handler has.
func (s stream) Write(b []byte) (int, error) {
	if !s.conn.payForWrite(len(b)) {
		return 0, net.ErrClosed
	}
	return s.Conn.Write(b)
}

func (c *conn) payForWrite(size int) bool {
	const record = 16 << 10 // which TLS seals it in
	if due := int64(size) + record - c.prepaid.Load(); size > freeWrite && due > 0 {
		if !c.payOrClose(due) {
			return false
		}
		c.prepaid.Add(due)
	}
	return true
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (s stream) CloseWrite() error {
	defer s.conn.setWaiting(forEnd, true) // net/http now sleeps
	return s.Conn.(interface{ CloseWrite() error }).CloseWrite()
}
