package acme

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/order"
)

func TestDoorThatHasLeftSendsItsUnacknowledgedOwnersAway(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.nextBatch()
		ready, unsent, acknowledged := w.ready(a, "a.test"), w.ready(a, "b.test"), w.finalized(a, "c.test")
		w.refuse(1 << 30)
		w.unsealed(a.Finalize(w.ctx, unsent, newKey()))
		w.amend(policytest.Evict(1), policytest.Admit(8))
		w.ok(a.Poll(w.ctx, unsent))
		w.skew.Store(int64(2 * w.policy.Period))
		w.refused(a.Poll(w.ctx, unsent), 503, typeServerInternal, "has left")
		w.refused(a.Finalize(w.ctx, ready, newKey()), 503, typeServerInternal, "has left")
		w.ok(a.Poll(w.ctx, acknowledged))
	})
}

func TestDoorThatLeavesDuringAFinalizePromisesNothing(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.nextBatch()
		o, began := w.ready(a, "a.test"), time.Now()
		w.amend(policytest.Evict(1), policytest.Admit(8))
		w.sliceTime.Store(int64(time.Minute))
		time.AfterFunc(time.Second, w.publish)
		if w.refused(a.Finalize(w.ctx, o, newKey()), 503, typeServerInternal, "has left"); time.Since(began) > 2*time.Second {
			t.Errorf("it kept its client for %v", time.Since(began))
		}
	})
}

func TestDoorThatHasLeftSeeksAnOrderOnlyOnce(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.nextBatch()
		o := w.ready(a, "a.test")
		w.loseOrders()
		w.amend(policytest.Evict(1), policytest.Admit(8))
		w.skew.Store(int64(2 * w.policy.Period))
		w.unindexed.Store(new(error(&api.RetryError{Reason: "it is cut off"})))
		began := time.Now()
		if w.refused(a.Finalize(w.ctx, o, newKey()), 503, typeServerInternal, "has left"); time.Since(began) > order.SeekWithin+2*time.Second {
			t.Errorf("it kept its client for %v", time.Since(began))
		}
	})
}

func TestDoorThatHasLeftDoesNotWaitLongForSilentPeers(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.nextBatch()
		o := w.ready(a, "a.test")
		w.loseOrders()
		w.amend(policytest.Evict(1), policytest.Admit(8))
		w.skew.Store(int64(2 * w.policy.Period))
		for n := 2; n <= 7; n++ {
			w.stop(n)
		}
		began := time.Now()
		if w.refused(a.Finalize(w.ctx, o, newKey()), 503, typeServerInternal, "has left"); time.Since(began) > 4*time.Second {
			t.Errorf("it kept its client for %v", time.Since(began))
		}
	})
}

func TestDoorThatHasLeftHoldsNoNewOwner(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		w.nextBatch()
		w.amend(policytest.Evict(1), policytest.Admit(8))
		w.skew.Store(int64(2 * w.policy.Period))
		for n := 2; n <= 7; n++ {
			w.stop(n)
		}
		began := time.Now()
		w.refused(errorOf(w.client(1).Register(w.ctx, newKey())), 503, typeServerInternal, "has left")
		if w.refused(errorOf(a.NewOrder(w.ctx, "a.test")), 503, typeServerInternal, "has left"); time.Since(began) > time.Second {
			t.Errorf("it kept its clients for %v", time.Since(began))
		}
	})
}
