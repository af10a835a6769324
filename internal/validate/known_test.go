package validate

import (
	"errors"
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
