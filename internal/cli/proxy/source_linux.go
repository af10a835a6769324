package proxy

import "golang.org/x/sys/unix"

// choosePortLate lets a bound socket reuse ports as an unbound one does. Failing only leaves fewer.
func choosePortLate(socket int) {
	_ = unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}
