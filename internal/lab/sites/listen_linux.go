package sites

import (
	"cmp"
	"context"
	"net"
	"strconv"
	"syscall"
)

// listenAllLoopback listens on all of 127.0.0.0/8, and on no other interface.
func listenAllLoopback(ctx context.Context, port int) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, conn syscall.RawConn) error {
		var bindErr error
		err := conn.Control(func(fd uintptr) { bindErr = syscall.BindToDevice(int(fd), "lo") })
		return cmp.Or(err, bindErr)
	}}
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp4", ":"+strconv.Itoa(port))
}
