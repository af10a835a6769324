package acme

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/request"
)

// Those that were down cannot make up a pass, since the client has taken its response down.
func TestKnownBugOrderWithFivePassersHasNoSpare(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.stop(7)
		o := w.ready(a, "a.test")
		w.start(6)
		w.start(7)
		w.stop(5)
		knownbug.Shows(w.t, a.Finalize(w.ctx, o, newKey()))
	})
}

func TestAnOperatorThatMissedARequestShowsWhatItReplaces(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(2)
		url := w.replacing(a, theirCertificate)
		w.start(2)
		there := &acmeclient.Order{URL: urlAt(2, url)}
		if w.ok(w.at(2, a).Poll(w.ctx, there)); there.Replaces != theirCertificate {
			w.t.Errorf("there it replaces %q", there.Replaces)
		}
	})
}

func TestASlowSixthCostsALongOrderTwoSecondsAName(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		var names []string
		for i := range 30 {
			names = append(names, fmt.Sprintf("n%d.test", i))
		}
		a := w.owner()
		w.stop(7)
		w.sitesShow(operators(6), request.Verdict{}, 20*time.Second)
		began := time.Now()
		for _, url := range must(a.NewOrder(w.ctx, names...)).Authorizations { // as lego does
			w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
		}
		if each := time.Since(began) / 30; each > passes.Grace+time.Second/2 {
			t.Errorf("each took %v", each)
		}
	})
}
