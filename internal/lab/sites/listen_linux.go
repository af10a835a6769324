package sites

import (
	"cmp"
	"context"
	"errors"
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
// It ignores what is sent to a [firewalled] address.
func listenAllLoopback(ctx context.Context, port int) (net.Listener, error) {
	config := withOption(func(fd int) error { return errors.Join(unix.BindToDevice(fd, "lo"), raiseFirewall(fd)) })
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp4", ":"+strconv.Itoa(port))
}

// raiseFirewall has the kernel drop a listener's packets to 127.2.0.0/16. Any
// number of callers can then wait for an answer, and take none of our files.
func raiseFirewall(fd int) error {
	const networkHeader, destination = 1<<32 - 0x100000, 16 // the first is SKF_NET_OFF
	program := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_H | unix.BPF_ABS, K: networkHeader + destination},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 127<<8 | firewalledNet, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: 1<<32 - 1},
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
}

// listenUDP returns sockets that share an address.
func listenUDP(ctx context.Context, address netip.AddrPort) ([]*net.UDPConn, error) {
	return shareUDP(ctx, address, "")
}

// listenAllLoopbackUDP is listenUDP for all of 127.0.0.0/8, and no other interface.
func listenAllLoopbackUDP(ctx context.Context, port uint16) ([]*net.UDPConn, error) {
	return shareUDP(ctx, netip.AddrPortFrom(netip.IPv4Unspecified(), port), "lo")
}

func shareUDP(ctx context.Context, address netip.AddrPort, device string) (conns []*net.UDPConn, err error) {
	config := withOption(func(fd int) error {
		return errors.Join(unix.BindToDevice(fd, device), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	})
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
