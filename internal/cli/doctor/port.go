package doctor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/log/logclient"
)

// idlePorts tries the addresses of a process that is not running, each after its listener's name.
func (e *exam) idlePorts(who string, listeners [][2]string) {
	before := len(e.findings)
	if e.ports(who, listeners, nil); len(e.findings) == before {
		e.ok("listeners", "the %s is not running, and its addresses are free", who)
	}
}

func consortiumListeners(addresses []string) (listeners [][2]string) {
	for _, address := range addresses {
		listeners = append(listeners, [2]string{"listen.consortium", address})
	}
	return listeners
}

// changedPorts is idlePorts for one that runs, and will give up its own addresses before its next start.
func (e *exam) changedPorts(ctx context.Context, who, adminAddress string, listeners [][2]string) {
	hc := logclient.NewHTTPClient()
	defer hc.CloseIdleConnections()
	if held, err := admin.Addresses(ctx, hc, adminAddress); err != nil {
		e.note(Warn, "listeners", fmt.Sprintf("the running %s does not say where it listens, so its ports were not tried: %v", who, err),
			"if you have changed an address, see that nothing else has it: ss -ltnp")
	} else {
		e.ports(who, listeners, held)
	}
}

func (e *exam) ports(who string, listeners [][2]string, held []string) {
	for _, l := range listeners {
		if l[1] == "" || slices.Contains(held, l[1]) {
			continue
		}
		ln, err := bind(l[1])
		switch busy := errors.Is(err, syscall.EADDRINUSE); {
		case busy && slices.ContainsFunc(held, func(own string) bool { return overlap(own, l[1]) }):
			if other := rival(l[1], held); other != "" {
				e.note(Fail, "listeners", fmt.Sprintf("another program listens at %s, which is part of %s", other, l[1]), "change "+l[0]+", or stop that program")
			}
		case errors.Is(err, fs.ErrPermission):
			e.note(Warn, "listeners", err, "a low port takes CAP_NET_BIND_SERVICE, which the shipped unit grants")
		case busy && l[0] == "listen.public" && who == "operator" && held == nil:
			e.note(Warn, "listeners", err, "none is needed if systemd holds it for the operator: see `systemctl status lantern.socket`")
		case err != nil:
			e.note(Fail, "listeners", err, "change "+l[0]+", or stop what is using the address")
		default:
			defer ln.Close() // only at the end, so that two of ours on one port show
		}
	}
}

// rival returns the address of a listener that overlaps one, and none of those held. Binding cannot
// tell it from the process's own. It finds none where there is no /proc.
func rival(address string, held []string) string {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return ""
	}
	const listening = 10
	four, _ := proc.NetTCP() //nolint:staticcheck // Netlink is only quicker.
	six, _ := proc.NetTCP6() //nolint:staticcheck // Likewise. It is missing without IPv6.
	for _, socket := range slices.Concat(four, six) {
		other := net.JoinHostPort(socket.LocalAddr.String(), fmt.Sprint(socket.LocalPort))
		if socket.St == listening && overlap(other, address) && !slices.ContainsFunc(held, func(own string) bool { return overlap(own, other) }) {
			return other
		}
	}
	return ""
}

// overlap reports whether a listener at one address keeps another from the other.
func overlap(one, other string) bool {
	a, errA := net.ResolveTCPAddr("tcp", one)
	b, errB := net.ResolveTCPAddr("tcp", other)
	all := func(ip net.IP) bool { return ip == nil || ip.IsUnspecified() }
	return errA == nil && errB == nil && a.Port == b.Port && (all(a.IP) || all(b.IP) || a.IP.Equal(b.IP))
}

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
