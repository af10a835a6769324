// Package source tells a server's clients apart by address, so that none of
// them can take all of something and shut the others out.
package source

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// A Source is one IPv4 address, or one IPv6 /48.
type Source struct{ address netip.Addr }

// Of returns the source at a host:port, such as a request's RemoteAddr.
func Of(remote string) Source {
	address := Address(remote)
	if address.Is6() {
		address = netip.PrefixFrom(address, 48).Masked().Addr()
	}
	return Source{address}
}

func (s Source) String() string {
	if s.address.Is6() {
		return s.address.String() + "/48"
	}
	return s.address.String()
}

// Address returns the IP address in a host:port, or the zero address.
func Address(remote string) netip.Addr {
	peer, _ := netip.ParseAddrPort(remote)
	return peer.Addr().Unmap().WithZone("")
}

// Behind gives next each request with, as its RemoteAddr, the nearest sender
// that is not one of the proxies. What stands before that in X-Forwarded-For is
// the sender's own invention.
func Behind(proxies []netip.Prefix, next http.Handler) http.Handler {
	if len(proxies) == 0 {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		forwarded := *r
		hops := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
		for _, hop := range slices.Backward(hops) {
			sender := Address(forwarded.RemoteAddr)
			before, err := netip.ParseAddr(strings.TrimSpace(hop))
			if err != nil || !slices.ContainsFunc(proxies, func(p netip.Prefix) bool { return p.Contains(sender) }) {
				break
			}
			forwarded.RemoteAddr = netip.AddrPortFrom(before, 0).String()
		}
		next.ServeHTTP(w, &forwarded)
	})
}
