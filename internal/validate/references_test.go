package validate

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/request"
)

// otherOperators makes the validator operator 1, and gives every operator an https URL.
// The others' hosts get a route. Its own always answers, as from behind the same firewall.
func (w *world) otherOperators(route guard.DialFunc) {
	w.config.Operator = 1
	for i := range w.policy.Operators {
		name, address := fmt.Sprintf("operator%d.test", i+1), fmt.Sprint("192.0.2.", 201+i)
		w.policy.Operators[i].URL = "https://" + name
		if w.zone(name + ". A " + address); i > 0 {
			w.route(address, route)
		}
	}
}

func accept(context.Context, netip.AddrPort, time.Time) (net.Conn, error) {
	conn, _ := net.Pipe()
	return conn, nil
}

// atPort80 is a route to a host that accepts at every other port.
func atPort80(route guard.DialFunc) guard.DialFunc {
	return func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
		if to.Port() == 80 {
			return route(ctx, to, by)
		}
		return accept(ctx, to, by)
	}
}

func TestAnOperatorsOwnFirewallRefusesNoGoodSite(t *testing.T) {
	t.Parallel()
	for name, others := range map[string]guard.DialFunc{"it drops port 80": atPort80(dropPackets), "it drops all": dropPackets} {
		run(t, name, func(w *world) {
			w.config.Timeout.Duration = time.Second
			w.otherOperators(others)
			w.route(siteAddress, dropPackets)
			v, _ := w.start()
			c := w.submit(v, w.honestSites("a.test"), urgent)
			w.await("the site has been judged, or excused", func() bool { return len(c) > 0 || v.Failing() })
			if !v.Sound() {
				w.Error("hosts that do not answer made it unsound")
			}
			w.route(siteAddress, nil)
			w.expect(c, outcome{})
			w.await("the canary has recovered", func() bool { return !v.Failing() })
		})
	}
}

// Owners close their ports once they have passed, and the other operators need not serve port 80.
func TestASiteWithNoRouteLeavesAQuietOperatorHealthy(t *testing.T) {
	t.Parallel()
	for name, others := range map[string]guard.DialFunc{"they serve port 80": nil, "they drop it": atPort80(dropPackets)} {
		run(t, name, func(w *world) {
			w.config.Timeout.Duration = time.Second
			w.otherOperators(others)
			v, _ := w.start()
			for i := range latestSites {
				address := fmt.Sprint("192.0.2.", i+2)
				v.prober.canary.hosts.passed(netip.AddrPortFrom(netip.MustParseAddr(address), 80))
				w.route(address, dropPackets)
			}
			w.route(siteAddress, failWith(syscall.ENETUNREACH))
			c := w.submit(v, w.honestSites("a.test"), urgent)
			if w.await("the site has been judged, or excused", func() bool { return len(c) > 0 || v.Failing() }); v.Failing() {
				w.Fatal("it calls itself failing")
			}
			w.expect(c, outcome{problem: request.Connection, retried: true})
		})
	}
}

func TestOwnersWhoCloseTheirPortsAreNoOutage(t *testing.T) {
	t.Parallel()
	for name, closed := range map[string]guard.DialFunc{
		"refusing": failWith(syscall.ECONNREFUSED), "rejecting": failWith(syscall.EHOSTUNREACH), "dropping": dropPackets,
		"a router with no route": failWith(syscall.ENETUNREACH), "a router that forbids": failWith(syscall.EACCES),
	} {
		run(t, name, func(w *world) {
			w.config.Timeout.Duration = time.Second
			w.otherOperators(nil)
			v, _ := w.start()
			for i := range 12 {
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

func TestWhatReferencesShow(t *testing.T) {
	after := func(d time.Duration, route guard.DialFunc) guard.DialFunc {
		return func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
			time.Sleep(d)
			return route(ctx, to, by)
		}
	}
	refuse, noRoute := failWith(syscall.ECONNREFUSED), failWith(syscall.ENETUNREACH)
	far := func(route guard.DialFunc) guard.DialFunc { return after(30*time.Millisecond, route) }
	type host struct{ port80, own guard.DialFunc }
	dead, dropping := host{dropPackets, dropPackets}, host{dropPackets, far(accept)}
	for name, c := range map[string]struct {
		first, others   host
		site            guard.DialFunc // the latest to pass
		silent, refused string         // why such a site is excused, if it is
	}{
		"one serves port 80":              {host{far(accept), dropPackets}, dead, refuse, "", ""},
		"one refuses it":                  {host{far(refuse), far(accept)}, dropping, dropPackets, "", ""},
		"it is dropped":                   {dropping, dropping, dropPackets, "not even to refuse", ""},
		"they drop it, and a site is up":  {dropping, dropping, far(accept), "", ""},
		"they drop it, and one is down":   {host{far(refuse), far(refuse)}, dropping, refuse, "not even to refuse", ""},
		"our firewall rejects it":         {host{refuse, far(accept)}, host{refuse, far(accept)}, refuse, "near this machine", "near this machine"},
		"our firewall limits its errors":  {host{refuse, far(accept)}, dropping, dropPackets, "near this machine", "near this machine"},
		"our firewall rejects by ICMP":    {host{after(resentAfter, refuse), far(accept)}, dropping, refuse, "near this machine", "near this machine"},
		"they drop it; one has no route":  {host{failWith(guard.ErrBlocked), noRoute}, dropping, dropPackets, "not even to refuse", ""},
		"our firewall rejects all":        {host{refuse, refuse}, host{refuse, refuse}, refuse, "can be reached", "can be reached"},
		"our router limits its errors":    {host{noRoute, noRoute}, dead, dropPackets, "can be reached", "can be reached"},
		"this machine has no permission":  {host{failWith(guard.ErrBlocked), far(accept)}, dead, dropPackets, "blocked", "blocked"},
		"it has none for one site, alone": {host{far(refuse), far(accept)}, dead, failWith(guard.ErrBlocked), "", ""},
	} {
		dial := func(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
			h, known := map[string]host{"192.0.2.2": c.first, siteAddress: {port80: c.site}}[to.Addr().String()]
			if !known {
				h = c.others
			}
			if to.Port() == 80 {
				return h.port80(ctx, to, by)
			}
			return h.own(ctx, to, by)
		}
		test := func(t *testing.T) {
			r := references{sites: &challenge.Client{Guard: guard.New(dial, []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")})}, timeout: time.Second}
			r.follow([]string{"https://192.0.2.2", "https://192.0.2.3:8443", "https://192.0.2.4"})
			r.passed(netip.MustParseAddrPort(siteAddress + ":80"))
			for silent, want := range map[bool]string{true: c.silent, false: c.refused} {
				time.Sleep(time.Hour) // Nothing is forgotten.
				if err := r.probe(t.Context(), symptom{80, silent}, time.Now()); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
					t.Errorf("silent is %v: got %v, want %q", silent, err, want)
				}
			}
			time.Sleep(time.Minute) // for the dials that lost
		}
		t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
	}
}
