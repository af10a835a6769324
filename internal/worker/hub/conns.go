package hub

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"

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

// receive keeps a new connection in the lobby until it has shown whose it is.
func (h *Hub) receive(ctx context.Context, conn net.Conn) context.Context {
	handshake, end := h.lobby.Enter(ctx, source.Of(conn.RemoteAddr().String()), handshakeTimeout)
	spare := context.AfterFunc(handshake, func() { cut(conn) })
	h.guests.Store(conn, func() {
		spare()
		end()
	})
	return ctx
}

// track charges a connection to its worker. One becomes active as soon as it speaks HTTP/2.
func (h *Hub) track(conn net.Conn, state http.ConnState) {
	if state != http.StateActive && state != http.StateClosed {
		return
	}
	leave, isNew := h.guests.LoadAndDelete(conn)
	if isNew {
		leave.(func())()
	}
	if state == http.StateClosed {
		if release, ok := h.conns.LoadAndDelete(conn); ok {
			release.(func())()
		}
	} else if isNew {
		m, _ := h.roster.Load().Identify(new(conn.(*tls.Conn).ConnectionState()))
		if release := h.connections.Enter(m.Name, limit.WorkerConnections); release != nil {
			h.conns.Store(conn, release)
			conn.(*tls.Conn).NetConn().(*source.Stranger).Known.Store(true)
		} else {
			cut(conn)
		}
	}
}

// cut closes a connection without waiting for its other end.
func cut(conn net.Conn) { _ = conn.(*tls.Conn).NetConn().Close() }
