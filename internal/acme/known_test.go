package acme

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/request"
)

func TestKnownBugOrderWithFivePassersHasNoSpare(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.stop(7)
		o := w.ready(a, "a.test")
		w.start(6)
		w.start(7)
		var failure error
		if w.ok(a.Finalize(w.ctx, o, newKey())); o.Receipt != nil && w.validators(o.Request).Len() == w.policy.Quorum {
			failure = errors.New("with seven up, its certificate needs the signature of each of five")
		}
		knownbug.Shows(w.t, failure)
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

// Five operators pass each name at once, and the door waits for a spare.
func TestKnownBugALongOrderMissesTheClose(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		var names []string
		for i := range 30 {
			names = append(names, fmt.Sprintf("n%d.test", i))
		}
		a, closes := w.owner(), w.policy.Close(w.policy.OpenBatch(time.Now()))
		w.stop(7)
		w.sitesShow(operators(6), request.Verdict{}, 20*time.Second)
		time.Sleep(time.Until(closes) - 5*time.Minute)
		for _, url := range must(a.NewOrder(w.ctx, names...)).Authorizations { // as lego does
			w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
		}
		var failure error
		if late := time.Since(closes); late > 0 {
			failure = fmt.Errorf("it is ready %v after the close", late)
		}
		knownbug.Shows(w.t, failure)
	})
}
