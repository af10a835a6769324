package guard

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// dial does without net.Dialer, which makes twice the system calls, to learn
// addresses and set options that a validation has no use for.
func dial(ctx context.Context, from netip.Addr, to netip.AddrPort, by time.Time) (net.Conn, error) {
	family, address := sockaddr(to)
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err = prepare(fd, from); err == nil {
		err = unix.Connect(fd, address)
	}
	if err != nil && !errors.Is(err, unix.EINPROGRESS) {
		_ = unix.Close(fd)
		return nil, err
	}
	s := &socket{os.NewFile(uintptr(fd), "socket"), to}
	conn := watch(ctx, s)
	if err := s.awaitConnection(address, by); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func prepare(fd int, from netip.Addr) error {
	err := cmp.Or(
		unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}),
		// The handshake's last ACK then rides on the request, and the reset stands
		// in for those of the response.
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
	if err != nil || !from.IsValid() {
		return err
	}
	// With the port chosen at connect, connections to different hosts can share one.
	_, address := sockaddr(netip.AddrPortFrom(from, 0))
	return cmp.Or(unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1), unix.Bind(fd, address))
}

func sockaddr(a netip.AddrPort) (family int, _ unix.Sockaddr) {
	if a.Addr().Is4() {
		return unix.AF_INET, &unix.SockaddrInet4{Addr: a.Addr().As4(), Port: int(a.Port())}
	}
	return unix.AF_INET6, &unix.SockaddrInet6{Addr: a.Addr().As16(), Port: int(a.Port())}
}

// A socket is a net.Conn that does not know its own address.
type socket struct {
	*os.File
	to netip.AddrPort
}

func (s *socket) LocalAddr() net.Addr  { return new(net.TCPAddr) }
func (s *socket) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.to) }

// awaitConnection relies on Linux to say, at each further connect, how the first is doing.
func (s *socket) awaitConnection(address unix.Sockaddr, by time.Time) error {
	if errors.Is(s.SetDeadline(by), os.ErrNoDeadline) {
		return unix.ENOMEM // the poller had no room for it
	}
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	var outcome error
	err = raw.Write(func(fd uintptr) bool {
		outcome = unix.Connect(int(fd), address)
		return !errors.Is(outcome, unix.EALREADY)
	})
	if errors.Is(outcome, unix.EISCONN) {
		outcome = nil
	}
	return cmp.Or(err, outcome)
}
