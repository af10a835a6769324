package acme

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/request"
)

// handOver opens the last batch of operators 6 and 7, and returns when that closes.
func (w *world) handOver() time.Time {
	last := w.policy.OpenBatch(time.Now()) + 1
	time.Sleep(time.Until(w.policy.Opening(last)))
	w.amend(policytest.Evict(6), policytest.Evict(7), policytest.Admit(8), policytest.Admit(9))
	time.Sleep(time.Second)
	return w.policy.Close(last)
}

func TestOrderGetsItsEntryInAHandoverWithoutOneThatStays(t *testing.T) {
	for name, fault := range map[string]func(*world){
		"it is down":   func(w *world) { w.stop(2) },
		"it says no":   func(w *world) { w.sitesShow(operators(2), timedOut, 0) },
		"it is silent": func(w *world) { w.sitesShow(operators(2), request.Verdict{}, 10*time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a := w.owner()
				fault(w)
				w.handOver()
				if o := w.finalized(a, "a.test", "b.test"); w.validators(o.Request) == 0 {
					t.Error("it has no entry")
				}
			})
		})
	}
}

// With their passes it can still be finalized in the next batch.
func TestOrderWaitsInAHandoverForThoseWhoStay(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(2), request.Verdict{}, 10*time.Second)
		w.slowest(5 * time.Second) // The door learns that it is late.
		w.sitesShow(operators(2), request.Verdict{}, 10*time.Second)
		closes, began := w.handOver(), time.Now()
		o := w.ready(a, "a.test")
		if took := time.Since(began); took < 10*time.Second {
			t.Errorf("its owner may take the response down after %v, before one who stays has seen it", took)
		}
		time.Sleep(time.Until(closes) + time.Second)
		w.ok(a.Finalize(w.ctx, o, newKey()))
	})
}

// Operators 6 and 7 take their passes with them, and only four of those who stay have one.
func TestNewcomersAreAskedForAnOrderThatPassedBeforeTheyCame(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(2)
		closes := w.handOver()
		w.locked(func() { w.policy = w.ca.Policy })
		w.desk.set(func() { w.desk.joined = operators(8, 9) })
		for _, n := range []int{8, 9} {
			w.dirs[n] = w.t.TempDir()
			w.start(n)
		}
		time.Sleep(time.Until(closes) - 30*time.Second)
		o := w.ready(a, "a.test", "b.test")
		time.Sleep(time.Until(closes))
		w.publish()
		time.Sleep(10 * time.Second)
		w.ok(a.Finalize(w.ctx, o, newKey()))
	})
}
