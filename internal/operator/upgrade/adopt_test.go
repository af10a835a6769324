package upgrade_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

// An hour's requests take a while to fetch.
func TestAHeldRequestIsNotUnknownWhileThePeersListsAreOnTheirWay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.decide()
		w.publish(1, 2, 3)
		h := w.pass(w.hold("a", 1, 2, 3), 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		for _, o := range w.operators[:3] {
			prompt, slow := w.peers[o.number].Load(), http.NewServeMux()
			slow.HandleFunc("/", func(out http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "held") {
					time.Sleep(8 * time.Second)
				}
				prompt.ServeHTTP(out, r)
			})
			w.peers[o.number].Store(slow)
		}
		emptied := w.operators[3]
		if w.start(emptied); emptied.says(h) == unknown {
			t.Error("an operator with an empty disk calls a request that has a receipt unknown")
		}
		if time.Sleep(2 * time.Minute); emptied.says(h) != "pending" {
			t.Errorf("in the end it says %s", emptied.says(h))
		}
	})
}

// The request came after two had stopped, and so got no receipt.
func TestKnownBugARequestSentInThePauseWaitsForItsHolders(t *testing.T) {
	inWorld(t, func(w *world) {
		w.decide()
		w.publish(1, 2, 3)
		w.leave(1, 2)
		h := w.pass(w.hold("a", 3, 4), 3, 4)
		w.leave(3, 4)
		w.start(w.operators[:3]...)
		var failure error
		if first, last := w.operators[0].Holds(h.ID), w.operators[2].Holds(h.ID); first != last {
			failure = fmt.Errorf("held at operator 1: %t; at 3: %t. Neither's parcel gets a quorum's yeses", first, last)
		}
		knownbug.Shows(t, failure)
	})
}
