package hub

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/limit"
)

// strangers is a listener whose connections may send little until they are known.
type strangers struct{ net.Listener }

func (l strangers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &source.Stranger{Conn: conn}, nil
}

// receive keeps a new connection pending until it has shown whose it is.
func (h *Hub) receive(ctx context.Context, conn net.Conn) context.Context {
	handshake, end := h.pendingConns.Enter(ctx, source.Of(conn.RemoteAddr().String()), handshakeTimeout)
	spare := context.AfterFunc(handshake, func() { cut(conn) })
	h.guests.Store(conn, func() {
		spare()
		end()
	})
	return ctx
}

// track follows the connections. One for calls becomes active as soon as it speaks HTTP/2.
func (h *Hub) track(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateActive:
		h.welcome(conn.(*tls.Conn))
	case http.StateClosed:
		for _, places := range []*sync.Map{&h.guests, &h.conns} {
			if leave, ok := places.LoadAndDelete(conn); ok {
				leave.(func())()
			}
		}
	}
}

// welcome takes a pending connection, and reports whether it has charged it to its worker.
func (h *Hub) welcome(conn *tls.Conn) bool {
	leave, isNew := h.guests.LoadAndDelete(conn)
	if !isNew {
		return false
	}
	leave.(func())()
	m, _ := h.roster.Load().Identify(new(conn.ConnectionState()))
	release := h.connections.Enter(m.Name, limit.WorkerConnections)
	if release == nil {
		cut(conn)
		return false
	}
	h.conns.Store(conn, release)
	conn.NetConn().(*source.Stranger).Known.Store(true)
	return true
}

// cut closes a connection without waiting for its other end.
func cut(conn net.Conn) { _ = conn.(*tls.Conn).NetConn().Close() }
