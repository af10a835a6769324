package guard

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"
)

func listen(t *testing.T, address string) (*net.TCPListener, netip.AddrPort) {
	t.Helper()
	ln, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		t.Skipf("this machine cannot listen at %s: %v", address, err)
	}
	t.Cleanup(func() { ln.Close() })
	return ln, ln.Addr().(*net.TCPAddr).AddrPort()
}

func soon() time.Time { return time.Now().Add(time.Minute) }

func TestConnectionHasItsSourceAndEndsWithItsContext(t *testing.T) {
	for _, c := range []struct{ server, source, seen string }{
		{"127.0.0.1:0", "127.0.0.2", "127.0.0.2"},
		{"127.0.0.1:0", "::1", "127.0.0.1"},
		{"[::1]:0", "::1", "::1"},
		{"[::1]:0", "127.0.0.2", "::1"},
	} {
		t.Run(c.server+" from "+c.source, func(t *testing.T) {
			listen(t, net.JoinHostPort(c.seen, "0"))
			ln, address := listen(t, c.server)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			conn, err := From(netip.MustParseAddr(c.source))(ctx, address, soon())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			if _, err := conn.Write([]byte{1}); err != nil {
				t.Fatal(err)
			}
			served, err := ln.Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer served.Close()
			if seen := served.RemoteAddr().(*net.TCPAddr).IP.String(); seen != c.seen {
				t.Errorf("it came from %s", seen)
			}
			cancel()
			if _, err := io.ReadAll(served); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("the server saw %v, want a reset", err)
			}
		})
	}
}

func TestRefusalIsReportedByTheDial(t *testing.T) {
	ln, address := listen(t, "127.0.0.1:0")
	ln.Close()
	if _, err := From(netip.Addr{})(t.Context(), address, soon()); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("got %v", err)
	}
}
