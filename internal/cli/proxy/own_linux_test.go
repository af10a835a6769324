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
