package challenge

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/guard"
)

// Addresses under 100 drop packets. The others answer after so many seconds more than 100.
func clientWithSpares(spares int, open *atomic.Int32) *Client {
	c := clientOf(func(conn net.Conn, to netip.AddrPort) {
		skipRequest(conn)
		if to.Addr().As4()[3] == 255 {
			skipRequest(conn) // which hangs
		}
		time.Sleep(time.Duration(to.Addr().As4()[3]-100) * time.Second)
		_, _ = conn.Write([]byte("HTTP/1.1 200 OK\r\n\r\n" + answer))
	})
	pipes := c.Guard
	c.Sockets, c.Guard = NewSockets(0, spares), guard.New(func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
		if to.Addr().As4()[3] >= 100 {
			return pipes.Dial(ctx, to, by)
		}
		open.Add(1)
		defer open.Add(-1)
		ctx, cancel := context.WithDeadline(ctx, by)
		defer cancel()
		<-ctx.Done()
		return nil, ctx.Err()
	}, []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")})
	return c
}

func visitToAll(hosts ...byte) *Visit {
	v := visitTo(hosts[0])
	for _, host := range hosts[1:] {
		v.Addresses = append(v.Addresses, visitTo(host).Addresses...)
	}
	return v
}

func TestSilentAddressesTakeOnlyTheSpareSockets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const visits, spares = 10, 3
		var open atomic.Int32
		var running sync.WaitGroup
		c := clientWithSpares(spares, &open)
		for range visits {
			running.Go(func() {
				v := visitToAll(1, 2, 3)
				if f := c.HTTP01(t.Context(), v); f == nil || f.Cause != Silent || len(v.Hops) != 3 {
					t.Errorf("%v, after %v", f, v.Hops)
				}
			})
		}
		time.Sleep(20 * time.Second)
		if n := open.Load(); n != visits+spares {
			t.Errorf("%d connections are open", n)
		}
		if running.Wait(); len(c.Sockets.spares) > 0 || len(c.Sockets.open) > 0 {
			t.Errorf("%d spares and %v are still counted", len(c.Sockets.spares), c.Sockets.open)
		}
	})
}

func TestAGoodSiteNeedsNoSpareSocket(t *testing.T) {
	for name, c := range map[string]struct {
		hosts   []byte
		attempt int
	}{
		"two dead addresses": {[]byte{1, 2, 100}, 0},
		"a slow one":         {[]byte{150, 1}, 0},
		"one that hangs":     {[]byte{255, 100}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			v := visitToAll(c.hosts...)
			v.Attempt = c.attempt
			if f := clientWithSpares(0, new(atomic.Int32)).HTTP01(t.Context(), v); f != nil {
				t.Errorf("%s: %v", name, f)
			}
			time.Sleep(time.Hour) // for the sites to end
		})
	}
}

func TestAnAccountLeavesItsNeighboursSomeOfAHost(t *testing.T) {
	s, entered := NewSockets(16, 0), map[string]int{}
	for _, account := range []string{"first", "second"} {
		for addr := netip.MustParseAddr("2001:db8::1"); entered[account] < 99 && s.enter(addr, account); addr = addr.Next() {
			entered[account]++
		}
	}
	if entered["first"] != 14 || entered["second"] != 2 {
		t.Errorf("of 16 connections, they have %v", entered)
	}
}

func TestSeveralAccountsLeaveANeighbourSomeOfAHost(t *testing.T) {
	for accounts, perHost := range map[int]int{2: 64, 50: 5000} {
		s, host := NewSockets(perHost, 0), netip.MustParseAddr("192.0.2.1")
		for i := range accounts * perHost {
			s.enter(host, strconv.Itoa(i%accounts))
		}
		if !s.enter(host, "neighbour") {
			t.Errorf("%d accounts have all of %d connections", accounts, perHost)
		}
	}
}
