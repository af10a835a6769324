package validate

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/request"
)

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

func TestKnownBugASlowSiteWaitsWhileSilentOnesKeepComing(t *testing.T) {
	withChecker(t, leisurely{needs: 5 * time.Second}, func(w *world, v *Validator) {
		submitSilent(w, v, "n", 2000)
		var slow []verdicts
		for i := range 900 {
			time.Sleep(100 * time.Millisecond)
			if submitSilent(w, v, fmt.Sprint("m", i, "-"), 1); i%50 == 0 && i < 600 {
				slow = append(slow, w.submit(v, w.request(request.HTTP01, fmt.Sprintf("a%d.slow.test", i)), urgent))
			}
		}
		var failure error
		if waiting := slices.DeleteFunc(slow, func(v verdicts) bool { return len(v) > 0 }); len(waiting) > 0 {
			failure = fmt.Errorf("%d have waited for over half a minute", len(waiting))
		}
		knownbug.Shows(w, failure)
	})
}

func TestKnownBugOne404CostsAnOrderOfOneNameThatOperator(t *testing.T) {
	fleet := &faultyFleet{failure: challenge.Failure{Problem: request.Unauthorized}, fails: func(_ string, earlier int) bool { return earlier == 0 }}
	withChecker(t, fleet, func(w *world, v *Validator) {
		var failure error
		if no := <-w.submitOrder(v, 1, true)[0]; !no.Yes() {
			failure = fmt.Errorf("a second visit would have passed, and it gets %+v", no)
		}
		knownbug.Shows(w, failure)
	})
}

func TestKnownBugAFirewallThatLetsOnlyPeersThroughIsBlamedOnSites(t *testing.T) {
	t.Parallel()
	run(t, "it drops the rest", func(w *world) {
		w.config.Timeout.Duration = time.Second
		w.otherOperators(nil)
		w.route(siteAddress, dropPackets)
		v, _ := w.start()
		c := w.submit(v, w.honestSites("a.test"), urgent)
		var failure error
		if no := w.next(c); no.Problem == request.Connection {
			failure = fmt.Errorf("the good site gets %+v", no)
		}
		knownbug.Shows(w, failure)
	})
}

func TestSilenceIsNotSaidToBeTheSitesFault(t *testing.T) {
	t.Parallel()
	run(t, "since a firewall at either end looks the same", func(w *world) {
		w.config.Timeout.Duration = time.Second
		w.otherOperators(nil)
		w.route(siteAddress, dropPackets)
		v, _ := w.start()
		if no := w.next(w.submit(v, w.honestSites("a.test"), urgent)); !strings.HasSuffix(no.Detail, "cannot tell whether a firewall at the site's end or its own is in the way") {
			w.Errorf("got %+v", no)
		}
	})
}
