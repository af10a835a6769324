package source

import (
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
)

// A Doubt is a sign that a proxy's clients all count as one source.
type Doubt string

// The doubts. They are the values of a metric's label.
const (
	Unnamed   Doubt = "unnamed"   // a trusted proxy has not said whose call it is
	Untrusted Doubt = "untrusted" // a sender that is not trusted has said so
)

// Behind gives next each request with, as its RemoteAddr, the nearest sender
// that is not one of the proxies. What stands before that in X-Forwarded-For is
// the sender's own invention. A request that stays its sender's, and perhaps
// should not, first goes to doubted.
func Behind(proxies []netip.Prefix, doubted func(Doubt, *http.Request), next http.Handler) http.Handler {
	trusts := func(remote string) bool {
		sender := Address(remote)
		return slices.ContainsFunc(proxies, func(p netip.Prefix) bool { return p.Contains(sender) })
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := r.Header["X-Forwarded-For"]
		if len(proxies) == 0 || !trusts(r.RemoteAddr) {
			if header != nil {
				doubted(Untrusted, r)
			}
			next.ServeHTTP(w, r)
			return
		}
		forwarded := *r
		for _, hop := range slices.Backward(strings.Split(strings.Join(header, ","), ",")) {
			sender, ok := parseHop(strings.TrimSpace(hop))
			if !ok {
				doubted(Unnamed, r)
				break
			}
			if forwarded.RemoteAddr = netip.AddrPortFrom(sender, 0).String(); !trusts(forwarded.RemoteAddr) {
				break
			}
		}
		next.ServeHTTP(w, &forwarded)
	})
}

// parseHop reads an address with or without a port. Proxies differ on whether an IPv6 address has brackets.
func parseHop(hop string) (netip.Addr, bool) {
	address, err := netip.ParseAddr(strings.Trim(hop, "[]"))
	if colon := strings.LastIndexByte(hop, ':'); err != nil && colon >= 0 {
		if _, err = strconv.ParseUint(hop[colon+1:], 10, 16); err == nil {
			address, err = netip.ParseAddr(strings.Trim(hop[:colon], "[]"))
		}
	}
	return address, err == nil
}
