package acme

import (
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/request"
)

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

func TestASlowSixthCostsALongOrderLittle(t *testing.T) {
	for _, slow := range []time.Duration{passes.Grace - time.Second/10, passes.Grace + time.Second/3, 20 * time.Second} {
		onFakeTime(t, Config{}, func(w *world) {
			var names []string
			for i := range 30 {
				names = append(names, fmt.Sprintf("n%d.test", i))
			}
			w.stop(7)
			w.sitesShow(operators(6), request.Verdict{}, slow)
			w.slowest(5 * time.Second) // The door learns that it is late.
			a, began := w.owner(), time.Now()
			for _, url := range must(a.NewOrder(w.ctx, names...)).Authorizations { // as lego does
				w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
			}
			if took := time.Since(began); took > passes.Grace+30*time.Second/4 {
				w.t.Errorf("with a sixth that takes %v, it took %v", slow, took)
			}
		})
	}
}
