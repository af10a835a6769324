package serve

import (
	"net"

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
