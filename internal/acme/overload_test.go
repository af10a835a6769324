package acme

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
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

func TestNoNewOrdersWhileChallengesPileUp(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		var calls sync.WaitGroup
		fill := func(a *acmeclient.Account) {
			var orders []*acmeclient.Order
			for i := range w.operator(1).server.usualChallenges() {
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
