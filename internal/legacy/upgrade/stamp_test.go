package upgrade_test

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

// leapt is an index that has no slice of batch 0.
type leapt struct{ sliced }

func (leapt) Whole() uint64 { return 1 }

// The stamp returns to the entry's batch once the request is spent, and without waiting for that to be recorded.
func TestAnOverdueBatchIsNotAShortEntrysLastChance(t *testing.T) {
	const late = 4 * time.Hour
	for name, c := range map[string]struct {
		closes []time.Duration
		stamps []uint64 // after each
	}{
		"on time":             {[]time.Duration{0, 0, 0}, []uint64{0, 0, 0}},
		"opened late":         {[]time.Duration{late, 0, 0}, []uint64{0, 1, 0}},
		"closed late":         {[]time.Duration{0, late, 0, 0}, []uint64{0, 1, 2, 0}},
		"late for a lifetime": {[]time.Duration{late, late, late, late, late, 0, 0}, []uint64{0, 1, 2, 3, 4, 5, 0}},
		"late once spent":     {[]time.Duration{0, 0, late, late}, []uint64{0, 0, 0, 0}},
	} {
		inWorld(t, func(w *world) {
			h, o := w.hold("first", 1, 2, 3), w.operators[0]
			w.leave(1, 2, 3)
			w.start(w.operators[:3]...)
			for i, late := range c.closes {
				w.publishSlices(late, []held{h}[min(i, 1):]...)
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

func TestAnIndexThatBeginsAfterAHeldRequestsEntryFindsItOrCannotTell(t *testing.T) {
	inWorld(t, func(w *world) {
		first, second := w.hold("first", 1, 2, 3), w.hold("second", 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.closeSlices(5*time.Hour, first)
		w.closeSlices(4 * time.Hour)
		index := w.operators[0].Origins(leapt{sliced{world: w}})
		for id, want := range map[request.ID]int{first.ID: 1, second.ID: 0} {
			if entries, _, err := index.Find(id); err != nil || len(entries) != want {
				t.Errorf("got %v and %v, want %d entries", entries, err, want)
			}
		}
		w.unindexed = slicedriver.ErrNotIndexed
		if _, _, err := index.Find(first.ID); !errors.Is(err, slicedriver.ErrNotIndexed) {
			t.Errorf("with a gap: %v", err)
		}
	})
}

// The index forgets revocations from before it begins, and the log those of expired entries.
func TestAHeldRequestsOldEntryIsNotTakenForUnrevoked(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.hold("first", 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.revoking = revocation.New([]revocation.Range{revocation.One(0)}, nil)
		w.closeSlices(5*time.Hour, h)
		index := w.operators[0].Origins(leapt{sliced{world: w}})
		if entries, _, err := index.Find(h.ID); err != nil || len(entries) != 1 || !entries[0].Revoked {
			t.Errorf("while it is live: %+v, %v", entries, err)
		}
		for range w.Policy.WindowLength {
			w.publishSlices(5 * time.Hour)
		}
		if entries, _, err := index.Find(h.ID); !errors.Is(err, slicedriver.ErrNotIndexed) {
			t.Errorf("once it has expired: %+v, %v", entries, err)
		}
	})
}
