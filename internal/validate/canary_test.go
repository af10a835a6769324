package validate

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/request"
)

func TestOwnersWhoCloseTheirPortsAreNoOutage(t *testing.T) {
	t.Parallel()
	for name, closed := range map[string]guard.DialFunc{
		"refusing": failWith(syscall.ECONNREFUSED), "rejecting": failWith(syscall.EHOSTUNREACH), "dropping": dropPackets,
		"a router with no route": failWith(syscall.ENETUNREACH), "a router that forbids": failWith(syscall.EACCES),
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

func TestFourSitesBehindADeadRouterAreNoOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	v, _ := w.start()
	for i := range probedHosts {
		address := fmt.Sprint("192.0.2.", i+1)
		v.prober.canary.reached(netip.AddrPortFrom(netip.MustParseAddr(address), 80))
		w.route(address, failWith(syscall.ENETUNREACH))
	}
	w.expect(w.submit(v, w.honestSites("a.test"), urgent), outcome{problem: request.Connection, retried: true})
}

// A real router limits its errors, so most of the connections that follow one get no answer.
func TestARouterThatLimitsItsErrorsHasNoSiteBlamed(t *testing.T) {
	t.Parallel()
	start := func(w *world, others guard.DialFunc) (*Validator, verdicts) {
		w.config.Timeout.Duration = time.Second
		v, _ := w.start()
		for i := range probedHosts {
			address := fmt.Sprint("192.0.2.", i+2)
			v.prober.canary.reached(netip.AddrPortFrom(netip.MustParseAddr(address), 80))
			w.route(address, others)
		}
		w.route(siteAddress, failWith(syscall.ENETUNREACH))
		return v, w.submit(v, w.honestSites("a.test"), urgent)
	}
	run(t, "other hosts are silent", func(w *world) {
		v, c := start(w, dropPackets)
		for _, route := range []guard.DialFunc{dropPackets, nil} {
			before := v.Stats().Attempts
			w.await("the site has been tried twice", func() bool { return len(c) > 0 || v.Stats().Attempts > before+1 })
			w.route(siteAddress, route)
		}
		w.expect(c, outcome{})
	})
	run(t, "a distant host refuses, and so has a route", func(w *world) {
		_, c := start(w, func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
			if time.Until(by) < 2*localErrorTime {
				return dropPackets(ctx, to, by)
			}
			return nil, syscall.ECONNREFUSED
		})
		w.expect(c, outcome{problem: request.Connection, retried: true})
	})
}

func TestOnlySteadyHostsShowAFirewall(t *testing.T) {
	open := netip.MustParseAddrPort("[2001:db8:ffff::1]:80")
	refusing := guard.New(func(_ context.Context, to netip.AddrPort, _ time.Time) (net.Conn, error) {
		if to == open {
			conn, _ := net.Pipe()
			return conn, nil
		}
		return nil, syscall.ECONNREFUSED
	}, []netip.Prefix{netip.MustParsePrefix("2001:db8::/32")})
	const apart, together = "[2001:db8:%d::1]:80", "[2001:db8::%d]:80"
	for name, c := range map[string]struct {
		hosts          int
		at             string
		span, every    time.Duration
		newcomer, ours bool
	}{
		"shared hosts":          {probedHosts, apart, 3 * time.Hour, time.Minute, false, true},
		"too few of them":       {probedHosts - 1, apart, 3 * time.Hour, time.Minute, false, false},
		"all in one network":    {probedHosts, together, 3 * time.Hour, time.Minute, false, false},
		"a younger one answers": {maxLiveHosts, apart, 3 * time.Hour, time.Minute, true, false},
		"open for one batch":    {probedHosts, apart, time.Hour, time.Minute, false, false},
		"renewing every hour":   {probedHosts, apart, 24 * time.Hour, time.Hour, false, false},
	} {
		live, now := liveHosts{steadyAfter: 2 * time.Hour}, time.Now()
		for ago := c.span; ago >= 0; ago -= c.every {
			for i := range c.hosts {
				live.passed(netip.MustParseAddrPort(fmt.Sprintf(c.at, i)), now.Add(-ago))
			}
		}
		if c.newcomer {
			live.passed(open, now)
		}
		if err := live.probe(t.Context(), refusing, now, time.Second, netip.Addr{}); (err != nil) != c.ours {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestSitesCannotMakeAnOperatorUnsound(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	v, _ := w.start()
	for ago := time.Hour; ago >= 0; ago -= time.Minute {
		for i := range probedHosts {
			address := fmt.Sprintf("2001:db8:%d::1", i)
			v.prober.canary.hosts.passed(netip.AddrPortFrom(netip.MustParseAddr(address), 80), time.Now().Add(-ago))
			w.route(address, failWith(syscall.ECONNREFUSED))
		}
	}
	w.route(siteAddress, failWith(syscall.ECONNREFUSED))
	w.submit(v, w.honestSites("a.test"), urgent)
	w.await("the canary suspects a firewall", v.Failing)
	if !v.Sound() {
		t.Error("four dead sites made it unsound")
	}
}

// The resolver loses its trust anchor just as it is asked about a name, between two of the canary's probes.
func TestAnAnswerWaitsForProofOfDNSSEC(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	var restarted atomic.Bool
	w.change(func() {
		w.tamper = func(m *dns.Msg, _ bool) bool {
			if m.Question[0].Name == "a.test." {
				restarted.Store(true)
			}
			m.AuthenticatedData = m.Question[0].Name == "test." && !restarted.Load()
			return true
		}
	})
	v, _ := w.start()
	w.expect(w.submit(v, w.honestSites("b.test"), urgent), outcome{})
	w.must(v.prober.resolver.Validates(t.Context()))
	before := v.Stats().Attempts
	c := w.submit(v, w.honestSites("a.test"), urgent)
	w.await("the name has been tried again", func() bool { return len(c) > 0 || v.Stats().Attempts > before+1 })
	if len(c) > 0 {
		t.Errorf("the resolver was believed: %+v", <-c)
	}
}

func TestASilentResolverIsNoticedWhileNothingFails(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration = time.Second
	var probes atomic.Int32
	w.tamperWith("test.", dns.TypeSOA, func(*dns.Msg, bool) bool { return probes.Add(1) > 0 })
	v, _ := w.start()
	w.await("the first probes are over", func() bool { return probes.Load() > 1 })
	w.change(func() { w.tamper = silence })
	began := time.Now()
	if w.await("the canary has noticed", v.Failing); time.Since(began) > idleGap*2/3 {
		t.Errorf("that took %v", time.Since(began))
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

func TestHostsAreRememberedWhileARouterHasNoRoute(t *testing.T) {
	const site = "2001:db8:ff::1"
	for name, c := range map[string]struct {
		others guard.DialFunc
		sites  []string // that have no route, by turns
		ours   bool
	}{
		"to them":                  {failWith(syscall.ENETUNREACH), []string{site}, true},
		"to sites of two networks": {dropPackets, []string{site, "2001:db8:fe::1"}, true},
		"but not to one alone":     {dropPackets, []string{site, "2001:db8:ff::2"}, false},
	} {
		test := func(t *testing.T) {
			live, g := liveHosts{steadyAfter: time.Hour}, guard.New(c.others, []netip.Prefix{netip.MustParsePrefix("2001:db8::/32")})
			host := func(i int) netip.AddrPort { return netip.MustParseAddrPort(fmt.Sprintf("[2001:db8:%d::1]:80", i)) }
			for i := range probedHosts {
				live.passed(host(i), time.Now())
			}
			var err error
			for i := range 3 * int(hostLife/time.Minute) {
				time.Sleep(time.Minute)
				err = live.probe(t.Context(), g, time.Now(), time.Second, netip.MustParseAddr(c.sites[i%len(c.sites)]))
			}
			if (err != nil) != c.ours {
				t.Errorf("got %v", err)
			}
			time.Sleep(2 * time.Second)
			if live.passed(host(0), time.Now()); len(live.hosts) != 1 || live.hosts[host(0).Addr()].age() != 0 {
				t.Errorf("once a site has passed, it knows %v", live.hosts)
			}
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
	}
}
