package proxy

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
)

// Web servers keep pages for their own machine: nginx by "allow 127.0.0.1", and Apache by "Require local",
// which takes any loopback address, and the one that was called. So no visitor's call may come from those.

// secluded is the source on a machine that has only loopback addresses, where no visitor is from outside.
var secluded = netip.AddrFrom4([4]byte{127, 0, 0, 2})

// sourceFor returns which of the machine's own addresses is to call target. For another machine's, it returns none.
func sourceFor(target netip.Addr, own []netip.Addr) (netip.Addr, error) {
	if !target.IsLoopback() && !target.IsUnspecified() && !slices.Contains(own, target) {
		return netip.Addr{}, nil
	}
	for _, address := range own {
		if address.IsGlobalUnicast() && address != target && address.Is4() == target.Is4() {
			return address, nil
		}
	}
	if target.Is4() && !slices.ContainsFunc(own, netip.Addr.IsGlobalUnicast) {
		return secluded, nil
	}
	return netip.Addr{}, fmt.Errorf("this machine has no outward address from which to call %v, so the web server would show every visitor the pages "+
		"that it keeps for local ones: have it listen on 127.0.0.1, or on [::1] if the machine has only IPv6", target)
}

// findSource is sourceFor with the addresses that the machine has now.
func findSource(target netip.Addr) (netip.Addr, error) {
	networks, err := net.InterfaceAddrs()
	if err != nil {
		return netip.Addr{}, fmt.Errorf("listing this machine's addresses, which under systemd needs AF_NETLINK: %w", err)
	}
	var own []netip.Addr
	for _, network := range networks {
		if prefix, err := netip.ParsePrefix(network.String()); err == nil {
			own = append(own, prefix.Addr())
		}
	}
	return sourceFor(target.Unmap().WithZone(""), own)
}

// callAsOutsider is a dialer's Control.
func callAsOutsider(_, address string, conn syscall.RawConn) error {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return err
	}
	source, err := findSource(target.Addr())
	if !source.IsValid() {
		return err
	}
	var from syscall.Sockaddr = &syscall.SockaddrInet6{Addr: source.As16()}
	if source.Is4() {
		from = &syscall.SockaddrInet4{Addr: source.As4()}
	}
	closed := conn.Control(func(socket uintptr) {
		choosePortLate(int(socket))
		err = os.NewSyscallError("bind", syscall.Bind(int(socket), from))
	})
	return errors.Join(closed, err)
}
