package guard

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// economize saves ports and packets.
func economize(_, _ string, conn syscall.RawConn) error {
	var optionErr error
	err := conn.Control(func(fd uintptr) {
		// DialTCP binds even without a source. With the port chosen at connect
		// instead, connections to different hosts can share one.
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		// The handshake's last ACK then rides on the request, and the reset
		// stands in for those of the response.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
	})
	return cmp.Or(err, optionErr)
}
