//go:build !linux

package resolver

import (
	"errors"
	"net"
	"time"
)

// A pipe is a connected UDP socket.
type pipe struct {
	conn   *net.UDPConn
	buffer [maxReplySize]byte
}

func newPipe(conn *net.UDPConn) (*pipe, error) { return &pipe{conn: conn}, nil }

func (p *pipe) close() { p.conn.Close() }

// send treats an error as a lost packet.
func (p *pipe) send(packets [][]byte) {
	for _, packet := range packets {
		_, _ = p.conn.Write(packet)
	}
}

// receive passes on the packets that have come, and reports whether the pipe is open.
func (p *pipe) receive(deliver func(packets [][]byte)) bool {
	err := p.conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	for err == nil {
		var n int
		n, err = p.conn.Read(p.buffer[:])
		deliver([][]byte{p.buffer[:n]})
	}
	return !errors.Is(err, net.ErrClosed)
}
