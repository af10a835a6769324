package upgrade_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/request"
)

// leapt is an index that has no slice of batch 0.
type leapt struct{ sliced }

func (leapt) Whole() uint64 { return 1 }

func TestAnOverdueBatchIsNotAShortEntrysLastChance(t *testing.T) {
	for _, late := range []time.Duration{0, 4 * time.Hour} {
		inWorld(t, func(w *world) {
			h, o := w.hold("first", 1, 2, 3), w.operators[0]
			w.leave(1, 2, 3)
			w.start(w.operators[:3]...)
			w.closeSlices(late, h)
			if w.closeSlices(late); o.counts(h) != (late > 0) {
				t.Errorf("after closes that were %v late, it counts: %t", late, o.counts(h))
			}
		})
	}
}

func TestAnIndexThatBeginsAfterAHeldRequestsEntryCannotTell(t *testing.T) {
	inWorld(t, func(w *world) {
		first, second := w.hold("first", 1, 2, 3), w.hold("second", 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.closeSlices(5*time.Hour, first)
		w.closeSlices(4 * time.Hour)
		for id, want := range map[request.ID]error{first.ID: slicedriver.ErrNotIndexed, second.ID: nil} {
			if _, _, err := w.operators[0].Origins(leapt{sliced{world: w}}).Find(id); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestKnownBugAPauseOfALifetimeLeavesAHeldRequestOneChance(t *testing.T) {
	var failure error
	inWorld(t, func(w *world) {
		h := w.hold("first", 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.closeSlices(5*time.Hour, h)
		for range w.Policy.Lifetime {
			w.closeSlices(time.Hour)
		}
		if !w.operators[0].counts(h) {
			failure = errors.New("no batch could have mended its entry")
		}
	})
	knownbug.Shows(t, failure)
}
