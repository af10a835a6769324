package proxy

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/miekg/dns"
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

// bothLoopbacks is a name server that gives each name ::1 and 127.0.0.1.
func bothLoopbacks(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	go func() {
		defer far.Close()
		stream := dns.Conn{Conn: far}
		if query, err := stream.ReadMsg(); err == nil {
			q, reply := query.Question[0], new(dns.Msg).SetReply(query)
			record, _ := dns.NewRR(q.Name + map[uint16]string{dns.TypeA: " A 127.0.0.1", dns.TypeAAAA: " AAAA ::1"}[q.Qtype])
			reply.Answer = []dns.RR{record}
			_ = stream.WriteMsg(reply)
		}
	}()
	return near, nil
}

// The machine has no outsider, so each try fails before it connects.
func TestAWebServerAtBothLoopbacksIsTriedByIPv4First(t *testing.T) {
	var tried []string
	s := source{public: true, resolver: &net.Resolver{PreferGo: true, Dial: bothLoopbacks}, isOwn: func(a netip.Addr) bool {
		if a == outsiderFor(a) {
			tried = append(tried, a.String())
		}
		return a.IsLoopback()
	}}
	if _, err := s.dial(t.Context(), "tcp", "web.test.:80"); err == nil || slices.Index(tried, "192.0.0.8") != 0 {
		t.Errorf("it tried to call from %v: %v", tried, err)
	}
}
