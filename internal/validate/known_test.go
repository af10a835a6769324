package validate

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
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

// leisurely is ownHosts, but its slow sites take five seconds, however long a visit may last.
type leisurely struct{ ownHosts }

func (h leisurely) Take(s *Step, caller Caller) {
	const needs = 5 * time.Second
	if step := *s; s.Kind == Visit && strings.HasSuffix(s.Name, ".slow.test") {
		if step.Timeout = min(s.Timeout, needs); s.Timeout < needs {
			step.Name = "as-if.silent.test"
		}
		s = &step
	}
	h.ownHosts.Take(s, caller)
}

func TestKnownBugASlowSiteWaitsForSilentOnes(t *testing.T) {
	withChecker(t, leisurely{}, func(w *world, v *Validator) {
		for i := range 2000 {
			w.submit(v, w.request(request.HTTP01, fmt.Sprintf("n%d.silent.test", i)), urgent)
		}
		time.Sleep(v.Timeout() / 2) // so that no wave is about to end
		began := time.Now()
		<-w.submit(v, w.request(request.HTTP01, "a.slow.test"), urgent)
		var failure error
		if took := time.Since(began); took > 10*time.Second {
			failure = fmt.Errorf("it took %v", took)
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
