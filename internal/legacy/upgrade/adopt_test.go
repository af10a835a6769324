package upgrade_test

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// An hour's requests take a while to fetch.
func TestAHeldRequestIsNotUnknownWhileThePeersListsAreOnTheirWay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.decide()
		w.publish(1, 2, 3)
		h := w.pass(w.hold("a", 1, 2, 3), 1, 2, 3)
		w.leave(1, 2, 3)
		w.start(w.operators[:3]...)
		w.delay("held", 8*time.Second)
		emptied := w.operators[3]
		if w.start(emptied); emptied.says(h) == unknown {
			t.Error("an operator with an empty disk calls a request that has a receipt unknown")
		}
		if time.Sleep(2 * time.Minute); emptied.says(h) != "pending" {
			t.Errorf("in the end it says %s", emptied.says(h))
		}
	})
}

// anyDesk gives the facts that all requests have in common, and passes a request that is not held.
type anyDesk struct {
	slicedriver.Desk
	*operator
}

func (d anyDesk) Facts(p *policy.Policy, it seal.Item) verdict.Facts {
	yes := verdict.Yes(time.Now())
	f := verdict.Facts{Proof: yes, Rules: yes, Account: yes, Pass: yes}
	if d.Holds(it.ID) {
		f.Pass = d.Desk.Facts(p, it).Pass
	}
	return f
}

// endorses reports whether an operator says yes to a request as a door would pack it now.
func (o *operator) endorses(door *operator, h held) bool {
	w := o.world
	it := seal.Item{Request: h.request, ID: h.ID}
	if it.Stamp, it.Held = door.Held(h.ID, w.open()); !it.Held {
		it.Stamp = w.open()
	}
	parcel := seal.Pack(w.Policy, door.number, w.open(), 0, []seal.Item{it}, sealtest.Unsigned)
	task := &slicer.Examine{Policy: w.Policy, Clock: time.Now(), Parcels: []*seal.Parcel{parcel}, Verdicts: [][]request.Verdict{{{}}}}
	w.must(slicedriver.Tools{Origins: sliced{world: w}, Desk: anyDesk{o.Desk(oneStamp{}), o}, Held: o.Held}.Perform(task))
	return task.Verdicts[0][0].Yes()
}

// The request came after two had stopped, and so got no receipt. Only operator 3 knows that two held it.
func TestARequestSentInThePauseDoesNotWaitForItsHolders(t *testing.T) {
	inWorld(t, func(w *world) {
		w.decide()
		w.publish(1, 2, 3)
		w.leave(1, 2)
		h := w.pass(w.hold("a", 3, 4), 3, 4)
		w.leave(3, 4)
		w.start(w.operators[:3]...)
		other, holder := w.operators[0], w.operators[2]
		if other.Holds(h.ID) || !holder.Holds(h.ID) {
			t.Fatal("the operators do not differ")
		}
		// The other stops saying yes when the request is too old. Until operator 4 answers, it cannot tell
		// this from a receipt whose third holder has lost its disk, so the holder must not give it up.
		for _, inDate := range []bool{true, true, true, false} {
			for _, door := range []*operator{holder, other} {
				want := [2]bool{inDate || door == holder, inDate}
				if got := [2]bool{holder.endorses(door, h), other.endorses(door, h)}; got != want {
					t.Errorf("in batch %d, the holder and the other answer door %d with %v", w.open(), door.number, got)
				}
			}
			w.closeSlices(0)
		}
		if w.start(w.operators[3]); !other.endorses(holder, h) || !holder.endorses(holder, h) {
			t.Errorf("with all four up it is %s and %s", other.says(h), holder.says(h))
		}
	})
}

func TestAnEmptiedOperatorAdoptsThoughSlicesBeganInBatchZero(t *testing.T) {
	for closes := range 2 {
		inWorld(t, func(w *world) {
			h, emptied := w.pass(w.hold("a", 1, 2, 3), 1, 2, 3), w.operators[3]
			w.leave(1, 2, 3)
			w.start(w.operators[:3]...)
			for range closes {
				w.closeSlices(0)
			}
			if w.start(emptied); emptied.says(h) != "pending" || !emptied.packs(h) {
				t.Errorf("after %d closes, it says %s", closes, emptied.says(h))
			}
		})
	}
}
