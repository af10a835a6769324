package source

import (
	"net"
	"sync"
)

// Limit returns a listener whose open connections come out of a budget. It
// closes those that the budget has no room for.
func Limit(ln net.Listener, open *Budget) net.Listener { return listener{ln, open} }

type listener struct {
	net.Listener
	open *Budget
}

func (l listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if from := Of(c.RemoteAddr().String()); l.open.Take(from, 1) {
			return conn{c, sync.OnceFunc(func() { l.open.Return(from, 1) })}, nil
		}
		_ = c.Close() // nothing was written
	}
}

type conn struct {
	net.Conn
	release func()
}

func (c conn) Close() error {
	defer c.release()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c conn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
