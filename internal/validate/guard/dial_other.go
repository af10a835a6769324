//go:build !linux

package guard

import (
	"context"
	"net"
	"net/netip"
	"time"
)

type dialer struct{}

func newDialer() dialer { return dialer{} }

func (*dialer) dial(ctx context.Context, from netip.Addr, to netip.AddrPort, by time.Time) (net.Conn, error) {
	standard := net.Dialer{KeepAlive: -1, Deadline: by}
	conn, err := standard.DialTCP(ctx, "tcp", netip.AddrPortFrom(from, 0), to)
	if err != nil {
		return nil, err
	}
	_ = conn.SetLinger(0) // a broken connection shows at its first use
	return &watchedConn{conn, context.AfterFunc(ctx, func() { conn.Close() })}, nil
}

// A watchedConn is closed when a context ends.
type watchedConn struct {
	net.Conn
	stop func() bool
}

func (c *watchedConn) Close() error {
	c.stop()
	return c.Conn.Close()
}
