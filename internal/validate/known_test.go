package validate

import (
	"errors"
	"hash/maphash"
	"net/netip"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

func TestKnownBugAnExtraAddressEscapesAHostsPace(t *testing.T) {
	v, shared := &Validator{seed: maphash.MakeSeed()}, netip.MustParseAddr("192.0.2.1")
	var failure error
	if v.hostKey([]netip.Addr{shared, netip.MustParseAddr("192.0.2.2")}) != v.hostKey([]netip.Addr{shared, netip.MustParseAddr("192.0.2.3")}) {
		failure = errors.New("two names at one host are paced apart")
	}
	knownbug.Shows(t, failure)
}

func TestOddSitesAreRefused(t *testing.T) {
	t.Parallel()
	for name, site := range oddSites {
		run(t, name, func(w *world) {
			r := site.setUp(w)
			v, _ := w.start()
			if w.next(w.submit(v, r, urgent)).Yes() {
				w.Error("the site passes: update the limits in docs/design/threat-model.md")
			}
		})
	}
}
