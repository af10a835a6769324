package validate

import (
	"errors"
	"fmt"
	"hash/maphash"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// Until it has steady hosts, it cannot tell that from a site's own firewall.
func TestKnownBugAnOperatorsOwnFirewallRefusesGoodSites(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration = 500 * time.Millisecond
	w.route(siteAddress, dropPackets)
	v, _ := w.start()
	var failure error
	if verdict := w.next(w.submit(v, w.honestSites("a.test"), urgent)); !verdict.Yes() {
		failure = errors.New(verdict.Detail)
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugAnExtraAddressEscapesAHostsPace(t *testing.T) {
	v, shared := &Validator{seed: maphash.MakeSeed()}, netip.MustParseAddr("192.0.2.1")
	var failure error
	if v.hostKey([]netip.Addr{shared, netip.MustParseAddr("192.0.2.2")}) != v.hostKey([]netip.Addr{shared, netip.MustParseAddr("192.0.2.3")}) {
		failure = errors.New("two names at one host are paced apart")
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugOddSitesAreRefused(t *testing.T) {
	t.Parallel()
	for name, site := range oddSites {
		run(t, name, func(w *world) {
			r := site.setUp(w)
			v, _ := w.start()
			var failure error
			if verdict := w.next(w.submit(v, r, urgent)); !verdict.Yes() {
				failure = errors.New(verdict.Detail)
			}
			knownbug.Shows(w, failure)
		})
	}
}

// Owners close their ports once they have passed, and a router that limits its errors looks the same.
func TestKnownBugASiteWithNoRouteMakesAQuietOperatorFailing(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration = time.Second
	v, _ := w.start()
	for i := range probedHosts {
		address := fmt.Sprint("192.0.2.", i+2)
		v.prober.canary.reached(netip.AddrPortFrom(netip.MustParseAddr(address), 80))
		w.route(address, dropPackets)
	}
	w.route(siteAddress, failWith(syscall.ENETUNREACH))
	c := w.submit(v, w.honestSites("a.test"), urgent)
	w.await("the site has been judged, or excused", func() bool { return len(c) > 0 || v.Failing() })
	var failure error
	if v.Failing() {
		failure = errors.New("it calls itself failing")
	}
	knownbug.Shows(t, failure)
}
