package serve

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/base/source"
)

// age makes all that wait seem to have done so for an hour, and returns their number.
func (b *budget) age() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	for at := b.waiting.Front(); at != nil; at = at.Next() {
		at.Value.(*conn).since = time.Now().Add(-time.Hour)
	}
	return b.waiting.Len()
}

// A burst of ten times what fits comes to a door whose handlers are slow to begin and slow to answer.
func TestABurstAtAListenerThatIsBehindLosesNobody(t *testing.T) {
	const size, clients = 4 << 20, 1200
	var arrived atomic.Int64
	behind := make(chan struct{})
	f := start(t, Server{Memory: size, Proxies: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}}, func(w http.ResponseWriter, r *http.Request) {
		arrived.Add(1)
		<-behind
		n, err := io.Copy(io.Discard, r.Body)
		time.Sleep(10 * time.Millisecond)
		fmt.Fprint(w, n, err)
	})
	var (
		crowd sync.WaitGroup
		lost  atomic.Int64
		first = make(chan net.Conn, clients)
	)
	// The connections are made with their calls, so that no client is ever silent.
	f.budget.mu.Lock()
	for i := range clients {
		first <- f.send(t, post(1000, 1000, fmt.Sprintf("X-Forwarded-For: 10.0.%d.%d\r\nConnection: close\r\n", i/250, i%250)))
		crowd.Go(func() {
			if answer(<-first) != "1000 <nil>" {
				lost.Add(1)
			}
		})
	}
	f.budget.mu.Unlock()
	await(t, "the listener is full", func() bool { return arrived.Load()*plainCost > size*3/4 })
	time.Sleep(grace + grace/4)
	close(behind)
	if crowd.Wait(); lost.Load() > 0 {
		t.Errorf("%d of %d clients lost their calls", lost.Load(), clients)
	}
}

func TestOnlyAConnectionThatKeepsTheListenerWaitingIsAVictim(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer ln.Close()
	client, err := net.Dial("tcp", ln.Addr().String())
	must(t, err)
	defer client.Close()
	raw, err := ln.Accept()
	must(t, err)
	b := newBudget(1<<30, false)
	c := b.admit(raw)
	defer c.Close()
	isVictim := func() bool {
		b.age()
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.victim(nil, b.isUnsafe) == c
	}
	if isVictim() {
		t.Error("one that the listener has yet to read is cut off")
	}
	c.reading.Store(true)
	if !isVictim() {
		t.Error("a silent one stays")
	}
	_, _ = io.WriteString(client, "x")
	_, err = raw.Read(make([]byte, 1)) // as a goroutine that does not get to run again
	if must(t, err); isVictim() {
		t.Error("one whose call has come is cut off")
	}
	c.reading.Store(false)
	if c.setWaiting(forSpace, true); isVictim() {
		t.Error("one that has room for its answer is cut off")
	}
	go func() { _, _ = io.Copy(c, strings.NewReader(strings.Repeat("x", 64<<20))) }()
	await(t, "one that takes no answer is a victim", isVictim)
}

func TestNoClientMakesItselfSeemBusy(t *testing.T) {
	for name, seemBusy := range map[string]func(*net.TCPConn){
		"by an urgent byte": func(c *net.TCPConn) {
			control(c, func(fd int) { must(t, unix.Send(fd, []byte("G"), unix.MSG_OOB)) })
		},
		"by a body that nobody reads": func(c *net.TCPConn) {
			_, _ = io.WriteString(c, "GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 9999999\r\n\r\n")
			_, _ = io.Copy(io.Discard, c)
		},
	} {
		f := start(t, Server{}, func(http.ResponseWriter, *http.Request) {})
		await(t, "a client is a victim, though it seems busy "+name, func() bool {
			client := f.send(t, "")
			defer client.Close()
			seemBusy(client.(*net.TCPConn))
			time.Sleep(20 * time.Millisecond)
			f.budget.age()
			f.budget.mu.Lock()
			defer f.budget.mu.Unlock()
			c := f.budget.victim(nil, f.budget.isUnsafe)
			return c != nil && c.received.Load() > 0
		})
	}
}

func TestAClientHasItsGraceAfterASlowHandshake(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	f := start(t, Server{Certificate: path, Key: path}, nil)
	raw := f.send(t, "")
	await(t, "it is accepted", func() bool { return f.budget.age() == 1 })
	must(t, tls.Client(raw, &tls.Config{InsecureSkipVerify: true}).Handshake())
	await(t, "its wait has begun anew", func() bool {
		f.budget.mu.Lock()
		defer f.budget.mu.Unlock()
		return time.Since(f.budget.waiting.Front().Value.(*conn).since) < time.Hour
	})
}

func TestOneIdleConnectionCostsNoNewOneItsGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(1024*plainCost, false)
		from := func(i int) *conn { return b.admit(dialed{from: netip.AddrFrom4([4]byte{10, 0, 0, byte(i)})}) }
		idle := from(0)
		time.Sleep(2 * grace)
		for i := 0; i < 2000 && b.makeRoom(); i++ {
			from(1 + i/4%250)
		}
		if !idle.closed || b.evicted != 1 {
			t.Errorf("%d were cut off; the idle one: %v", b.evicted, idle.closed)
		}
	})
}

func TestASmallCallWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBudget(1024*plainCost, false)
		c, others := b.admit(dialed{from: netip.MustParseAddr("192.0.2.1")}), &conn{Conn: dialed{}, budget: b, source: source.Of("192.0.2.2:1")}
		b.add(others, b.size-b.used)
		if b.charge(c, 1000, forBodies) || b.refused != 1 {
			t.Error("the budget is no bound")
		}
		time.AfterFunc(grace, func() { _ = others.Close() })
		if !b.charge(c, 1000, forBodies) {
			t.Error("it is refused, though room was about to be free")
		}
	})
}
