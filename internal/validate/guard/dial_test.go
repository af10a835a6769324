package guard

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/machine"
)

func listen(t *testing.T, address string) (*net.TCPListener, netip.AddrPort) {
	t.Helper()
	ln, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		machine.Lacks(t, "the address %s: %v", address, err)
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
			if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("a read after the context's end: %v", err)
			}
			conn.Close()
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

// TestManyConnectionsKeepTheirBytes has descriptors used again while others wait,
// and replies that come in pieces, late, or not at all.
func TestManyConnectionsKeepTheirBytes(t *testing.T) {
	ln, address := listen(t, "127.0.0.1:0")
	go func() {
		for served, err := ln.Accept(); err == nil; served, err = ln.Accept() {
			go func() {
				defer served.Close()
				message := make([]byte, 26)
				_, _ = io.ReadFull(served, message)
				if message[0] == 'A' {
					_, _ = io.Copy(io.Discard, served)
				}
				for piece := range slices.Chunk(message, 9) {
					_, _ = served.Write(piece)
					time.Sleep(time.Duration(message[1]%4) * time.Millisecond)
				}
			}()
		}
	}()
	dial := From(netip.Addr{})
	var callers sync.WaitGroup
	for range 32 {
		callers.Go(func() {
			for range 25 {
				conn, err := dial(t.Context(), address, soon())
				if err != nil {
					t.Error(err)
					return
				}
				sent := rand.Text()
				silent, deadline := sent[0] == 'A', soon()
				if silent {
					deadline = time.Now().Add(20 * time.Millisecond)
				}
				_, _ = io.WriteString(conn, sent)
				_ = conn.SetDeadline(deadline)
				got, err := io.ReadAll(conn)
				if silent != errors.Is(err, os.ErrDeadlineExceeded) || !silent && (string(got) != sent || err != nil || time.Now().After(deadline)) {
					t.Errorf("sent %s, and got %q and %v", sent, got, err)
				}
				conn.Close()
			}
		})
	}
	callers.Wait()
}
