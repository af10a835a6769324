package acme

import (
	"crypto/rand"
	"crypto/rsa"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// Every parcel, of any kind, waits for Sync.
func TestSyncWithNothingOwedWaitsForNoMachineOrDisk(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		w.finalized(w.owner(), "a.test")
		began := time.Now()
		if w.operator(2).Orders.Look(func(*order.Machine) { w.ok(w.operator(2).Desk.Sync()) }); time.Since(began) > 0 {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestFinalizeThatIsNotSealedInTimeGoesOnAcrossARestart(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.refuse(1000)
		w.unsealed(a.Finalize(w.ctx, o, key))
		w.refused(a.Finalize(w.ctx, copyOf(o), newKey()), 403, typeOrderNotReady, "another key")
		w.restartFrom(1, w.dirs[1])
		time.Sleep(time.Minute)
		w.refuse(0)
		time.Sleep(time.Minute)
		if w.ok(a.Poll(w.ctx, o)); w.validators(o.Request) == 0 {
			t.Fatal("it has no entry")
		}
		w.nextBatch()
		must(a.Collect(w.ctx, o))
	})
}

func TestOrderThatIsNeverPackedEnds(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.refuse(1 << 30)
		w.unsealed(a.Finalize(w.ctx, o, newKey()))
		for range w.policy.Lifetime {
			if w.ok(a.Poll(w.ctx, o)); o.Status != statusProcessing {
				t.Fatalf("while a batch may still take up its request, the order is %s", o.Status)
			}
			w.nextBatch()
		}
		o.RetryAfter = 5 * time.Second
		w.refused(errorOf(a.Collect(w.ctx, o)), 500, typeServerInternal, "expired before five operators took its request")
	})
}

func TestAParcelsKeysAreTestedTogether(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := must(w.client(1).Register(w.ctx, must(rsa.GenerateKey(rand.Reader, 2048))))
		var orders []*request.Request
		for range 20 {
			orders = append(orders, w.requests[w.finalized(a, "a.test").Request])
		}
		junk := *orders[0]
		junk.Names = []string{"b.test"}
		w.unfit.Store(true)
		began := time.Now()
		unfit := w.operator(2).Desk.Prepare(append(orders, &junk))
		if time.Since(began) != keyTime || len(unfit) != len(orders) || slices.ContainsFunc(orders, func(r *request.Request) bool { return unfit[r] == nil }) {
			t.Errorf("after %v: %v", time.Since(began), unfit)
		}
		if v := w.verdictOf(2, orders[0]); v.Problem != request.BadPublicKey {
			t.Errorf("to a key that fails it says %+v", v)
		}
	})
}
