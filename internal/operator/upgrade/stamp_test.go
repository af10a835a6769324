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

// The stamp returns to the entry's batch once the request is spent, and without waiting for that to be recorded.
func TestAnOverdueBatchIsNotAShortEntrysLastChance(t *testing.T) {
	const late = 4 * time.Hour
	for name, c := range map[string]struct {
		closes [3]time.Duration
		stamps [3]uint64 // after each
	}{
		"on time":             {[3]time.Duration{0, 0, 0}, [3]uint64{0, 0, 0}},
		"opened late":         {[3]time.Duration{late, 0, 0}, [3]uint64{0, 1, 0}},
		"closed late":         {[3]time.Duration{0, late, 0}, [3]uint64{0, 1, 0}},
		"late for a lifetime": {[3]time.Duration{late, late, late}, [3]uint64{0, 1, 0}},
	} {
		inWorld(t, func(w *world) {
			h, o := w.hold("first", 1, 2, 3), w.operators[0]
			w.leave(1, 2, 3)
			w.start(w.operators[:3]...)
			for i, entered := range [][]held{{h}, nil, nil} {
				w.publishSlices(c.closes[i], entered...)
				for range 2 {
					if stamp, held := o.Held(h.ID, w.open()); stamp != c.stamps[i] || !held || o.counts(h) != (stamp+1 == w.open()) {
						t.Errorf("%s: in batch %d the stamp is %d, %t, and it counts: %t", name, w.open(), stamp, held, o.counts(h))
					}
					settle()
				}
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
