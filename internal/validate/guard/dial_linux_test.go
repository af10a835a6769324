package guard

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// TestDialWaitsForItsHandshake uses a listener whose queue is full, which drops SYNs.
func TestDialWaitsForItsHandshake(t *testing.T) {
	ln, address := listen(t, "127.0.0.1:0")
	raw, err := ln.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	controlErr := raw.Control(func(fd uintptr) { err = unix.Listen(int(fd), 0) })
	filler, dialErr := net.Dial("tcp", address.String())
	if err = cmp.Or(controlErr, err, dialErr); err != nil {
		t.Fatal(err)
	}
	defer filler.Close()

	dial := From(netip.Addr{})
	_, err = dial(t.Context(), address, time.Now().Add(50*time.Millisecond))
	if netErr, ok := errors.AsType[net.Error](err); !ok || !netErr.Timeout() {
		t.Fatalf("got %v, want a time-out", err)
	}
	time.AfterFunc(50*time.Millisecond, func() {
		if served, err := ln.Accept(); err == nil {
			served.Close()
		}
	})
	conn, err := dial(t.Context(), address, soon())
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}

func TestADialLeavesTheLastFilesAlone(t *testing.T) {
	_, address := listen(t, "127.0.0.1:0")
	d := &dialer{files: 1}
	if _, err := d.dial(t.Context(), netip.Addr{}, address, soon()); !errors.Is(err, unix.EMFILE) {
		t.Errorf("got %v, want a shortage of files", err)
	}
}

// TCP has no route to loopback's broadcast address, so nothing is sent.
func TestOnlyAnErrorBeforeAnyPacketIsThisMachines(t *testing.T) {
	ln, closed := listen(t, "127.0.0.1:0")
	ln.Close()
	for to, blocked := range map[netip.AddrPort]bool{netip.MustParseAddrPort("127.255.255.255:80"): true, closed: false} {
		if _, err := From(netip.Addr{})(t.Context(), to, soon()); errors.Is(err, ErrBlocked) != blocked {
			t.Errorf("%v: %v", to, err)
		}
	}
}
