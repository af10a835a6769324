package guard

import (
	"context"
	"net"
	"net/netip"
)

// From returns a DialFunc, itself unguarded, for short connections at a high
// rate, on which the caller speaks first. They come from source if it is set and
// of the destination's family.
//
// A connection ends with a reset. An orderly close would hold its port in
// TIME_WAIT for a minute, which caps one busy host at 470 checks a second.
func From(source netip.Addr) DialFunc {
	dialer := &net.Dialer{KeepAlive: -1, Control: economize}
	return func(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
		var from netip.AddrPort
		if source.BitLen() == to.Addr().BitLen() {
			from = netip.AddrPortFrom(source, 0)
		}
		conn, err := dialer.DialTCP(ctx, "tcp", from, to)
		if err != nil {
			return nil, err
		}
		_ = conn.SetLinger(0) // a broken connection shows at its first use
		return conn, nil
	}
}
