package acme

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func TestNoReceiptWhileTooFewPassersAreUp(t *testing.T) {
	for name, down := range map[string]time.Duration{"for a while": time.Minute, "just now": 0} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, Config{}, func(w *world) {
				a, key := w.owner(), newKey()
				o := w.readyWithFourPassersUp(a)
				time.Sleep(down)
				if w.ok(a.Finalize(w.ctx, o, key)); o.Receipt != nil {
					t.Error("it has a receipt")
				}
				if down > 0 && len(w.requests) > 0 {
					t.Error("the request was submitted")
				}
				w.start(6)
				for _, r := range slices.Collect(maps.Values(w.requests)) { // A node that starts fetches what is held.
					must(w.Submit(w.ctx, []*request.Request{r}))
				}
				if w.ok(a.Finalize(w.ctx, o, key)); o.Receipt == nil {
					t.Error("with five passers up, it has no receipt")
				}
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
		o.Receipt = nil
		if w.ok(w.at(2, a).Finalize(w.ctx, o, key)); o.Receipt != nil {
			t.Error("it has a receipt")
		}
	})
}

// An order with five passers is lost if one of them dies before the close.
func TestOrderKeepsAValidatorToSpare(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.sitesShow(operators(6, 7), request.Verdict{}, 50*time.Second)
		w.slowest(5 * time.Second) // The door learns that both are late.
		a := w.owner()
		o := w.ready(a, "a.test", "b.test")
		stored := must(w.operator(1).Orders.Store.Order(idOf(o)))
		if lost := stored.Failed | stored.Missed; lost.Len() > 1 {
			t.Errorf("the order is valid without %v", lost)
		}
	})
}

func TestKnownBugWithOneDownASlowOperatorSlowsEveryOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.stop(7)
		w.sitesShow(operators(6), request.Verdict{}, 8*time.Second)
		w.slowest(5 * time.Second) // The door learns that it is late.
		var failure error
		if took := w.slowest(time.Second); took > 2*time.Second {
			failure = fmt.Errorf("an order that five passed at once took %v", took)
		}
		knownbug.Shows(w.t, failure)
	})
}

func TestSixthThatMissesTheDeadlineIsNotWaitedFor(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.stop(7)
		w.sitesShow(operators(6), request.Verdict{}, 10*time.Minute)
		if first := w.slowest(2 * time.Second); first < 2*siteTimeout {
			t.Errorf("the first orders waited only %v", first)
		}
		if later := w.slowest(time.Second); later > 2*time.Second {
			t.Errorf("later ones waited %v", later)
		}
		w.sitesShow(operators(6), request.Verdict{}, 10*time.Second)
		time.Sleep(2 * time.Minute)
		w.slowest(2 * time.Second)
		if time.Sleep(time.Minute); w.slowest(time.Second) < 10*time.Second {
			t.Error("once it answers in time again, it is not waited for")
		}
	})
}

func idOf(o *acmeclient.Order) (id mtc.Hash) {
	must(0, id.UnmarshalText([]byte(path.Base(o.URL))))
	return id
}

// One of five passers may be a liar that the door has not caught yet.
func TestSixthIsWaitedForThroughARestart(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(7), timedOut, 0)
		w.stop(6)
		time.Sleep(5 * time.Second)
		time.AfterFunc(10*time.Second, func() { w.start(6) })
		if o := w.finalized(a, "a.test"); w.validators(o.Request) != operators(1, 2, 3, 4, 5, 6) {
			t.Errorf("validated by %v", w.validators(o.Request))
		}
	})
}

func TestOperatorThatComesBackIsAskedAtOnce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(7), timedOut, 0)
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

func TestFinalizeFailsIfItsOrderIsRejectedWithNoReceipt(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(5)
		o := w.ready(a, "a.test")
		w.start(5)
		time.Sleep(time.Until(w.policy.Close(w.policy.OpenBatch(time.Now()))) - 10*time.Second)
		w.stop(6)
		w.stop(7)
		go w.nextBatch()
		w.refused(a.Finalize(w.ctx, o, newKey()), 500, typeServerInternal, "4 of 7")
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
			return map[int]request.Verdict{7: timedOut}[operator], 0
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

func TestOrderThatWouldExpireAtALateOperatorsPaceDoesWithoutIt(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const slow = 20 * time.Second
		a := w.owner()
		w.stop(7)
		w.sitesShow(operators(6), request.Verdict{}, slow)
		for i := range 10 {
			w.ready(a, fmt.Sprint(i, ".test"))
		}
		var names []string
		for i := range 30 {
			names = append(names, fmt.Sprint(i, ".a.test"))
		}
		oneByOne := func(left time.Duration) time.Duration {
			w.skew.Store(0)
			o, began := must(a.NewOrder(w.ctx, names...)), time.Now()
			terms := order.Terms{Batch: w.operator(1).server.published()}
			w.skew.Store(int64(time.Until(terms.Expiry(w.policy)) - w.policy.Period/4 - left))
			for _, url := range o.Authorizations {
				w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
			}
			return time.Since(began)
		}
		if took := oneByOne(40 * slow); took < 30*slow {
			t.Errorf("with time for a sixth pass of each name, the order took %v", took)
		}
		if took := oneByOne(20 * slow); took > 2*slow {
			t.Errorf("with time for only some, it took %v", took)
		}
		w.sitesShow(operators(6), request.Verdict{}, slow/4)
		if took := oneByOne(10 * slow); took < 30*slow/4 {
			t.Errorf("it did without an operator that was a little late, and took %v", took)
		}
		w.start(7)
		w.sitesShow(operators(6, 7), request.Verdict{}, slow)
		w.skew.Store(0)
		for i := range 10 {
			w.ready(a, fmt.Sprint(i, ".test"))
		}
		if took := oneByOne(20 * slow); took < 30*slow {
			t.Errorf("with all up, it did without a sixth, and took %v", took)
		}
	})
}

// The sixth is only a little late, and the order has just the time that its client and its site need.
func TestWaitingForASixthLeavesTimeForTheNamesToCome(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		const site, sixth, client = 4500 * time.Millisecond, 9900 * time.Millisecond, 6 * time.Second
		a := w.owner()
		w.stop(7)
		w.site = func(operator int, _ validate.Challenge) (request.Verdict, time.Duration) {
			if operator == 6 {
				return request.Verdict{}, sixth
			}
			return request.Verdict{}, site
		}
		var names []string
		for i := range request.MaxNames {
			if names = append(names, fmt.Sprint(i, ".a.test")); i < 10 {
				w.ready(a, names[i])
			}
		}
		o, terms := must(a.NewOrder(w.ctx, names...)), order.Terms{Batch: w.operator(1).server.published()}
		w.skew.Store(int64(time.Until(terms.Expiry(w.policy)) - request.MaxNames*(site+client) - 30*time.Second))
		for _, url := range o.Authorizations {
			time.Sleep(client)
			w.ok(a.Validate(w.ctx, &acmeclient.Order{Authorizations: []string{url}}, request.DNS01))
		}
		if over := time.Since(terms.Expiry(w.policy)) + time.Duration(w.skew.Load()); over > 0 {
			t.Errorf("the order was ready %v after it expired", over)
		}
	})
}

func TestNoReceiptBeforeFiveYeses(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.sitesShow(operators(6, 7), timedOut, 0)
		o := w.ready(a, "a.test")
		w.mu.Lock()
		w.withholding = operators(5)
		w.mu.Unlock()
		if w.ok(a.Finalize(w.ctx, o, newKey())); o.Receipt != nil {
			t.Error("with four yeses it has a receipt")
		}
	})
}

func TestOperatorThatIsGoneIsAwaitedWhileAPasserIsDoubted(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.mu.Lock()
		w.withholding = operators(6, 7)
		w.mu.Unlock()
		w.finalized(a, "a.test")
		time.Sleep(10 * time.Second)
		w.stop(5)
		time.AfterFunc(siteTimeout+15*time.Second, func() { w.start(5) })
		if o := w.finalized(a, "b.test"); o.Receipt == nil {
			t.Error("the order was made valid without the fifth honest operator")
		}
	})
}
