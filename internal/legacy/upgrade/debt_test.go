package upgrade_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/slicer"
)

func TestTheFirstBatchsWaitOutlastsARestart(t *testing.T) {
	inWorld(t, func(w *world) {
		o := w.operators[0]
		w.hold("a", 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		for _, want := range []time.Duration{time.Minute, 2 * time.Minute} {
			o.Owing().Waited(time.Minute)
			settle()
			o.stop()
			if w.start(o); o.Owing().Waited(0) != want {
				t.Errorf("it has waited for %v, want %v", o.Owing().Waited(0), want)
			}
		}
	})
}

func TestTheFirstBatchWaitsOnlyForARequestsFirstEntry(t *testing.T) {
	inWorld(t, func(w *world) {
		h, o := w.hold("a", 1, 2, 3), w.operators[0]
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		news, _ := o.issued.Load("a.test")
		for _, want := range []bool{true, false} {
			if debt := o.Owing(); debt.Has(h.ID) != want || debt.Any() != want {
				t.Errorf("it is owed: %t, and any: %t, want %t", debt.Has(h.ID), debt.Any(), want)
			}
			news.(func(slicer.Answer))(slicer.Answer{Stage: slicer.Included, Entry: new(slicer.Entry)})
			settle()
		}
	})
}
