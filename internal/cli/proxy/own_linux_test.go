package proxy

import (
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/machine"
)

func TestAnAddressThatCanBeBoundMayBeAnothers(t *testing.T) {
	if !isOwn(netip.MustParseAddr("127.0.0.2")) {
		t.Error("a loopback address is not this machine's")
	}
	runtime.LockOSThread() // The thread ends with the test.
	err := syscall.Unshare(syscall.CLONE_NEWNET)
	if err == nil {
		err = os.WriteFile("/proc/sys/net/ipv4/ip_nonlocal_bind", []byte("1"), 0o600)
	}
	if err != nil {
		machine.Lacks(t, "a network namespace: %v", err)
	}
	if isOwn(netip.MustParseAddr("192.0.2.1")) {
		t.Error("another machine's address is this one's")
	}
}

func TestARoutedIPv6AddressIsAnothers(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	err := syscall.Unshare(syscall.CLONE_NEWNET)
	if err == nil {
		err = exec.CommandContext(t.Context(), "sh", "-ec", `ip link set lo up
			ip link add near type veth peer name far; ip link set near up; ip link set far up
			ip address add fd00::1/64 dev near nodad; ip address add fd00::9/64 dev near nodad preferred_lft 0
			ip address add fe80::1/64 dev near nodad; ip -6 route add default via fd00::2
			echo 1 > /proc/sys/net/ipv6/ip_nonlocal_bind`).Run()
	}
	if err != nil {
		machine.Lacks(t, "a network namespace with IPv6: %v", err)
	}
	for address, want := range map[string]bool{
		"::1": true, "::": true, "fd00::1": true, "fd00::9": true, "fe80::1%near": true, "::ffff:127.0.0.2": true,
		"fd00::2": false, "2001:db8::1": false, "fe80::2%near": false, "100:0:0:1::8": false,
	} {
		if got := isOwn(netip.MustParseAddr(address)); got != want {
			t.Errorf("%s is this machine's: %t", address, got)
		}
	}
}

func TestRootNeedsNoSetUpToCallFromOutside(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	err := syscall.Unshare(syscall.CLONE_NEWNET)
	if err == nil {
		err = exec.CommandContext(t.Context(), "ip", "link", "set", "lo", "up").Run()
	}
	if err != nil {
		machine.Lacks(t, "a network namespace: %v", err)
	}
	for host, want := range map[string]string{"127.0.0.1": "192.0.0.8", "::1": "100:0:0:1::8"} {
		web, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
		if err != nil {
			machine.Lacks(t, "the address %s: %v", host, err)
		}
		defer web.Close()
		s := source{public: true, isOwn: isOwn}
		if err := s.prepare(t.Context(), host, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
		conn, err := (&net.Dialer{Control: s.bind}).DialContext(t.Context(), "tcp", web.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if got := conn.LocalAddr().(*net.TCPAddr).IP.String(); got != want {
			t.Errorf("%s is called from %s", host, got)
		}
	}
}
