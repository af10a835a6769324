package source

import (
	"fmt"
	"net"
	"sync/atomic"
)

// An honest handshake takes 3 kB, and TLS itself would buffer a hundred times that.
const maxHandshakeBytes = 16 << 10

// A Stranger is a connection that may send only a handshake until it is known.
type Stranger struct {
	net.Conn
	Known atomic.Bool
	read  int
}

func (s *Stranger) Read(b []byte) (int, error) {
	if s.Known.Load() {
		return s.Conn.Read(b)
	}
	if s.read == maxHandshakeBytes {
		return 0, fmt.Errorf("the handshake is over %d bytes", maxHandshakeBytes)
	}
	n, err := s.Conn.Read(b[:min(len(b), maxHandshakeBytes-s.read)])
	s.read += n
	return n, err
}
