package upgrade_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
)

func TestAFoundingWaitsForAQuorumOnlyOnce(t *testing.T) {
	inWorld(t, func(w *world) {
		o := w.operators[0]
		if w.start(w.operators[:2]...); !strings.Contains(o.Waiting(), "has said nothing") || o.marked.Load() {
			t.Errorf("with two of four: %q", o.Waiting())
		}
		w.start(w.operators[2])
		o.stop()
		clear(w.peers[:])
		if w.start(o); o.Waiting() != "" || o.first.Load() != nil {
			t.Errorf("alone, after the founding: %q, %v", o.Waiting(), o.first.Load())
		}
	})
}

func TestAnEmptyDiskLearnsSlice0LongAfter(t *testing.T) {
	inWorld(t, func(w *world) {
		w.decide(w.pass(w.hold("old", 1, 2, 3), 1, 2, 3).as(tally.Included))
		w.publish(1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.closeSlices(0)
		late := w.emptyOperator(4)
		w.operators[3] = late
		if w.start(late); late.Waiting() == "" {
			t.Error("it begins before its log has come that far")
		}
		w.closeSlices(0) // Its log has only this window.
		want := string(w.operators[0].first.Load().Marshal())
		if got := late.first.Swap(nil); got == nil || string(got.Marshal()) != want {
			t.Fatalf("it has %v: %s", got, late.Waiting())
		}

		late.stop()
		w.must(os.WriteFile(filepath.Join(late.data, "wal", "start"), make([]byte, 100), 0o600))
		if w.start(late); late.first.Load() == nil || string(late.first.Load().Marshal()) != want {
			t.Errorf("after damage: %s", late.Waiting())
		}
	})
}

func TestADecidedWindowIsPublishedFirst(t *testing.T) {
	for deciders, begins := range map[int]bool{2: false, 3: true} {
		inWorld(t, func(w *world) {
			var err error
			w.Policy, err = w.Policy.Amend(policytest.Amendment(w.Policy, policytest.Move(1, "moved.test:1")), 0)
			w.must(err)
			w.decide(w.pass(w.hold("a", 1, 2, 3), 1, 2, 3).as(tally.Included))
			w.leave([]int{1, 2, 3}[:deciders]...)
			time.Sleep(time.Second)
			w.start(w.operators...)
			o := w.operators[0]
			if first := o.first.Load(); o.marked.Load() != begins || begins && (first == nil || first.Batch() != 1 || first.Policy().Revision() != 1) {
				t.Errorf("with %d that had decided: %v, %q", deciders, first, o.Waiting())
			}
		})
	}
}

func TestAnAmendmentOnOfferIsOfferedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		a := policytest.Amendment(w.Policy, policytest.Move(1, "moved.test:1"))
		w.record(lane.Record{Amendment: a.Marshal()}, 2)
		w.leave(1, 2, 3, 4)
		if w.start(w.operators...); !has(&w.operators[1].amends, a.Hash()) {
			t.Error("it is forgotten")
		}
	})
}

// Operator 1 alone has the earlier log, so its peers can mend nothing.
func TestAPowerCutAtAnySyncLosesNothing(t *testing.T) {
	for cutAt, reached := int64(1), true; reached; cutAt++ {
		inWorld(t, func(w *world) {
			old := w.pass(w.hold("old", 1, 2, 3), 1, 2, 3)
			w.decide(old.as(tally.Included))
			w.publish(1, 2, 3)
			owed, o := w.pass(w.hold("owed", 1, 2, 3), 1), w.operators[0]
			w.leave(1)
			var syncs atomic.Int64
			var tree *volatile.Tree
			tree, err := volatile.New(o.data, func(op volatile.Op, _ string) error {
				if op == volatile.Sync && syncs.Add(1) == cutAt+2 { // after those of Open
					tree.Cut()
					return volatile.ErrCut
				}
				return nil
			})
			w.must(err)
			o.disk = tree.Open
			w.start(w.operators[:3]...)
			o.stop()
			_, err = tree.Cut().Restore(volatile.Outage{})
			w.must(err)
			o.disk, reached = nil, syncs.Load() >= cutAt+2
			w.start(o)
			if o.says(old) != "included" || !o.packs(owed) || has(&o.checked, owed.ID) || w.operators[1].Waiting() != "" {
				t.Errorf("cut at sync %d: %s, %s; %s", cutAt, o.says(old), o.says(owed), o.Waiting())
			}
			if left, _ := filepath.Glob(filepath.Join(o.data, "wal", "[0e]*")); len(left) > 0 {
				t.Errorf("cut at sync %d: %v are left", cutAt, left)
			}
		})
	}
}

func TestADirectoryThatHasSlicesAlreadyIsMarkedToo(t *testing.T) {
	inWorld(t, func(w *world) {
		o := w.operators[0]
		w.start(w.operators...)
		o.stop()
		o.marked.Store(false)
		if w.start(o); !o.marked.Load() {
			t.Error("an earlier release would open it")
		}
	})
}

func TestThoseThatHaveNotUpgradedShowThatALogIsCurrent(t *testing.T) {
	for windows, want := range map[uint64]bool{1: true, 2: false} {
		inWorld(t, func(w *world) {
			w.decide()
			w.publish(1, 2, 3)
			w.leave(1)
			w.served = map[int]uint64{2: 1, 3: windows}
			if w.start(w.operators[0]); w.operators[0].LogIsCurrent() != want {
				t.Errorf("beside a peer with %d windows, current is not %t", windows, want)
			}
		})
	}
}

func TestOneThatUpgradedEarlySignsADecidedBatchIfItsOwnYesesAreTrue(t *testing.T) {
	for name, c := range map[string]struct {
		passer  int
		started []int
		signs   bool
	}{
		"its yes":             {1, []int{1, 2, 3}, true},
		"another's yes":       {2, []int{1, 2, 3}, false},
		"only one's decision": {1, []int{1, 2, 4}, false},
	} {
		inWorld(t, func(w *world) {
			w.decide(w.hold("old", 1, 2, 3).as(tally.Included))
			w.publish(1, 2, 3)
			time.Sleep(w.Policy.Period + time.Second)
			h := w.pass(w.hold("any", 1, 2, 3), c.passer)
			w.leave(1, 4)
			all := w.operators
			w.operators = all[1:3]
			w.decide(h.as(tally.Included))
			w.operators = all
			w.leave(2, 3)
			for _, number := range c.started {
				w.start(all[number-1])
			}
			if begun := all[0].first.Load() != nil && all[1].first.Load() != nil; begun != c.signs || (all[0].log.Count() == 2) != c.signs {
				t.Errorf("with %s: begun is %t, with %d windows; %s", name, begun, all[0].log.Count(), all[1].Waiting())
			}
		})
	}
}
