package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
)

func TestNamesThatHangOverTCPLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Client{tcpSlots: make(chan struct{}, maxTCPQueries), briefSlots: make(chan struct{}, maxTCPQueries)}
		c.dialTCP = func(_ context.Context, _ netip.AddrPort, by time.Time) (net.Conn, error) {
			ours, theirs := net.Pipe()
			go func() {
				server := dns.Conn{Conn: theirs}
				if m, err := server.ReadMsg(); err == nil && m.Question[0].Name == "good.test." {
					_ = server.WriteMsg(new(dns.Msg).SetReply(m))
				}
			}()
			return ours, ours.SetDeadline(by)
		}
		lookUp := func(name string, timeout time.Duration) error {
			q := &query{name: name, qtype: dns.TypeTXT}
			if err := q.pack(); err != nil {
				return err
			}
			_, err := (&Session{ctx: t.Context(), client: c, deadline: time.Now().Add(timeout)}).overTCP(q)
			return err
		}
		var junk sync.WaitGroup
		defer junk.Wait()
		for range 8 * maxTCPQueries {
			junk.Go(func() { _ = lookUp("hangs.test.", 30*time.Second) })
		}
		synctest.Wait()
		if err := lookUp("good.test.", 3*time.Second); err != nil {
			t.Errorf("a name that answers at once: %v", err)
		}
		if err := lookUp("slow.test.", 3*time.Second); !errors.Is(err, ErrBusy) {
			t.Errorf("a name that never had its time: %v", err)
		}
	})
}
