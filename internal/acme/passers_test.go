package acme

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func TestNoReceiptWhileTooFewPassersAreUp(t *testing.T) {
	for name, down := range map[string]time.Duration{"for a while": time.Minute, "just now": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a, key := w.owner(), newKey()
				w.stop(5)
				o := w.ready(a, "a.test")
				w.start(5)
				w.ready(a, "b.test") // The door has just heard from all.
				w.stop(6)
				w.stop(7)
				time.Sleep(down)
				w.refused(a.Finalize(w.ctx, o, key), 503, typeServerInternal, "operators that passed this order")
				if down > 0 && len(w.requests) > 0 {
					t.Error("the request was submitted")
				}
				w.start(6)
				w.ok(a.Finalize(w.ctx, o, key))
				if yes := w.validators(o.Request); yes != operators(1, 2, 3, 4, 6) {
					t.Errorf("validated by %v", yes)
				}
			})
		})
	}
}

func TestLateOperatorIsAwaitedInPlaceOfAPasserThatWentDown(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(7), request.Verdict{}, 10*time.Second)
		w.stop(6)
		for range 8 {
			w.ready(a, "a.test")
		}
		w.mu.Lock()
		w.site = func(operator int, _ validate.Challenge) (request.Verdict, time.Duration) {
			return request.Verdict{}, map[int]time.Duration{4: 5 * time.Second, 7: 10 * time.Second}[operator]
		}
		w.mu.Unlock()
		time.AfterFunc(time.Second, func() { w.stop(5) })
		o := w.finalized(a, "b.test")
		if yes := w.validators(o.Request); yes != operators(1, 2, 3, 4, 7) {
			t.Errorf("validated by %v", yes)
		}
	})
}

func TestAnotherDoorGivesNoReceiptWhileTooFewPassersAreUp(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		w.stop(5)
		o := w.ready(a, "a.test")
		w.start(5)
		w.ok(a.Finalize(w.ctx, o, key))
		time.Sleep(time.Minute)
		w.stop(1)
		w.stop(7)
		o.Finalize = strings.Replace(o.Finalize, doorURL(1), doorURL(2), 1)
		w.refused(w.at(2, a).Finalize(w.ctx, o, key), 503, typeServerInternal, "operators that passed this order")
	})
}
