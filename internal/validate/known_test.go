package validate

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/request"
)

// refusal returns a job's first verdict as an error, unless it is a yes.
func (w *world) refusal(r *request.Request) error {
	v, _ := w.start()
	if verdict := w.next(w.submit(v, r, urgent)); !verdict.Yes() {
		return errors.New(verdict.Detail)
	}
	return nil
}

func TestKnownBugGoodSitesAreRefused(t *testing.T) {
	t.Parallel()
	run(t, "the operator's firewall drops port 80 from its start", func(w *world) {
		w.config.Timeout.Duration = 500 * time.Millisecond
		w.route(siteAddress, dropPackets)
		knownbug.Shows(w, w.refusal(w.honestSites("a.test")))
	})
	run(t, "a byte order mark", func(w *world) {
		r := w.request(request.HTTP01, "a.test")
		w.site("a.test", reply(http.StatusOK, "\ufeff"+w.response(r, "a.test")))
		knownbug.Shows(w, w.refusal(r))
	})
	run(t, "an empty CAA answer with no SOA", func(w *world) {
		w.tamperWith("a.test.", dns.TypeCAA, func(m *dns.Msg, _ bool) bool {
			m.RecursionAvailable, m.Ns = true, nil
			return true
		})
		knownbug.Shows(w, w.refusal(w.honestSites("a.test")))
	})
}

func TestKnownBugAStrangerSharesAHostsPace(t *testing.T) {
	v, _ := newWorld(t).start()
	victim, stranger := netip.MustParseAddr(siteAddress), netip.MustParseAddr("2001:db8::1")
	var failure error
	if v.hostKey([]netip.Addr{stranger, victim}) == v.hostKey([]netip.Addr{victim}) {
		failure = errors.New("a visit that goes to a stranger's IPv6 address is charged to the IPv4 address that it lists too")
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugMoreAddressesLiftTheBoundsOnSockets(t *testing.T) {
	t.Parallel()
	const sockets = 16
	w := newWorld(t)
	w.config.MaxConnections = sockets
	var open atomic.Int32
	for _, shared := range []string{"192.0.2.200", "192.0.2.201"} {
		w.route(shared, func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
			open.Add(1)
			defer open.Add(-1)
			return dropPackets(ctx, to, by)
		})
	}
	v, _ := w.start()
	for i := range sockets {
		name, own := fmt.Sprintf("s%d.test", i), fmt.Sprint("192.0.2.", i+1)
		w.zone(name+". A "+own, name+". A 192.0.2.200", name+". A 192.0.2.201")
		w.route(own, dropPackets)
		w.submit(v, w.request(request.HTTP01, name), urgent)
	}
	var failure error
	for began := time.Now(); failure == nil && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		if n := open.Load(); n > sockets {
			failure = fmt.Errorf("two addresses have %d connections, where all may have %d, and each half of that", n, sockets)
		}
	}
	knownbug.Shows(t, failure)
}
