package serve

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var loopback = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}

func sayOK(w http.ResponseWriter, r *http.Request) {
	_, _ = io.Copy(io.Discard, r.Body)
	_, _ = io.WriteString(w, "ok")
}

// keptAfter makes each call on a new connection, and returns those that were not told to close.
func (f *fixture) keptAfter(t *testing.T, calls int, call string) (kept []net.Conn) {
	t.Helper()
	for range calls {
		c := f.send(t, call)
		resp, err := http.ReadResponse(bufio.NewReader(c), nil)
		must(t, err)
		must(t, resp.Body.Close())
		if !resp.Close {
			kept = append(kept, c)
		}
	}
	await(t, "all are idle", func() bool {
		f.budget.mu.Lock()
		defer f.budget.mu.Unlock()
		for at := f.budget.waiting.Front(); at != nil; at = at.Next() {
			if at.Value.(*conn).waits != forHead { // Its write has yet to return.
				return false
			}
		}
		return f.budget.idle == f.budget.used && f.budget.open == int64(len(kept))
	})
	return kept
}

// Owners sleep between their polls, and then a close brings back a crowd.
func TestAConnectionThatWasKeptAfterAPostOutlastsACrowd(t *testing.T) {
	for name, h := range map[string]http.HandlerFunc{
		"answered": sayOK,
		"silent":   func(http.ResponseWriter, *http.Request) {},
		"flushed":  func(w http.ResponseWriter, _ *http.Request) { w.(http.Flusher).Flush() },
		"parked":   parkBriefly,
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, Server{Proxies: loopback}, h)
			fit := int(f.budget.size / f.budget.connCost)
			kept := f.keptAfter(t, fit, post(0, 0, strings.Repeat("Via: a\r\n", 20)))
			if len(kept) != fit*int(forResting)/int(whole) {
				t.Errorf("%d connections were kept, where %d fit", len(kept), fit)
			}
			for range fit {
				f.send(t, "")
			}
			newcomer := f.send(t, post(0, 0, ""))
			await(t, "the crowd is in", func() bool {
				f.budget.age()
				f.budget.mu.Lock()
				defer f.budget.mu.Unlock()
				return f.budget.evicted > int64(len(kept))
			})
			for _, c := range kept {
				_, _ = io.WriteString(c, post(0, 0, ""))
			}
			for _, c := range append(kept, newcomer) {
				if got := answer(c); got != "ok" && got != "" {
					t.Fatalf("a call got %q", got)
				}
			}
		})
	}
}

func TestAProxysUnusedConnectionOutlastsABurst(t *testing.T) {
	behind := make(chan struct{})
	f := start(t, Server{Proxies: loopback}, func(w http.ResponseWriter, r *http.Request) {
		<-behind
		sayOK(w, r)
	})
	unused := f.send(t, "")
	await(t, "it is in", func() bool { return f.budget.age() == 1 })
	for i := range f.budget.size / f.budget.connCost {
		f.send(t, post(0, 0, fmt.Sprintf("X-Forwarded-For: 10.0.0.%d\r\n", i)))
	}
	await(t, "the listener is full", func() bool { return f.used() > f.budget.part(forBodies) && !f.budget.makeRoom() })
	close(behind)
	_, _ = io.WriteString(unused, post(0, 0, ""))
	if got := answer(unused); got != "ok" {
		t.Errorf("its first call got %q", got)
	}
}

func TestHeldCallsLeaveRoomBesideReservedPlaces(t *testing.T) {
	b := newBudget(1024*plainCost, false)
	from := func() *conn {
		return b.admit(dialed{from: netip.AddrFrom4([4]byte{10, 0, byte(b.open >> 8), byte(b.open)})})
	}
	for c := from(); ; c = from() {
		if c.posts = true; !c.keep() {
			break
		}
	}
	for c := from(); b.room(c) >= Tight; c = from() {
		c.setWaiting(forHead, false)
	}
	if left := b.part(forBodies) - b.used; left < b.part(2) {
		t.Errorf("%d new connections can come in", left/b.connCost)
	}
}

func TestAReservedPlaceIsGivenBack(t *testing.T) {
	f := start(t, Server{Proxies: loopback}, sayOK)
	kept := f.keptAfter(t, 3, post(0, 0, ""))
	places := func(want int64) func() bool {
		return func() bool {
			f.budget.mu.Lock()
			defer f.budget.mu.Unlock()
			return f.budget.reserved == want
		}
	}
	must(t, kept[0].Close())
	await(t, "one has hung up", places(2))
	_, _ = io.WriteString(kept[1], "POST / HTTP/1.1\r\n"+strings.Repeat("A: b\r\n", 200))
	await(t, "one has stalled in a long header", places(1))
	_, _ = io.WriteString(kept[2], post(1, 0, ""))
	await(t, "one has begun its next call", places(0))
}

func TestAClientThatHasFetchedANonceHasAPlace(t *testing.T) {
	f := start(t, Server{Memory: 16 << 20}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })
	f.keptAfter(t, 1, strings.Replace(get, "GET", "HEAD", 1))
	if f.budget.age() != 0 {
		t.Error("it can be cut off before its first POST")
	}
}

func TestOneAddressReservesFewPlaces(t *testing.T) {
	f := start(t, Server{Memory: 16 << 20}, sayOK)
	if kept, most := len(f.keptAfter(t, 50, post(0, 0, ""))), f.budget.size/littlePart/f.budget.connCost; kept == 0 || int64(kept) > most {
		t.Errorf("%d connections were kept, and %d may be", kept, most)
	}
}

// The client sends its next poll before it can know of the stop, and the poll arrives after it.
func TestAStopServesAPollThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	f := start(t, Server{Linger: time.Hour, Proxies: loopback}, sayOK)
	kept := f.keptAfter(t, 2, post(0, 0, ""))
	unused := f.send(t, "")
	await(t, "it is in", func() bool { return f.budget.age() == 1 })
	f.stop()
	time.Sleep(2 * parting)
	for _, c := range []net.Conn{kept[0], unused} {
		_, _ = io.WriteString(c, post(0, 0, ""))
		if got := answer(c); got != "ok" {
			t.Errorf("the poll got %q", got)
		}
	}
	await(t, "the server has stopped without the other", func() bool { return len(f.ended) > 0 })
}

func parkBriefly(w http.ResponseWriter, r *http.Request) {
	over, end := context.WithCancel(context.Background())
	end()
	Park(over, w, r, func(http.ResponseWriter, error) context.Context { return nil })
}

// A provider has more connections than there are places for it, and would need a handshake for each call.
func TestAProvidersConnectionsAreKeptUntilACrowdNeedsTheRoom(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	writePair(t, path, 1)
	f := start(t, Server{Certificate: path, Key: path}, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(headerNonce, "next")
		sayOK(w, r)
	})
	var kept []net.Conn
	fit := int(f.budget.size / f.budget.connCost)
	for i := range fit {
		c, header := tls.Client(f.send(t, ""), &tls.Config{InsecureSkipVerify: true}), []string{"", "X-Forwarded-For: 192.0.2.1\r\n"}[i%2]
		_, _ = io.WriteString(c, post(0, 0, header))
		resp, err := http.ReadResponse(bufio.NewReader(c), nil)
		must(t, err)
		if must(t, resp.Body.Close()); resp.Close != (header != "") {
			t.Fatalf("with %q, connection %d is closed: %v", header, i, resp.Close)
		} else if !resp.Close {
			kept = append(kept, c)
		}
	}
	for range fit {
		f.send(t, "")
	}
	await(t, "the crowd is in", func() bool {
		f.budget.mu.Lock()
		defer f.budget.mu.Unlock()
		return f.budget.evicted+f.budget.open == int64(fit+len(kept))
	})
	again := 0
	for _, c := range kept {
		_, _ = io.WriteString(c, post(0, 0, ""))
		if got := answer(c); strings.Contains(got, "badNonce") {
			again++
		} else if got != "ok" {
			t.Fatalf("a call got %q", got)
		}
	}
	if again == 0 {
		t.Error("none gave way")
	}
}
