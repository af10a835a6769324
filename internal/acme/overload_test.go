package acme

import (
	"testing"
	"time"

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
		for range w.policy.Lifetime + 1 {
			if w.ok(a.Poll(w.ctx, o)); o.Status != statusProcessing {
				t.Fatalf("while a batch may still take up its request, the order is %s", o.Status)
			}
			w.nextBatch()
		}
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
