package guard

import (
	"cmp"
	"syscall"

	"golang.org/x/sys/unix"
)

// deferPortChoice has the kernel choose the port at connect and not at bind, so
// that connections to different hosts can share one.
func deferPortChoice(_, _ string, conn syscall.RawConn) error {
	var optionErr error
	err := conn.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	})
	return cmp.Or(err, optionErr)
}
