package acme

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

func TestNoNewOrdersWhileFinalizeIsRefused(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o, key := w.ready(a, "a.test"), newKey()
		w.refusals = 5 * maxRetrying
		var calls sync.WaitGroup
		for range maxRetrying {
			calls.Go(func() { _ = a.Finalize(w.ctx, copyOf(o), key) })
		}
		time.Sleep(time.Second)
		w.refused(errorOf(a.NewOrder(w.ctx, "b.test")), 503, typeServerInternal, "no more requests")
		calls.Wait()
		must(a.NewOrder(w.ctx, "b.test"))
	})
}

func TestBusyDoorTriesOneNameOfAnOrderFirst(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.site = func(_ int, c validate.Challenge) (request.Verdict, time.Duration) {
			if strings.HasSuffix(c.Name, "dead.test") {
				return timedOut, 20 * time.Second
			}
			return request.Verdict{}, time.Second
		}
		for range w.operator(1).server.usualChallenges()/4 + 1 {
			o := must(a.NewOrder(w.ctx, "dead.test"))
			go a.Validate(w.ctx, o, request.DNS01) //nolint:errcheck // it only keeps the door busy
		}
		w.finalized(a, "a.test", "b.test", "c.test")

		tried, o := w.tried, must(a.NewOrder(w.ctx, "a.dead.test", "b.dead.test", "c.dead.test"))
		w.refused(a.Validate(w.ctx, o, request.DNS01), 400, "connection", "a.dead.test")
		w.refused(a.Validate(w.ctx, &acmeclient.Order{Authorizations: o.Authorizations[2:]}, request.DNS01), 400, typeMalformed, "was not tried")
		if w.tried-tried != len(w.policy.Operators) {
			t.Errorf("a dead order cost %d visits", w.tried-tried)
		}
	})
}

// The node's loop hands over the verdicts that it wants, and the close waits for that loop.
func TestSubmitWaitsForNoMachine(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		r, verdict := w.requests[w.finalized(w.owner(), "a.test").Request], make(chan request.Verdict, 1)
		w.operator(2).Orders.Look(func(*order.Machine) {
			w.operator(2).Submit(validate.Job{ID: r.ID(w.policy), Request: r, Done: func(v request.Verdict) { verdict <- v }})
		})
		if v := <-verdict; !v.Yes() {
			t.Errorf("got %+v", v)
		}
	})
}

func TestNoNewOrdersWhileChallengesPileUp(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		var calls sync.WaitGroup
		fill := func(a *acmeclient.Account) {
			var orders []*acmeclient.Order
			for i := range maxShares * w.operator(1).server.usualChallenges() {
				orders = append(orders, must(a.NewOrder(w.ctx, fmt.Sprint(i, ".test"))))
			}
			for _, o := range orders {
				calls.Go(func() { _ = a.Validate(w.ctx, o, request.DNS01) })
			}
			time.Sleep(time.Second)
		}
		refused := func(a *acmeclient.Account) {
			w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "as many challenges")
		}
		big, second := w.owner(), w.owner()
		w.sitesShow(operators(6, 7), request.Verdict{}, 20*time.Second) // the other five decide
		fill(big)
		w.sitesShow(w.policy.Members(), request.Verdict{}, 20*time.Second)
		fill(big)
		refused(big)
		fill(second)
		refused(w.owner())
		calls.Wait()
		must(big.NewOrder(w.ctx, "a.test"))
	})
}
