package upgrade_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/tally"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
)

func TestWhatIsOwed(t *testing.T) {
	inWorld(t, func(w *world) {
		included, short := w.pass(w.hold("included", 1, 2, 3), 1, 2, 3), w.pass(w.hold("short", 1, 2, 3), 1, 2, 4)
		rejected, waiting := w.refuse(w.hold("rejected", 1, 2, 3), 2, 4), w.pass(w.hold("waiting", 1, 2, 3), 1)
		w.leave(3) // It misses the close, and operator 4 has lost its disk.
		w.decide(included.as(tally.Included), short.as(tally.Included), rejected.as(tally.Rejected), waiting.as(tally.Waiting))
		w.publish(1, 2, 3)
		passed, unchecked := w.pass(w.hold("passed", 1, 2, 4), 1, 2, 4), w.hold("unchecked", 1, 2, 4)
		bad, lone := w.hold("bad", 1, 2, 4), w.hold("lone", 1)
		w.leave(1, 2)
		w.start(w.operators...)
		for _, c := range []struct {
			held
			says  string
			packs bool
		}{
			{included, "included", false}, {short, "included", true}, {rejected, "rejected", false}, {waiting, "pending", true},
			{passed, "pending", true}, {unchecked, "pending", true}, {bad, "pending", false}, {lone, unknown, false},
		} {
			for _, o := range w.operators {
				stored := c.Yes.Has(o.number) && o.number != 4
				checks := c.packs && !stored || c.ID == bad.ID
				got := fmt.Sprint(o.says(c.held), o.packs(c.held), o.pass(c.held).Holds(), o.Holds(c.ID), has(&o.checked, c.ID))
				if want := fmt.Sprint(c.says, c.packs, c.packs, c.says != unknown, checks); got != want {
					t.Errorf("%s at operator %d: got %s, want %s", c.request.Names, o.number, got, want)
				}
			}
		}
		if v := w.operators[3].pass(rejected); !v.Verdict.Final {
			t.Errorf("a rejected request that is sent again gets %+v", v)
		}
	})
}

func TestAHeldRequestOutlastsAPauseAndEndsAlikeEverywhere(t *testing.T) {
	inWorld(t, func(w *world) {
		w.decide()
		w.publish(1, 2, 3)
		good, bad := w.hold("good", 1, 2, 3), w.refuse(w.hold("bad", 1, 2, 3), 2)
		w.leave(1, 2, 3, 4)
		w.start(w.operators[:3]...)
		for late := range 5 {
			w.closeSlices(time.Duration(5-late) * time.Hour)
		}
		o := w.operators[0]
		for _, entered := range [][]held{nil, {good}} {
			if stamp, _ := o.Held(good.ID, w.open()); stamp != w.open()-1 || !o.packs(good) || o.says(bad) != "pending" {
				t.Fatalf("in batch %d the stamp is %d, and the bad request is %s", w.open(), stamp, o.says(bad))
			}
			w.closeSlices(0, entered...)
		}
		w.start(w.operators[3])
		for _, o := range w.operators {
			s, err := o.Status(bad.ID)
			if err != nil || s.State != api.Rejected || *s.Batch != 7 || !strings.Contains(fmt.Sprint(s.Verdicts), "stored") || !o.pass(bad).Verdict.Final {
				t.Errorf("operator %d: %+v, %v", o.number, s, err)
			}
			if o.says(good) == "rejected" {
				t.Errorf("operator %d rejects a request that has an entry", o.number)
			}
		}
	})
}

func TestAnEntryIsLookedAtAgainAfterItsClose(t *testing.T) {
	inWorld(t, func(w *world) {
		h, o := w.hold("a", 1, 2, 3), w.operators[0]
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		news, _ := o.issued.Load("a.test")
		news.(func(slicer.Answer))(slicer.Answer{Stage: slicer.Included, Entry: new(slicer.Entry)})
		if time.Sleep(time.Minute); o.packs(h) {
			t.Error("it stays at the door, which would enter it again")
		}
		if w.closeSlices(0, h); !o.packs(h) {
			t.Error("nobody sees whether its entry is short")
		}
	})
}

func TestAYesIsNotTakenOverIfItIsOldOrItsKeyIs(t *testing.T) {
	for name, spoil := range map[string]func(*world, held){
		"old": func(*world, held) { time.Sleep(verdict.MaxAge) },
		"rotated": func(w *world, h held) {
			var err error
			w.Policy, err = w.Policy.Amend(policytest.Amendment(w.Policy, policytest.Rotate(1)), 0)
			w.must(err)
			for range 2 {
				w.decide(h.as(tally.Waiting))
				w.publish(2, 3, 4)
			}
		},
	} {
		inWorld(t, func(w *world) {
			h, o := w.pass(w.hold("bad", 1, 2, 3), 1, 2, 3), w.operators[0]
			spoil(w, h)
			w.leave(1, 2, 3, 4)
			if w.start(w.operators...); !has(&o.checked, h.ID) || o.pass(h).Holds() {
				t.Errorf("%s: the pass is %+v", name, o.pass(h))
			}
		})
	}
}

func TestEarlierEntriesAreARequestsEntries(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.pass(w.hold("twice", 1, 2, 3), 1, 2, 4)
		var indexes []uint64
		for i := range 2 {
			h.FirstChance = i == 0
			w.decide(h.as(tally.Included), w.pass(w.hold(fmt.Sprint("other", i), 1), 1, 2, 3).as(tally.Included)) // A list has its first chances last.
			w.publish(1, 2, 3)
			indexes = append(indexes, w.Window.Size-2)
		}
		w.leave(1, 2, 3)
		w.start(w.operators...)
		w.closeSlices(0)
		index := w.operators[3].Origins(sliced{world: w})
		entries, _, err := index.Find(h.ID)
		w.must(err)
		repeats, err := index.Repeats(h.ID)
		w.must(err)
		for i, want := range indexes {
			if id, _, err := index.RequestOf(want); id != h.ID || len(entries) != 2 || entries[i].Index != want || !repeats.HasIndex(want) || len(index.Parted(revocation.New([]revocation.Range{revocation.One(want)}, nil))) != 1 {
				t.Errorf("entry %d: %v, %v; the request has %v", want, id, err, entries)
			}
		}
	})
}

func TestAnEmptiedOperatorHasItsPeersReasons(t *testing.T) {
	inWorld(t, func(w *world) {
		w.decide()
		w.publish(1, 2, 3)
		bad := w.refuse(w.hold("bad", 1, 2, 3), 2)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.closeSlices(0)
		w.closeSlices(0)
		w.start(w.operators[3])
		if s, err := w.operators[3].Status(bad.ID); err != nil || s.State != api.Rejected || len(s.Verdicts) != 3 || s.Verdicts[1].Detail != "stored" || has(&w.operators[3].checked, bad.ID) {
			t.Errorf("%+v, %v", s, err)
		}
	})
}

func TestAHolderThatSawNoOtherHoldStillChecksAndPacks(t *testing.T) {
	inWorld(t, func(w *world) {
		h, o := w.hold("a", 1), w.operators[0]
		w.leave(1)
		w.hold("a", 2, 4)
		w.leave(4)
		w.start(w.operators[:3]...)
		if w.start(w.operators[3]); !o.packs(h) || !o.pass(h).Holds() {
			t.Errorf("it is %s, with the pass %+v", o.says(h), o.pass(h))
		}
	})
}

// counts reports whether a slice of the open batch could take a request.
func (o *operator) counts(h held) bool {
	stamp, held := o.Held(h.ID, o.world.open())
	return held && seal.Item{Request: h.request, Stamp: stamp, Held: true}.CountsIn(o.world.Policy, o.world.open())
}

func TestAnOutageAfterTheFirstEntryCostsNoReceipt(t *testing.T) {
	inWorld(t, func(w *world) {
		first, second, bad := w.hold("first", 1, 2, 3), w.hold("second", 1, 2, 3), w.hold("bad", 1, 2, 3)
		w.leave(1, 2, 3, 4)
		w.start(w.operators[:3]...)
		w.closeSlices(0, first)
		for late := range 5 {
			w.closeSlices(time.Duration(4-late)*time.Hour + 2*time.Minute)
		}
		for _, entered := range [][]held{nil, {second}} {
			if o := w.operators[0]; !o.counts(second) || !o.packs(second) || !o.counts(first) { // The first has had no batch for its mending.
				t.Fatalf("in batch %d the second is %s; the first counts: %t", w.open(), o.says(second), o.counts(first))
			}
			w.closeSlices(0, entered...)
		}
		w.closeSlices(0) // The second's entry may be short until then.
		w.start(w.operators[3])
		for _, o := range w.operators {
			if o.says(first) == "rejected" || o.says(second) == "rejected" || o.says(bad) != "rejected" || o.counts(bad) || o.counts(first) || o.counts(second) {
				t.Errorf("operator %d says %s, %s and %s", o.number, o.says(first), o.says(second), o.says(bad))
			}
		}
	})
}

// A door that has looked a request up before the log had the last window leaves it until the next batch.
func TestARequestGoesToTheDoorAgainAtEachWindow(t *testing.T) {
	inWorld(t, func(w *world) {
		h, o := w.hold("a", 1, 2, 3), w.operators[0]
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		o.issued.Clear()
		if w.closeSlices(0); !o.packs(h) {
			t.Error("it waits for its turn to end")
		}
	})
}

func TestANewYesThatAnOutageOutlastsIsCheckedAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		h, o := w.hold("a", 1, 2, 3), w.operators[0]
		w.leave(1, 2, 3)
		w.start(w.operators...)
		for _, other := range w.operators[1:] {
			other.stop()
		}
		time.Sleep(verdict.MaxAge + 2*time.Minute)
		if v := o.pass(h); !v.Holds() || time.Since(time.Unix(v.Verdict.Checked, 0)) > verdict.MaxAge {
			t.Errorf("the pass is %+v", v)
		}
	})
}

// oneStamp is a desk that, like the orders', grants an order with its first stamp only.
type oneStamp struct{ slicedriver.Desk }

func (oneStamp) Sync() error { return nil }

func (oneStamp) Grant(_ seal.Ref, it seal.Item, was verdict.Order) request.Verdict {
	if was.Bound && was.Stamp != it.Stamp {
		return request.Verdict{Problem: request.ServerInternal}
	}
	return request.Verdict{}
}

func TestAHeldOrderIsGrantedAgainAfterItsStampHasMoved(t *testing.T) {
	inWorld(t, func(w *world) {
		h := w.holdBy(request.ACME, "a", 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		it := seal.Item{Request: h.request, ID: h.ID, Stamp: 3, Held: true}
		if v := w.operators[0].Desk(oneStamp{}).Grant(seal.Ref{}, it, verdict.Order{Bound: true}); !v.Yes() {
			t.Error("it is refused")
		}
	})
}
