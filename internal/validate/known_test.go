package validate

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/request"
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

// A real router limits its errors, so most of the probes that follow one get no answer.
func TestKnownBugARouterThatLimitsItsErrorsHasSitesBlamed(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.config.Timeout.Duration = time.Second
	v, _ := w.start()
	for i := range probedHosts {
		name := fmt.Sprintf("live%d.test", i)
		r := w.request(request.HTTP01, name)
		w.zone(fmt.Sprintf("%s. A 192.0.2.%d", name, i+2))
		w.serve(name, w.honest(r, name))
		w.next(w.submit(v, r, urgent))
		w.route(fmt.Sprint("192.0.2.", i+2), dropPackets)
	}
	w.route(siteAddress, func(context.Context, netip.AddrPort, time.Time) (net.Conn, error) { return nil, syscall.ENETUNREACH })
	var failure error
	select {
	case verdict := <-w.submit(v, w.honestSites("a.test"), urgent):
		failure = errors.New(verdict.Detail)
	case <-time.After(20 * time.Second):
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
