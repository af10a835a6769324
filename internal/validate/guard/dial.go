package guard

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// From returns a DialFunc, itself unguarded, for short connections at a high
// rate, on which the caller speaks first. They come from source if it is set and
// of the destination's family.
//
// A connection ends with a reset. An orderly close would hold its port in
// TIME_WAIT for a minute, which caps one busy host at 470 checks a second.
func From(source netip.Addr) DialFunc {
	d := newDialer()
	return func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
		if source.BitLen() != to.Addr().BitLen() {
			return d.dial(ctx, netip.Addr{}, to, by)
		}
		return d.dial(ctx, source, to, by)
	}
}
