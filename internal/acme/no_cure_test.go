package acme

import (
	"testing"
)

// These tests show limits that docs/design/threat-model.md states.

func TestAnAcknowledgedOrderOutlivesItsAccount(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.ok(w.deactivate(a))
		if w.nextBatch(); w.statusOf(o.Request).Certificate == nil {
			w.t.Errorf("the order is %s", w.statusOf(o.Request).State)
		}
	})
}

// No other operator has seen the finalize before the change, so it could be a thief's.
func TestAKeyChangeStopsAFinalizeThatHasNotLeft(t *testing.T) {
	inWorld(t, Config{}, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.refuse(1 << 30)
		w.unsealed(a.Finalize(w.ctx, o, newKey()))
		w.ok(w.changeKey(a, key))
		a.Key = key
		w.refuse(0)
		w.nextBatch()
		if w.ok(a.Poll(w.ctx, o)); o.Status == statusValid || w.validators(o.Request) != 0 {
			w.t.Errorf("after its batch the order is %s, validated by %v", o.Status, w.validators(o.Request))
		}
	})
}
