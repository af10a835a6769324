// Package guard makes the connections of a validation, and refuses those to
// private and reserved addresses. It takes addresses and never names, so the
// address that it checks is the address that it dials.
package guard

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

// ErrReserved is the refusal to dial an address.
var ErrReserved = errors.New("private or reserved address")

// ErrBlocked marks a connection for which this machine has no route or no permission.
// A site's router can cause the same errors, but not this one.
var ErrBlocked = errors.New("blocked on this machine")

// A DialFunc opens a TCP connection by the given time. The connection is for one
// goroutine, which must close it. The end of ctx fails any wait on it.
type DialFunc func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error)

// A Guard dials public addresses only. It is safe for concurrent use.
type Guard struct {
	dial     DialFunc
	allowed  []netip.Prefix
	reserved []netip.Prefix
}

// New returns a Guard in front of dial that also lets the allowed ranges through.
func New(dial DialFunc, allowed []netip.Prefix) *Guard {
	return &Guard{dial: dial, allowed: allowed, reserved: reservedRanges()}
}

// Dial connects to an address, or returns ErrReserved without sending anything.
func (g *Guard) Dial(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
	if !g.Permits(to.Addr()) {
		return nil, ErrReserved
	}
	return g.dial(ctx, to, by)
}

// Permits reports whether Dial would try the address.
func (g *Guard) Permits(addr netip.Addr) bool {
	if !addr.IsValid() || addr.Zone() != "" {
		return false // no prefix contains these
	}
	holds := func(p netip.Prefix) bool { return p.Contains(addr) }
	return slices.ContainsFunc(g.allowed, holds) || !slices.ContainsFunc(g.reserved, holds)
}

// reservedRanges covers IANA's special-purpose address registries and multicast.
func reservedRanges() []netip.Prefix {
	var ranges []netip.Prefix
	for _, s := range []string{
		"0.0.0.0/8",       // this network
		"10.0.0.0/8",      // private
		"100.64.0.0/10",   // carrier-grade NAT
		"127.0.0.0/8",     // loopback
		"169.254.0.0/16",  // link-local
		"172.16.0.0/12",   // private
		"192.0.0.0/24",    // protocol assignments
		"192.0.2.0/24",    // documentation
		"192.31.196.0/24", // AS112
		"192.52.193.0/24", // AMT
		"192.88.99.0/24",  // 6to4 relays
		"192.168.0.0/16",  // private
		"192.175.48.0/24", // AS112
		"198.18.0.0/15",   // benchmarking
		"198.51.100.0/24", // documentation
		"203.0.113.0/24",  // documentation
		"224.0.0.0/3",     // multicast, future use, broadcast

		// All but 2000::/3: loopback, IPv4-mapped, NAT64, unique-local, link-local, multicast.
		"::/3", "4000::/2", "8000::/1",

		"2001::/23",         // protocol assignments, Teredo
		"2001:db8::/32",     // documentation
		"2002::/16",         // 6to4
		"2620:4f:8000::/48", // AS112
		"3fff::/20",         // documentation
	} {
		ranges = append(ranges, netip.MustParsePrefix(s))
	}
	return ranges
}
