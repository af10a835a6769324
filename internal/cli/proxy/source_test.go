package proxy

import (
	"net/netip"
	"strings"
	"testing"
)

func TestNoCallComesFromAnAddressThatCountsAsLocal(t *testing.T) {
	for _, c := range []struct{ target, outward, want string }{
		{"127.0.0.1", "2001:db8::1 192.0.2.1", "192.0.2.1"},
		{"0.0.0.0", "10.0.0.1", "10.0.0.1"},
		{"::1", "192.0.2.1 2001:db8::1", "2001:db8::1"},
		{"192.0.2.1", "192.0.2.1 10.0.0.1", "10.0.0.1"},
		{"192.0.2.9", "192.0.2.1", "invalid IP"},
		{"127.0.0.1", "", "127.0.0.2"},
		{"192.0.2.1", "192.0.2.1", "refused"},
		{"127.0.0.1", "2001:db8::1", "refused"},
		{"::1", "192.0.2.1", "refused"},
	} {
		var own []netip.Addr
		for address := range strings.FieldsSeq("127.0.0.1 ::1 fe80::1 " + c.outward) {
			own = append(own, netip.MustParseAddr(address))
		}
		if got, err := sourceFor(netip.MustParseAddr(c.target), own); (err != nil) != (c.want == "refused") || err == nil && got.String() != c.want {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}
