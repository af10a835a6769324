package proxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
)

// Web servers keep pages for their own machine, and for its network. So a visitor's call must come
// from none of the machine's usual addresses, loopback or not, but from one that is kept for that.

// outsider is the default. It is RFC 7600's dummy address, which is on no network.
var outsider = netip.AddrFrom4([4]byte{192, 0, 0, 8})

// A source says where calls to the web server come from.
type source struct {
	chosen netip.Addr            // by the owner, if at all
	public bool                  // other machines can reach the proxy
	isOwn  func(netip.Addr) bool // reports whether this machine has an address
}

func newSource(from string, listeners ...net.Listener) (s source, err error) {
	s.isOwn = isOwn
	s.public = slices.ContainsFunc(listeners, func(l net.Listener) bool { return l != nil && !l.Addr().(*net.TCPAddr).IP.IsLoopback() })
	if from == "" {
		return s, nil
	}
	if s.chosen, err = netip.ParseAddr(from); err != nil || !isOwn(s.chosen) {
		return s, fmt.Errorf("--from %q: want an IP address of this machine", from)
	}
	return s, nil
}

// isOwn asks for a route from the address, and sends nothing. Binding alone shows nothing under ip_nonlocal_bind.
func isOwn(address netip.Addr) bool {
	at := func(port uint16) *net.UDPAddr { return net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, port)) }
	socket, err := net.DialUDP("udp", at(0), at(9))
	return err == nil && socket.Close() == nil
}

// to returns the address from which to call target, or none if any will do.
func (s source) to(target netip.Addr) (netip.Addr, error) {
	switch {
	case s.chosen.IsValid() || !s.isOwn(target):
		return s.chosen, nil
	case target.Is4() && !target.IsUnspecified() && target != outsider && s.isOwn(outsider): // A call to its own source counts as local.
		return outsider, nil
	case !s.public:
		return netip.Addr{}, nil
	}
	return netip.Addr{}, fmt.Errorf("the web server would take every visitor for a local one, and show its private pages. Have it listen on 127.0.0.1, and run "+
		"`ip address add %v/32 dev lo scope host`, as lantern-proxy.service does. If it grants nothing by address, give --from %v instead", outsider, target)
}

// bind is a dialer's Control.
func (s source) bind(_, address string, conn syscall.RawConn) error {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	own, err := s.to(target.Addr().Unmap())
	if !own.IsValid() {
		return err
	}
	var from syscall.Sockaddr = &syscall.SockaddrInet6{Addr: own.As16()}
	if own.Is4() {
		from = &syscall.SockaddrInet4{Addr: own.As4()}
	}
	closed := conn.Control(func(socket uintptr) {
		choosePortLate(int(socket))
		err = os.NewSyscallError("bind", syscall.Bind(int(socket), from))
	})
	return errors.Join(closed, err)
}

// check fails if none of a host's addresses may be called. One that has none yet is judged at each call.
func (s source) check(ctx context.Context, host string) (err error) {
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, address := range addresses {
		if _, err = s.to(address.Unmap()); err == nil {
			break
		}
	}
	return err
}
