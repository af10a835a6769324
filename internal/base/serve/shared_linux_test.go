package serve

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const getShared = "GET / HTTP/1.1\r\nHost: Shared.test:443\r\n\r\n"

func startSharing(t *testing.T, addresses ...string) (*fixture, *atomic.Bool) {
	aside := new(atomic.Bool)
	shared := func() Shared { return Shared{Hosts: []string{"shared.test"}, Aside: aside.Load()} }
	return start(t, Server{Shared: shared, SharedAddresses: addresses, Memory: 64 << 20}, sayOK), aside
}

func TestAServerThatStandsAsideShedsOnlyTheSharedNamesClients(t *testing.T) {
	t.Parallel()
	f, aside := startSharing(t)
	own, idle, busy := f.send(t, get), f.send(t, getShared), f.send(t, getShared)
	isKeptAfter := func(c net.Conn, call string) bool {
		_, _ = io.WriteString(c, call) // The answer shows whether it arrived.
		resp, err := http.ReadResponse(bufio.NewReader(c), nil)
		must(t, err)
		must(t, resp.Body.Close())
		return !resp.Close
	}
	if !isKeptAfter(own, "") || !isKeptAfter(idle, "") || !isKeptAfter(busy, "") {
		t.Fatal("a server that serves has ended a connection")
	}
	if aside.Store(true); isKeptAfter(busy, getShared) {
		t.Error("the name's client is not told to go")
	}
	must(t, idle.SetDeadline(time.Now().Add(20*time.Second)))
	if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("its idle connection got %v", err)
	}
	if !isKeptAfter(own, get) {
		t.Error("the client of the server's own name is told to go")
	}
}

// TCP_DEFER_ACCEPT and a late call keep connections half open, as distance does.
func TestASharedAddressRefusesAndNeverResets(t *testing.T) {
	t.Parallel()
	f, aside := startSharing(t, "127.0.0.77:0")
	socket := f.shared[0].Listener.(*sharedSocket)
	control(socket.open, func(fd int) { must(t, unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, 5)) })
	var served, refused atomic.Int64
	call := func() {
		c, err := net.Dial("tcp", socket.Addr().String())
		if errors.Is(err, syscall.ECONNREFUSED) {
			refused.Add(1)
			return
		} else if err != nil {
			t.Error(err)
			return
		}
		defer c.Close()
		time.Sleep(50 * time.Millisecond)
		_, _ = io.WriteString(c, getShared) // The answer shows whether it arrived.
		if got := answer(c); !strings.Contains(got, "ok") {
			t.Errorf("a client that was let in got %q", got)
		}
		served.Add(1)
	}
	var clients sync.WaitGroup
	crowdUntil := func(what string, count *atomic.Int64) {
		before := count.Load()
		await(t, what, func() bool {
			clients.Go(call)
			time.Sleep(4 * time.Millisecond)
			return count.Load() > before+10
		})
	}
	crowdUntil("it serves", &served)
	aside.Store(true)
	crowdUntil("it refuses", &refused)
	clients.Wait()
	if got := answer(f.send(t, get)); got != "ok" {
		t.Errorf("its own address says %q", got)
	}
	aside.Store(false)
	crowdUntil("it serves again", &served)
	clients.Wait()
	f.stop()
	must(t, <-f.ended)
}

// The sweep of a stop finds the connection silent, and its call arrives before its goroutine runs.
func TestACallThatOvertakesTheCloseOfItsIdleConnectionIsServed(t *testing.T) {
	client, server := net.Pipe()
	defer client.Close()
	b := newBudget(1<<20, false)
	c := b.admit(overtaken{server, func() {
		b.closeSilent()
		b.closeSilent()
	}})
	c.called, c.since = true, time.Time{}
	c.note(http.Header{headerNonce: {"next"}})
	go func() { _, _ = io.WriteString(client, "ab") }() // The reads show whether it arrived.
	go func() { _, _ = io.Copy(io.Discard, client) }()  // likewise
	for range 2 {
		if _, err := (stream{c, c}).Read(make([]byte, 1)); err != nil {
			t.Fatalf("the call was cut: %v", err)
		}
	}
}

// overtaken calls a function between the arrival of bytes and the return of their read.
type overtaken struct {
	net.Conn
	meanwhile func()
}

func (o overtaken) Read(b []byte) (int, error) {
	defer o.meanwhile()
	return o.Conn.Read(b)
}
