package proxy

import (
	"net/netip"
	"os"
	"runtime"
	"syscall"
	"testing"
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
		t.Skip("it needs a network namespace:", err)
	}
	if isOwn(netip.MustParseAddr("192.0.2.1")) {
		t.Error("another machine's address is this one's")
	}
}
