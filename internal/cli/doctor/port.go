package doctor

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// bind fails as listening at an address would. It does not listen, so a process that
// starts before the result is closed can still have the address.
func bind(address string) (io.Closer, error) {
	tcp, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	four := &unix.SockaddrInet4{Port: tcp.Port}
	copy(four.Addr[:], tcp.IP.To4())
	family, at := unix.AF_INET, unix.Sockaddr(four)
	if tcp.IP != nil && tcp.IP.To4() == nil {
		six := &unix.SockaddrInet6{Port: tcp.Port, Addr: [16]byte(tcp.IP)}
		if zone, err := net.InterfaceByName(tcp.Zone); err == nil {
			six.ZoneId = uint32(zone.Index)
		}
		family, at = unix.AF_INET6, six
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM, 0)
	if err != nil {
		return nil, fmt.Errorf("listen tcp %s: %w", address, err)
	}
	socket := os.NewFile(uintptr(fd), address)
	if err := errors.Join(unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), unix.Bind(fd, at)); err != nil {
		return nil, errors.Join(fmt.Errorf("listen tcp %s: %w", address, err), socket.Close())
	}
	return socket, nil
}
