package validate

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/request"
)

func TestOwnersWhoCloseTheirPortsAreNoOutage(t *testing.T) {
	t.Parallel()
	for name, closed := range map[string]guard.DialFunc{
		"refusing": failWith(syscall.ECONNREFUSED), "rejecting": failWith(syscall.EHOSTUNREACH), "dropping": dropPackets,
	} {
		run(t, name, func(w *world) {
			w.config.Timeout.Duration = time.Second
			v, _ := w.start()
			for i := range 3 * probedHosts {
				name, address := fmt.Sprintf("owner%d.test", i), fmt.Sprint("192.0.2.", i+2)
				r := w.request(request.HTTP01, name)
				w.zone(name + ". A " + address)
				w.serve(name, w.honest(r, name))
				w.expect(w.submit(v, r, urgent), outcome{})
				w.route(address, closed)
			}
			w.route(siteAddress, failWith(syscall.ECONNREFUSED))
			w.expect(w.submit(v, w.honestSites("a.test"), urgent), outcome{problem: request.Connection, retried: true})
		})
	}
}

func TestOnlySteadyHostsShowAFirewall(t *testing.T) {
	refusing := guard.New(func(context.Context, netip.AddrPort, time.Time) (net.Conn, error) {
		return nil, syscall.ECONNREFUSED
	}, []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")})
	for name, c := range map[string]struct {
		hosts       byte
		span, every time.Duration
		ours        bool
	}{
		"shared hosts":        {probedHosts, 3 * time.Hour, time.Minute, true},
		"too few of them":     {probedHosts - 1, 3 * time.Hour, time.Minute, false},
		"open for one batch":  {probedHosts, time.Hour, time.Minute, false},
		"renewing every hour": {probedHosts, 24 * time.Hour, time.Hour, false},
	} {
		live, now := liveHosts{steadyAfter: 2 * time.Hour}, time.Now()
		for ago := c.span; ago >= 0; ago -= c.every {
			for i := range c.hosts {
				live.passed(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, i}), 80), now.Add(-ago))
			}
		}
		if err := live.probe(t.Context(), refusing, now, time.Second); (err != nil) != c.ours {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestNoVerdictWithoutDNSSEC(t *testing.T) {
	t.Parallel()
	for name, public := range map[string]bool{"the resolver stops validating": false, "a public CA's has never validated": true} {
		run(t, name, func(w *world) {
			var validating atomic.Bool
			var probes atomic.Int32
			validating.Store(!public)
			w.tamperWith("test.", dns.TypeSOA, func(m *dns.Msg, _ bool) bool {
				m.AuthenticatedData = validating.Load()
				probes.Add(1)
				return true
			})
			name := "a.test"
			if public {
				w.policy.TestSuffixes, w.config.CanaryZone, name = nil, "test", "example.com"
				w.config.BlockedKeys = []string{writeBlocklist(t, minBlocked)}
			}
			v, _ := w.start()
			if !public {
				w.await("the zone has been vouched for", func() bool { return probes.Load() > 0 })
				validating.Store(false)
				w.await("the canary has noticed", v.Failing)
			}
			c := w.submit(v, w.honestSites(name), urgent)
			w.await("the name has been tried", func() bool { return v.Stats().Attempts > 0 })
			if len(c) > 0 || len(w.dials()) > 0 {
				w.Fatal("the resolver was believed")
			}
			validating.Store(true)
			w.expect(c, outcome{})
		})
	}
}
