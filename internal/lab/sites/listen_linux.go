package sites

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// udpSockets is enough that each of an operator's few sockets is likely to be
// answered from a different one. Go lets one goroutine at a time write to each.
const udpSockets = 16

// listenAllLoopback listens on all of 127.0.0.0/8, and on no other interface.
func listenAllLoopback(ctx context.Context, port int) (net.Listener, error) {
	config := withOption(func(fd int) error { return unix.BindToDevice(fd, "lo") })
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp4", ":"+strconv.Itoa(port))
}

// listenUDP returns sockets that share an address.
func listenUDP(ctx context.Context, address netip.AddrPort) (conns []*net.UDPConn, err error) {
	config := withOption(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	for range udpSockets {
		conn, err := config.ListenPacket(ctx, "udp4", address.String())
		if err != nil {
			for _, open := range conns {
				open.Close()
			}
			return nil, err
		}
		conns = append(conns, conn.(*net.UDPConn))
	}
	return conns, nil
}

func withOption(set func(fd int) error) net.ListenConfig {
	return net.ListenConfig{KeepAlive: -1, Control: func(_, _ string, conn syscall.RawConn) error {
		var setErr error
		err := conn.Control(func(fd uintptr) { setErr = set(int(fd)) })
		return cmp.Or(err, setErr)
	}}
}
