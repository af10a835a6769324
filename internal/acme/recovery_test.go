package acme

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/policy"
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

func TestWitnessThatLostItsDiskKnowsItsOwnSeal(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.sitesShow(operators(7), timedOut, 0)
		o := w.ready(a, "a.test", "b.test", "c.test")
		w.start(6)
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

func TestSealServesOnlyItsOwnOperatorOrderAndNames(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		terms, twin := w.terms(a, "a.test", "b.test"), w.terms(a, "a.test", "b.test")
		id := terms.Hash(w.policy)
		sealedBy := func(maker int, ids ...authzID) seals {
			sum := newSeals(w.policy)
			for _, id := range ids {
				one, sealed := newSeals(w.policy), w.service(maker).sealer.ofChallenge(id)
				copy(one.of(w.policy, 2), sealed[:])
				sum = sum.with(one)
			}
			return sum
		}
		both := []authzID{{id, 0}, {id, 1}}
		for what, c := range map[string]struct {
			seals seals
			want  policy.Set
		}{
			"its own":            {sealedBy(2, both...), operators(2)},
			"none":               {nil, 0},
			"zeros":              {newSeals(w.policy), 0},
			"cut short":          {sealedBy(2, both...)[:2*sealSize], 0},
			"another operator's": {sealedBy(3, both...), 0},
			"one name's":         {sealedBy(2, both[0]), 0},
			"one name's twice":   {sealedBy(2, both[0], both[0]), 0},
			"another order's":    {sealedBy(2, both[0], authzID{twin.Hash(w.policy), 1}), 0},
		} {
			key := newKey()
			signed := must(a.Sign(w.ctx, doorURL(1)+finalizePath(id), must(acmeclient.CSR(key, terms.Names...))))
			r := terms.Request(spki(key), joinProof(signed, c.seals))
			must(w.Submit(w.ctx, []*request.Request{r}))
			if got := w.validators(r.ID(w.policy)); got != c.want {
				t.Errorf("with %s seals, validated by %v", what, got)
			}
		}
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
		if w.ok(a.Poll(w.ctx, idle)); idle.Status != statusReady || time.Since(start) >= seekEvery {
			t.Errorf("an order that nobody finalized is %s, after %v", idle.Status, time.Since(start))
		}
		must(a.Collect(w.ctx, o))
	})
}

func TestOrderWaitsForAMissingSigner(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		late, never := w.finalized(a, "a.test"), w.finalized(a, "b.test")
		w.nextBatch()
		signed := w.statuses[late.Request]
		for _, o := range []*acmeclient.Order{late, never} {
			w.statuses[o.Request] = &api.Status{State: api.Included, LastChancePassed: true, MissingSigners: operators(7)}
		}
		for range w.policy.Lifetime - 1 {
			w.nextBatch()
		}
		if w.ok(a.Poll(w.ctx, late)); late.Status != statusProcessing {
			t.Fatalf("within its lifetime, the order is %s", late.Status)
		}
		w.statuses[late.Request] = signed
		if chain := must(a.Collect(w.ctx, late)); !slices.Equal(chain[0], signed.Certificate) {
			t.Error("the order has another certificate")
		}
		w.nextBatch()
		w.refused(errorOf(a.Collect(w.ctx, never)), 500, typeServerInternal, "does not verify until 7")
	})
}

func TestDoorThatIsCatchingUpMakesNoOrders(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.closed = &api.RetryError{Reason: "catching up", After: time.Second}
		w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "catching up")
	})
}

func TestFastClockAtTheFrontDoorEndsNoOrder(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		ready, pending := w.ready(a, "a.test"), must(a.NewOrder(w.ctx, "b.test"))
		w.skew.Store(int64(24 * time.Hour))
		w.refused(a.Validate(w.ctx, pending, request.HTTP01), 503, typeServerInternal, "clock")
		w.refused(a.Finalize(w.ctx, ready, newKey()), 503, typeServerInternal, "clock")
		w.skew.Store(0)
		w.ok(a.Validate(w.ctx, pending, request.HTTP01))
		w.ok(a.Finalize(w.ctx, ready, newKey()))
	})
}

func TestOrderThatTheWitnessesRefuseIsNotBlamedOnTheOwner(t *testing.T) {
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
		w.refused(a.Validate(w.ctx, o, request.DNS01), 400, "unauthorized", "another name of this order failed there", "timed out")
	})
}
