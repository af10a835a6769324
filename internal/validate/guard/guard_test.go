package guard

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"
)

// TestGuard has a dialer that sends nothing.
func TestGuard(t *testing.T) {
	errDialed := errors.New("dialed")
	g := New(func(context.Context, netip.AddrPort, time.Time) (net.Conn, error) { return nil, errDialed },
		[]netip.Prefix{netip.MustParsePrefix("127.0.9.0/24")})
	for want, addresses := range map[error]string{
		ErrReserved: `0.0.0.0 10.255.255.255 100.64.0.0 100.127.255.255 127.0.0.1 127.0.10.1 169.254.1.1 172.16.0.0 172.31.255.255
			192.0.0.8 192.0.2.1 192.88.99.1 192.168.1.1 198.19.255.255 198.51.100.1 203.0.113.1 224.0.0.1 240.0.0.1 255.255.255.255
			:: ::1 ::10.0.0.1 ::ffff:10.0.0.1 ::ffff:127.0.9.1 ::ffff:11.0.0.1 64:ff9b::a00:1 100::1 2001::1 2001:db8::1 2002:a00:1::1
			3fff::1 5f00::1 fc00::1 fd00::1 fe80::1 fe80::1%eth0 2600::1%eth0 fec0::1 ff02::1`,
		errDialed: `127.0.9.1 9.255.255.255 11.0.0.0 100.63.255.255 100.128.0.0 172.15.255.255 172.32.0.0 198.20.0.0 223.255.255.255
			2001:200::1 2600::1 2a00::1`,
	} {
		for address := range strings.FieldsSeq(addresses) {
			if _, err := g.Dial(t.Context(), netip.AddrPortFrom(netip.MustParseAddr(address), 80), time.Time{}); !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", address, err, want)
			}
		}
	}
	if g.Permits(netip.Addr{}) {
		t.Error("permits the zero address")
	}
}
