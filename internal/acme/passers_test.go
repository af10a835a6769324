package acme

import (
	"path"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/passes"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

var cannotTell = request.Refusal(request.ServerInternal, 0, "its resolver is down")

func TestNoPromiseWhileTooFewPassersAreUp(t *testing.T) {
	for name, down := range map[string]time.Duration{"for a while": time.Minute, "just now": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a, key := w.owner(), newKey()
				o := w.readyWithFourPassersUp(a)
				time.Sleep(down)
				w.unsealed(a.Finalize(w.ctx, o, key))
				w.start(6)
				if w.ok(a.Finalize(w.ctx, o, key)); w.validators(o.Request) != operators(1, 2, 3, 4, 6) {
					t.Errorf("validated by %v", w.validators(o.Request))
				}
			})
		})
	}
}

func TestALatePasserTakesThePlaceOfOneThatDies(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		w.stop(7)
		w.sitesShow(operators(6), request.Verdict{}, 33*time.Second)
		o := w.ready(a, "a.test", "b.test")
		w.stop(5)
		time.Sleep(3 * time.Second)
		if w.ok(a.Finalize(w.ctx, o, newKey())); o.Status != statusValid || w.validators(o.Request) != operators(1, 2, 3, 4, 6) {
			t.Errorf("it is %s, and validated by %v", o.Status, w.validators(o.Request))
		}
	})
}

func TestALatePassOfOneNameMakesNoPasser(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.site = func(operator int, c validate.Challenge) (request.Verdict, time.Duration) {
			if operator == 7 && c.Name == "a.test" {
				return timedOut, 28 * time.Second
			}
			return request.Verdict{}, map[int]time.Duration{7: 33 * time.Second}[operator]
		}
		o := w.ready(w.owner(), "a.test", "b.test")
		if time.Sleep(time.Minute); must(w.operator(1).Orders.Store.Order(idOf(o))).Missed != operators(7) {
			t.Error("the door counts on an operator that failed a name")
		}
	})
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
		began := time.Now()
		o := w.ready(a, "b.test")
		if took := time.Since(began); took < 10*time.Second {
			t.Errorf("the client was let take its response down after %v", took)
		}
		w.ok(a.Finalize(w.ctx, o, newKey()))
		if yes := w.validators(o.Request); yes != operators(1, 2, 3, 4, 7) {
			t.Errorf("validated by %v", yes)
		}
	})
}

func TestAnotherDoorPromisesNothingForAnOrderWithNoEntry(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.readyWithFourPassersUp(a)
		w.unsealed(a.Finalize(w.ctx, o, key))
		w.stop(1)
		w.start(6)
		w.start(7)
		o.Finalize = urlAt(2, o.Finalize)
		w.refused(w.at(2, a).Finalize(w.ctx, o, key), 503, typeServerInternal, "only the operator that made the order")
	})
}

func TestLatePassersBecomeSpares(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.sitesShow(operators(6, 7), request.Verdict{}, 50*time.Second)
		a := w.owner()
		o := w.ready(a, "a.test", "b.test")
		w.desk.set(func() { w.desk.busy = true }) // so that the door does not ask them again
		time.Sleep(time.Minute)
		stored := must(w.operator(1).Orders.Store.Order(idOf(o)))
		if lost := stored.Failed | stored.Missed; lost != 0 {
			t.Errorf("the order is valid without %v", lost)
		}
	})
}

func TestWithOneDownASlowOperatorCostsTwoSeconds(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.stop(7)
		time.Sleep(3 * time.Second)
		healthy := w.slowest(time.Second)
		for _, slow := range []time.Duration{8 * time.Second, 10 * time.Minute} {
			w.sitesShow(operators(6), request.Verdict{}, slow)
			w.slowest(time.Second) // The door learns that it is late.
			if took := w.slowest(time.Second); took > healthy+passes.Grace+time.Second/2 {
				t.Errorf("with a sixth that takes %v, an order that five passed at once took %v", slow, took)
			}
		}
	})
}

func idOf(o *acmeclient.Order) (id mtc.Hash) {
	must(0, id.UnmarshalText([]byte(path.Base(o.URL))))
	return id
}

func TestOperatorThatComesBackIsAskedAtOnce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(5, 7), timedOut, 0)
		w.stop(6)
		time.Sleep(time.Second)
		const away = 9 * time.Second // between two of the door's repeats, at 8 and 16 s
		began := time.Now()
		time.AfterFunc(away, func() { w.start(6) })
		if w.ready(a, "a.test"); time.Since(began) > away+4*time.Second {
			t.Errorf("the order was ready after %v", time.Since(began))
		}
	})
}

func TestFinalizeFailsIfItsOrderEndsMeanwhile(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.readyWithFourPassersUp(a)
		w.unsealed(a.Finalize(w.ctx, o, key))
		w.nextBatch()
		time.Sleep(w.policy.Period - 10*time.Second)
		go w.nextBatch()
		w.refused(a.Finalize(w.ctx, o, key), 500, typeServerInternal, "before five operators", "Failed at 5")
	})
}

func TestOperatorThatCannotTellAsItComesBackIsAskedAgainSoon(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, tries := w.owner(), 0
		w.site = func(operator int, _ validate.Challenge) (request.Verdict, time.Duration) {
			if operator == 6 {
				if tries++; tries == 1 {
					return request.Refusal(request.ServerInternal, 0, "it is recovering"), 0
				}
			}
			return map[int]request.Verdict{5: timedOut, 7: timedOut}[operator], 0
		}
		w.stop(6)
		time.Sleep(time.Second)
		began := time.Now()
		time.AfterFunc(9*time.Second, func() { w.start(6) })
		if w.ready(a, "a.test"); time.Since(began) > 15*time.Second { // The door's own repeat is at 16 s.
			t.Errorf("the order was ready after %v", time.Since(began))
		}
	})
}

func TestNoPromiseBeforeFiveYeses(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(6, 7), timedOut, 0)
		o := w.ready(a, "a.test")
		w.mu.Lock()
		w.withholding = operators(5)
		w.mu.Unlock()
		w.unsealed(a.Finalize(w.ctx, o, newKey()))
	})
}

func TestOperatorsThatMissedTheChallengesTakeThePlaceOfAPasser(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.stop(7)
		o := w.ready(a, "a.test", "b.test")
		time.Sleep(time.Minute)
		w.sitesShow(operators(7), timedOut, 0)
		w.start(6)
		w.start(7)
		w.stop(5)
		if w.ok(a.Finalize(w.ctx, o, newKey())); w.validators(o.Request) != operators(1, 2, 3, 4, 6) {
			t.Errorf("validated by %v", w.validators(o.Request))
		}
	})
}

func TestADoubtedFifthIsTakenSoonAfterTwoHaveDied(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, began := w.owner(), time.Now()
		w.ready(a, "a.test")
		w.doubted.Store(uint64(operators(5)))
		w.stop(6)
		w.stop(7)
		if w.ready(a, "b.test"); time.Since(began) > 10*time.Second {
			t.Errorf("the order was ready after %v", time.Since(began))
		}
	})
}

func TestAnotherDoorGivesAnOrderNoStamp(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		_, r := w.finalizedWithout(w.owner(), 5)
		time.Sleep(time.Second)
		desk, it := w.operator(5).Desk, seal.Item{Request: r, ID: r.ID(w.policy), Stamp: r.Batch + 1}
		if v := desk.Grant(seal.Ref{Door: 2, Batch: it.Stamp}, it, verdict.Order{}); !v.Yes() || !w.verdictOf(5, r).Yes() {
			t.Errorf("it says %+v to the other door, and then %+v to the order's own", v, w.verdictOf(5, r))
		}
	})
}

func TestARollingRestartFailsNoOrderOfSeveralNames(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test", "b.test", "c.test"))
		for i, url := range o.Authorizations {
			w.stop(5 + i)
			w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
			w.start(5 + i)
			time.Sleep(5 * time.Second)
		}
		w.restartFrom(6, t.TempDir()) // It has only the pass that it made up.
		time.Sleep(5 * time.Second)
		if w.ok(a.Finalize(w.ctx, o, newKey())); w.validators(o.Request) != w.policy.Members() {
			t.Errorf("validated by %v", w.validators(o.Request))
		}
	})
}

func TestADoorSeeksPassersForAnOrderWhoseEntryIsShort(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.stop(7)
		o := w.finalized(a, "a.test", "b.test")
		w.restartFrom(1, w.dirs[1])
		w.start(6)
		if time.Sleep(10 * time.Second); !w.verdictOf(6, w.requests[o.Request]).Yes() {
			t.Error("an operator that came back has not tried the order")
		}
	})
}
