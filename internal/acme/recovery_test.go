package acme

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

// restartFrom restarts an operator with another disk.
func (w *world) restartFrom(n int, dir string) {
	w.stop(n)
	w.dirs[n] = dir
	w.start(n)
}

// backUp returns a copy of an operator's disk.
func (w *world) backUp(n int) string {
	dir := w.t.TempDir()
	w.stop(n)
	w.ok(os.CopyFS(dir, os.DirFS(w.dirs[n])))
	w.start(n)
	return dir
}

func TestOperatorThatLostItsDiskKnowsItsOwnPass(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.sitesShow(operators(7), timedOut, 0)
		o := w.ready(a, "a.test", "b.test", "c.test")
		w.sitesShow(operators(6, 7), timedOut, 0) // The responses have been taken down.
		w.start(6)
		time.Sleep(5 * time.Second)
		for n := 2; n <= 7; n++ {
			w.restartFrom(n, t.TempDir())
		}
		w.restartFrom(1, w.dirs[1])
		tried := w.tried
		w.ok(a.Finalize(w.ctx, o, newKey()))
		if got := w.validators(o.Request); got != operators(1, 2, 3, 4, 5) || w.tried != tried {
			t.Errorf("validated by %v, after %d more tries; want the five that saw it pass", got, w.tried-tried)
		}
	})
}

func TestFinalizeRepeatedElsewhereShowsTheOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.ok(a.Finalize(w.ctx, o, key))
		w.stop(1)
		w.restartFrom(4, t.TempDir())
		repeat := func(door int) error {
			there := copyOf(o)
			there.Finalize = strings.Replace(o.Finalize, doorURL(1), doorURL(door), 1)
			return w.at(door, a).Finalize(w.ctx, there, key)
		}
		w.ok(repeat(4))
		w.ok(repeat(2))
		w.dirs[1] = t.TempDir()
		w.start(1)
		w.ok(repeat(1))
	})
}

func TestDoorOnAnOldDiskLearnsThatItsOrderWasFinalized(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o, idle := w.ready(a, "a.test"), w.ready(a, "b.test")
		old := w.backUp(1)
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.nextBatch()
		w.restartFrom(1, old)
		start := time.Now()
		if w.refused(a.Poll(w.ctx, idle), 404, typeUnauthorized, "its restore"); time.Since(start) >= time.Second {
			t.Errorf("an order that nobody finalized is denied after %v", time.Since(start))
		}
		must(a.Collect(w.ctx, o))
	})
}

func TestOrderWaitsForAMissingSignerUntilItExpires(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		late, never := w.finalized(a, "a.test"), w.finalized(a, "b.test")
		w.nextBatch()
		time.Sleep(time.Minute) // The slicers have done.
		signed := map[request.ID]*api.Status{}
		for _, o := range []*acmeclient.Order{late, never} {
			signed[o.Request] = w.statuses[o.Request]
			w.locked(func() {
				w.statuses[o.Request] = &api.Status{State: api.Included, Entries: signed[o.Request].Entries, MissingSigners: operators(7)}
			})
		}
		time.Sleep(time.Minute)
		w.ok(a.Poll(w.ctx, late))
		w.nextBatch()
		if w.ok(a.Poll(w.ctx, late)); late.Status != statusProcessing || late.RetryAfter > pollAgain {
			t.Fatalf("just after its second batch, the order is %s, with Retry-After %v", late.Status, late.RetryAfter)
		}
		w.nextBatch()
		w.ok(a.Poll(w.ctx, late))
		w.locked(func() { w.statuses[late.Request] = signed[late.Request] })
		if chain := must(a.Collect(w.ctx, late)); !slices.Equal(chain[0], signed[late.Request].Certificate) {
			t.Error("the order has another certificate")
		}

		var shown struct {
			Status  string
			Expires time.Time
		}
		for must(a.Post(w.ctx, never.URL, nil, &shown)); time.Now().Before(shown.Expires); w.nextBatch() {
			if must(a.Post(w.ctx, never.URL, nil, &shown)); shown.Status != statusProcessing {
				t.Fatalf("before it expires, the order is %s", shown.Status)
			}
		}
		alsoAfterARestart := func(expect func(*acmeclient.Account, *acmeclient.Order)) {
			for _, door := range []int{1, 2} {
				expect(w.at(door, a), &acmeclient.Order{URL: urlAt(door, never.URL)})
				w.restartFrom(door, w.dirs[door])
				expect(w.at(door, a), &acmeclient.Order{URL: urlAt(door, never.URL)})
			}
		}
		alsoAfterARestart(func(a *acmeclient.Account, o *acmeclient.Order) {
			w.ok(a.Poll(w.ctx, o))
			w.refused(o.Err(), 500, typeServerInternal, "has expired", "does not verify until 7")
		})
		w.locked(func() { w.statuses[never.Request] = signed[never.Request] })
		alsoAfterARestart(func(a *acmeclient.Account, o *acmeclient.Order) {
			w.refused(a.Poll(w.ctx, o), 404, typeUnauthorized, "too old")
		})
	})
}

func TestFastClockAtTheFrontDoorEndsNoOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		ready, pending := w.ready(a, "a.test"), must(a.NewOrder(w.ctx, "b.test"))
		w.skew.Store(int64(24 * time.Hour))
		w.ok(a.Validate(w.ctx, pending, request.HTTP01))
		w.ok(a.Finalize(w.ctx, ready, newKey()))
		w.skew.Store(0)
		time.Sleep(time.Minute)
		w.nextBatch()
		must(a.Collect(w.ctx, ready))
	})
}

func TestOrderThatTheOthersRefuseIsNotBlamedOnTheOwner(t *testing.T) {
	inWorld(t, Config{Limits: Limits{Failures: 1}}, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		outage := 3 * w.policy.Period
		time.Sleep(outage)
		w.skew.Store(int64(-outage)) // so that only the front door finds the order in date
		w.refused(a.Validate(w.ctx, o, request.HTTP01), 500, typeServerInternal, "has expired", "the CA's fault")
		must(a.NewOrder(w.ctx, "a.test"))
	})
}

func TestAllNamesMustPassAtTheSameOperators(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		// half returns the part of an order that has only one of its authorizations.
		half := func(o *acmeclient.Order, i int) *acmeclient.Order {
			return &acmeclient.Order{Authorizations: o.Authorizations[i : i+1]}
		}
		missedByTwo := func() *acmeclient.Order {
			o := must(a.NewOrder(w.ctx, "a.test", "b.test"))
			w.stop(2)
			w.stop(5)
			w.ok(a.Validate(w.ctx, half(o, 0), request.DNS01))
			w.locked(func() {
				w.site = func(operator int, c validate.Challenge) (request.Verdict, time.Duration) {
					if operators(2, 5).Has(operator) && c.Name == "a.test" {
						return cannotTell, 0
					}
					return request.Verdict{}, 0
				}
			})
			w.start(2)
			w.start(5)
			w.stop(7)
			return o
		}

		o := missedByTwo()
		time.AfterFunc(20*time.Second, func() { w.start(7) })
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		if w.ok(a.Finalize(w.ctx, o, newKey())); w.validators(o.Request) != operators(1, 3, 4, 6, 7) {
			t.Errorf("once the missing operator was back, validated by %v", w.validators(o.Request))
		}

		o = missedByTwo()
		w.refused(a.Validate(w.ctx, o, request.DNS01), 500, typeServerInternal, "4 of 7", "no result for another name", "No result from 7")
		w.refused(a.Finalize(w.ctx, o, newKey()), 403, typeOrderNotReady)
		w.start(7)

		o = must(a.NewOrder(w.ctx, "a.test", "b.test"))
		w.sitesShow(operators(2, 5), timedOut, 0)
		w.ok(a.Validate(w.ctx, half(o, 0), request.DNS01))
		w.sitesShow(operators(7), timedOut, 0)
		w.refused(a.Validate(w.ctx, o, request.DNS01), 400, "connection", "for a.test, another name of this order: timed out")
	})
}

// loseOrders has every operator lose its orders, in turn.
func (w *world) loseOrders() {
	for n := range w.policy.Members().All() {
		w.stop(n)
		w.ok(os.RemoveAll(filepath.Join(w.dirs[n], "orders")))
		w.start(n)
	}
}

func TestAnIssuedOrderOutlastsEveryDisk(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.loseOrders()
		for n := range w.policy.Members().All() {
			must(w.at(n, a).Collect(w.ctx, &acmeclient.Order{URL: urlAt(n, o.URL), Status: statusProcessing}))
		}
	})
}

func TestNobodyDeniesAnOrderWhileTheLogCannotTell(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.loseOrders()
		w.unindexed.Store(new(error(&api.RetryError{Reason: "it is catching up"})))
		w.refused(a.Poll(w.ctx, o), 503, typeServerInternal, "cannot tell")
	})
}

func TestDoorOnAnOldDiskDoesNotCheckAnIssuedOrderAgain(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := must(a.NewOrder(w.ctx, "a.test"))
		old := w.backUp(1)
		w.ok(a.Validate(w.ctx, o, request.DNS01))
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.loseOrders()
		w.restartFrom(1, old)
		if w.ok(a.Poll(w.ctx, o)); o.Status != statusValid {
			t.Errorf("it is %s", o.Status)
		}
	})
}

func TestAShrunkOrderKeepsItsAuthorizationsAndItsOneKey(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, other := w.owner(), newKey()
		o := w.finalized(a, "a.test")
		r := *w.requests[o.Request]
		time.Sleep(time.Minute)
		for _, n := range []int{1, 2} {
			if w.restartFrom(n, w.dirs[n]); !must(w.operator(n).Orders.Store.Order(idOf(o))).Shrunk {
				t.Fatalf("it is whole at operator %d", n)
			}
		}
		var authz struct{ Status string }
		if must(a.Post(w.ctx, o.Authorizations[0], nil, &authz)); authz.Status != statusValid {
			t.Errorf("its authorization is %s", authz.Status)
		}
		r.Key, r.Proof = spki(other), must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(other, "a.test"))))
		if v := w.verdictOf(2, &r); !strings.Contains(v.Detail, "another key") {
			t.Errorf("to a second key, an endorser says %+v", v)
		}
	})
}

// A stock client gives up at a 503.
func TestAFinalizeOutwaitsItsDoorsRecovery(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.unindexed.Store(new(error(&api.RetryError{Reason: "it is catching up"})))
		time.AfterFunc(15*time.Second, func() { w.unindexed.Store(nil) })
		w.restartFrom(1, w.dirs[1])
		w.ok(a.Finalize(w.ctx, o, newKey()))
	})
}
