//go:build !linux

package guard

import (
	"context"
	"net"
	"net/netip"
	"time"
)

func dial(ctx context.Context, from netip.Addr, to netip.AddrPort, by time.Time) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Deadline: by}
	conn, err := dialer.DialTCP(ctx, "tcp", netip.AddrPortFrom(from, 0), to)
	if err != nil {
		return nil, err
	}
	_ = conn.SetLinger(0) // a broken connection shows at its first use
	return watch(ctx, conn), nil
}
