package upgrade_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
)

func (o *operator) grants(h held) bool {
	it := seal.Item{Request: h.request, ID: h.ID, Held: true}
	return o.pass(h).Holds() && o.Desk(nil).Grant(seal.Ref{Batch: o.world.open()}, it, verdict.Order{}).Yes()
}

func TestNoReceiptIsLostToTimeAlone(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.pass(w.hold("a", 1, 2, 3), 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators...)
		for range 12 {
			w.closeSlices(0)
			for _, o := range w.operators {
				if o.says(h) != "pending" || !o.counts(h) || !o.packs(h) || !o.grants(h) {
					t.Fatalf("in batch %d, operator %d says %s", w.open(), o.number, o.says(h))
				}
			}
		}
	})
}

// Only operator 1 has passed it, and does not know that the others cannot.
func TestARejectionWaitsUntilAQuorumsYesesHaveLapsed(t *testing.T) {
	inWorld(t, func(w *world) {
		h, passer := w.pass(w.hold("bad", 1, 2, 3), 1), w.operators[0]
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.closeSlices(0)
		w.delay("stances", 8*time.Second)
		if w.closeSlices(0); !passer.grants(h) {
			t.Fatal("it has given up with no reason")
		}
		for _, want := range []string{"pending", "rejected"} {
			time.Sleep(5 * time.Minute)
			for _, o := range w.operators[:3] {
				if o.says(h) != want || o.grants(h) {
					t.Errorf("in batch %d, operator %d says %s", w.open(), o.number, o.says(h))
				}
			}
			w.closeSlices(0)
		}
	})
}

func TestAnEnteredRequestIsNeverRenounced(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.hold("bad", 1, 2, 3) // Its site has stopped answering since.
		w.leave(1, 2, 3)
		w.start(w.operators...)
		for _, entered := range [][]held{nil, {h}, nil} {
			if w.closeSlices(0, entered...); w.operators[0].says(h) == "rejected" {
				t.Errorf("it is rejected in batch %d", w.open())
			}
		}
	})
}

func TestOneNoEndsARequestOnlyIfAnotherOperatorStaysAway(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.refuse(w.hold("a", 1, 2, 3), 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		for _, want := range []string{"pending", "rejected"} {
			for range 6 {
				w.closeSlices(0)
			}
			if got := w.operators[2].says(h); got != want {
				t.Errorf("in batch %d it is %s", w.open(), got)
			}
		}
	})
}

func TestARequestThatTheLastListCarriedIsNotRejectedWhileItIsFetched(t *testing.T) {
	inWorld(t, func(w *world) {
		h, emptied := w.pass(w.hold("a", 1, 2, 3), 1, 2), w.operators[3]
		w.decide(h.as(tally.Waiting))
		w.publish(1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.closeSlices(0, h)
		w.closeSlices(0)
		w.delay("held", time.Minute)
		if w.start(emptied); !strings.Contains(emptied.says(h), "fetching") {
			t.Errorf("it says %s", emptied.says(h))
		}
	})
}

// delay slows the first three operators' answers at one path.
func (w *world) delay(path string, by time.Duration) {
	for _, o := range w.operators[:3] {
		prompt, slow := w.peers[o.number].Load(), http.NewServeMux()
		slow.HandleFunc("/", func(out http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, path) {
				time.Sleep(by)
			}
			prompt.ServeHTTP(out, r)
		})
		w.peers[o.number].Store(slow)
	}
}
