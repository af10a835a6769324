// Package source tells a server's clients apart by address, so that none of
// them can take all of something and shut the others out.
package source

import "net/netip"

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
