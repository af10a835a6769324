package source

import (
	"fmt"
	"net"
	"sync/atomic"

	"github.com/lantern-trust/lantern/internal/limit"
)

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
	if s.read == limit.Handshake.Most {
		return 0, fmt.Errorf("the handshake is over %d bytes", limit.Handshake.Most)
	}
	n, err := s.Conn.Read(b[:min(len(b), limit.Handshake.Most-s.read)])
	s.read += n
	return n, err
}
