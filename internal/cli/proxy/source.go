package proxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
)

// Web servers keep pages for their own machine, and for its network. So a visitor's call must come
// from none of the machine's usual addresses, loopback or not, but from one that is kept for that.

// outsiderFor returns the default: a dummy address of RFC 7600 or RFC 9780, which is on no network.
func outsiderFor(target netip.Addr) netip.Addr {
	if target.Is4() {
		return netip.AddrFrom4([4]byte{192, 0, 0, 8})
	}
	return netip.MustParseAddr("100:0:0:1::8")
}

// adding returns the command that gives the machine such an address, so that no other program's calls come from it.
func adding(outsider netip.Addr) string {
	if outsider.Is4() {
		return fmt.Sprintf("ip address replace %v/32 dev lo scope host", outsider)
	}
	return fmt.Sprintf("ip address replace %v/128 dev lo nodad preferred_lft 0", outsider)
}

var errLocal = errors.New("the web server would take every visitor for a local one, and show its private pages")

// A lackError names an address that the machine needs.
type lackError struct{ outsider, target netip.Addr }

func (e lackError) Error() string {
	return fmt.Sprintf("%v. Run `%s` as root, as lantern-proxy.service does. If it grants nothing by address, give --from %v instead", errLocal, adding(e.outsider), e.target)
}

// A source says where calls to the web server come from.
type source struct {
	chosen   netip.Addr            // by the owner, if at all
	public   bool                  // other machines can reach the proxy
	isOwn    func(netip.Addr) bool // reports whether this machine has an address
	resolver *net.Resolver         // nil for the system's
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

// isOwn asks for a route to the address, and sends nothing. Binding alone shows nothing under ip_nonlocal_bind,
// and a list of addresses needs netlink, which the proxy's unit forbids. For IPv4, Linux checks a source that it is given.
// For IPv6 it does not, but it chooses the address itself as the source if the machine has it (RFC 6724, rule 1).
func isOwn(address netip.Addr) bool {
	at := func(port uint16) *net.UDPAddr { return net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, port)) }
	if address.Unmap().Is6() && !address.IsUnspecified() {
		socket, err := net.DialUDP("udp", nil, at(9))
		if err != nil {
			return false
		}
		defer socket.Close()
		return socket.LocalAddr().(*net.UDPAddr).IP.Equal(address.AsSlice())
	}
	socket, err := net.DialUDP("udp", at(0), at(9))
	return err == nil && socket.Close() == nil
}

// to returns the address from which to call target, or none if any will do.
func (s source) to(target netip.Addr) (netip.Addr, error) {
	switch outsider := outsiderFor(target); {
	case s.chosen.IsValid() || !s.isOwn(target):
		return s.chosen, nil
	case target.IsUnspecified() || target == outsider: // A call to its own source counts as local.
		if s.public {
			return netip.Addr{}, fmt.Errorf("%w. Call it at 127.0.0.1 or [::1]", errLocal)
		}
	case s.isOwn(outsider):
		return outsider, nil
	case s.public:
		return netip.Addr{}, lackError{outsider, target}
	}
	return netip.Addr{}, nil
}

// dial tries a web server on this machine by IPv4 first, so that one at localhost need know only one outsider.
func (s source) dial(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: headerTimeout, Control: s.bind, Resolver: s.resolver}
	host, port, _ := net.SplitHostPort(address)
	all, _ := s.resolver.LookupNetIP(ctx, "ip4", host) // The last try reports any error.
	if i := slices.IndexFunc(all, func(a netip.Addr) bool { return s.isOwn(a.Unmap()) }); i >= 0 {
		if conn, err := dialer.DialContext(ctx, network, net.JoinHostPort(all[i].Unmap().String(), port)); err == nil {
			return conn, nil
		}
	}
	return dialer.DialContext(ctx, network, address)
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

// prepare gives the machine the addresses from which to call a host, if this process may. It fails
// if none of the host's addresses can be called. One that has none yet is judged at each call.
func (s source) prepare(ctx context.Context, host string, log *slog.Logger) error {
	addresses, _ := s.resolver.LookupNetIP(ctx, "ip", host)
	var faults []error
	for _, address := range addresses {
		_, err := s.to(address.Unmap())
		if lack, ok := errors.AsType[lackError](err); ok {
			command := strings.Fields(adding(lack.outsider))
			if exec.CommandContext(ctx, command[0], command[1:]...).Run() == nil {
				log.Info("added an address to lo, from which to call the web server", "address", lack.outsider)
				continue
			}
		}
		if err != nil {
			faults = append(faults, err)
		}
	}
	if len(faults) < len(addresses) {
		return nil
	}
	return errors.Join(faults...)
}
