package serve

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasMoreThan reports whether more than so many bytes have come. Unlike a look at the socket's
// buffer, it also sees those that a read has taken and has yet to return.
func hasMoreThan(c *net.TCPConn, bytes int64) (more bool) {
	control(c, func(fd int) {
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		more = err == nil && int64(info.Bytes_received) > bytes
	})
	return more
}

// dropPackets has a socket drop all that has crossed a router, or began with a usual time to live. A
// listener then takes no SYN, and still completes the handshakes that have begun. It needs no privilege.
func dropPackets(socket syscall.Conn, drop bool) {
	least := 0
	if drop {
		least = 255
	}
	control(socket, func(fd int) {
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MINTTL, least)          // or the last clients are reset
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_MINHOPCOUNT, least) // An IPv4 socket lacks it.
	})
}
