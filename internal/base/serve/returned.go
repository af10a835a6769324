package serve

import (
	"context"
	"net"
)

// returned is a listener that yields the connections of parked calls, once they are answered.
type returned struct {
	net.Listener // for its address
	conns        chan net.Conn
	open         context.Context
	close        context.CancelFunc
}

func newReturned(to net.Listener) *returned {
	open, cancel := context.WithCancel(context.Background())
	return &returned{to, make(chan net.Conn), open, cancel}
}

func (r *returned) put(c net.Conn) {
	select {
	case r.conns <- c:
	case <-r.open.Done():
		_ = c.Close()
	}
}

func (r *returned) isClosed() bool { return r.open.Err() != nil }

func (r *returned) Accept() (net.Conn, error) {
	select {
	case c := <-r.conns:
		return c, nil
	case <-r.open.Done():
		return nil, net.ErrClosed
	}
}

func (r *returned) Close() error {
	r.close()
	return nil
}
