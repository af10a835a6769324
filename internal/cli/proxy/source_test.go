package proxy

import (
	"net/netip"
	"testing"
)

func TestNoCallComesFromAnAddressThatCountsAsLocal(t *testing.T) {
	for _, c := range []struct {
		target           string
		prepared, public bool
		want             string
	}{
		{"127.0.0.1", true, true, "192.0.0.8"},
		{"10.0.0.5", true, true, "192.0.0.8"},
		{"127.0.0.1", true, false, "192.0.0.8"},
		{"10.0.0.6", false, true, "invalid IP"},
		{"127.0.0.1", false, false, "invalid IP"},
		{"127.0.0.1", false, true, "refused"},
		{"10.0.0.5", false, true, "refused"},
		{"0.0.0.0", true, true, "refused"},
		{"192.0.0.8", true, true, "refused"},
		{"::1", true, true, "100:0:0:1::8"},
		{"::1", false, true, "refused"},
		{"::", true, true, "refused"},
	} {
		s := source{public: c.public, isOwn: func(a netip.Addr) bool {
			return a.IsLoopback() || a.IsUnspecified() || a.String() == "10.0.0.5" || c.prepared && a == outsiderFor(a)
		}}
		if got, err := s.to(netip.MustParseAddr(c.target)); (err != nil) != (c.want == "refused") || err == nil && got.String() != c.want {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}
