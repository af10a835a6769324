package acme

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/request"
)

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

func TestFinalizeThatGetsNoReceiptInTimeGoesOnAcrossARestart(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.refuse(1000)
		if w.ok(a.Finalize(w.ctx, o, key)); o.Status != statusProcessing || o.Receipt != nil {
			t.Fatalf("the order is %s, with the receipt %v", o.Status, o.Receipt)
		}
		w.refused(a.Finalize(w.ctx, copyOf(o), newKey()), 403, typeOrderNotReady, "another key")
		w.restartFrom(1, w.dirs[1])
		time.Sleep(time.Minute)
		w.refuse(0)
		time.Sleep(time.Minute)
		if w.ok(a.Poll(w.ctx, o)); o.Receipt == nil {
			t.Fatal("it has no receipt")
		}
		w.nextBatch()
		must(a.Collect(w.ctx, o))
	})
}

func TestOrderThatNeverGetsAReceiptEnds(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.refuse(1 << 30)
		w.ok(a.Finalize(w.ctx, o, newKey()))
		w.nextBatch()
		w.nextBatch()
		o.RetryAfter = 5 * time.Second
		w.refused(errorOf(a.Collect(w.ctx, o)), 500, typeServerInternal, "expired before five operators took its request")
	})
}

// refuse has the issuer refuse so many calls.
func (w *world) refuse(calls int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refusals = calls
}

func TestOrdersUnderWayGetTheCPUFirst(t *testing.T) {
	inWorld(t, Config{HeldPolls: 1}, func(w *world) {
		a, s := w.owner(), w.operator(1).server
		ready, pending := w.ready(a, "a.test"), must(a.NewOrder(w.ctx, "b.test"))
		for s.cores.take(starting, time.Now()) {
		}
		var calls sync.WaitGroup
		calls.Go(func() { w.refused(errorOf(a.NewOrder(w.ctx, "c.test")), 503, typeServerInternal, "busy") })
		calls.Go(func() { w.ok(a.Poll(w.ctx, &acmeclient.Order{URL: pending.URL})) })
		calls.Go(func() { must(a.Challenge(w.ctx, pending.Authorizations[0], request.DNS01)) })
		calls.Go(func() { w.ok(a.Finalize(w.ctx, ready, newKey())) })
		synctest.Wait()
		s.cores.mu.Lock()
		for r := range ranks {
			if n := s.cores.waiting[r].Len(); n != 1 {
				t.Errorf("%d calls wait at rank %d", n, r)
			}
		}
		s.cores.mu.Unlock()
		calls.Wait() // At the deadline, only the new order is refused.

		var served []rank
		for _, r := range []rank{starting, polling, finishing, validating} {
			calls.Go(func() {
				if s.cores.take(r, time.Now().Add(time.Minute)) {
					served = append(served, r)
					s.cores.release()
				}
			})
			synctest.Wait()
		}
		s.cores.release()
		if calls.Wait(); !slices.Equal(served, []rank{finishing, validating, polling, starting}) {
			t.Errorf("they were served in the order %v", served)
		}
	})
}

// Anyone can send revocations that are signed by a key of its own, as fast as they are answered.
func TestFloodOfTheFirstRankStarvesNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, end := cores{free: 1}, time.Now().Add(holdPoll+time.Second)
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 100 {
			flood.Go(func() {
				for time.Now().Before(end) && c.take(finishing, end) {
					time.Sleep(time.Millisecond)
					c.release()
				}
			})
		}
		synctest.Wait()
		for r := range ranks {
			if !c.take(r, time.Now().Add(time.Second)) {
				t.Fatalf("a call of rank %d gets no core", r)
			}
			c.release()
		}
	})
}
