package source_test

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/source"
)

func forwarded(peer, header string) (from source.Source, doubt source.Doubt) {
	proxies := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	h := source.Behind(proxies, func(d source.Doubt, _ *http.Request) { doubt = d },
		http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { from = source.Of(r.RemoteAddr) }))
	h.ServeHTTP(nil, &http.Request{RemoteAddr: peer, Header: http.Header{"X-Forwarded-For": {header}}})
	return from, doubt
}

func TestSourceIsBelievedOnlyFromTrustedProxies(t *testing.T) {
	for _, c := range []struct{ peer, forwarded, want string }{
		{"192.0.2.1:1", "198.51.100.1", "192.0.2.1"},
		{"10.0.0.1:1", "203.0.113.9, 198.51.100.1, 10.0.0.2", "198.51.100.1"},
		{"10.0.0.1:1", "198.51.100.1:50001, 10.0.0.2:443", "198.51.100.1"},
		{"10.0.0.1:1", "[2001:db8:2::1]:50002", "2001:db8:2::/48"},
		{"10.0.0.1:1", "[2001:db8:2::1]", "2001:db8:2::/48"},
		{"10.0.0.1:1", "2001:db8:2:0:0:0:0:1:50002", "2001:db8:2::/48"},
		{"10.0.0.1:1", "::ffff:198.51.100.1", "198.51.100.1"},
		{"10.0.0.1:1", "198.51.100.1:http", "10.0.0.1"},
		{"10.0.0.1:1", "nonsense", "10.0.0.1"},
		{"[2001:db8:1:2::3]:1", "", "2001:db8:1::/48"},
	} {
		if got, _ := forwarded(c.peer, c.forwarded); got.String() != c.want {
			t.Errorf("from %s for %q: the source is %s, want %s", c.peer, c.forwarded, got, c.want)
		}
	}
}

func TestAHeaderThatIsNotTakenIsReported(t *testing.T) {
	for _, c := range []struct {
		peer, forwarded string
		want            source.Doubt
	}{
		{"10.0.0.1:1", "nonsense, 198.51.100.1", ""},
		{"10.0.0.1:1", "unknown", source.Unnamed},
		{"10.0.0.1:1", "", source.Unnamed},
		{"192.0.2.1:1", "198.51.100.1", source.Untrusted},
	} {
		if _, got := forwarded(c.peer, c.forwarded); got != c.want {
			t.Errorf("from %s for %q: the doubt is %q, want %q", c.peer, c.forwarded, got, c.want)
		}
	}
}

// Whatever a client puts in the header, the proxy's own entry decides.
func FuzzForwardedFor(f *testing.F) {
	f.Add("10.0.0.2, fe80::1%eth0")
	f.Fuzz(func(t *testing.T, header string) {
		if got, _ := forwarded("10.0.0.1:1", header+", 192.0.2.1"); got.String() != "192.0.2.1" {
			t.Errorf("the source is %s", got)
		}
		forwarded("10.0.0.1:1", header)
	})
}
