package acme

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// mayHaveEnded stands for the refusal of an operator at which an order may have ended.
const mayHaveEnded = "how the order has ended"

// pollAt returns an order's status at an operator, or mayHaveEnded.
func (w *world) pollAt(n int, a *acmeclient.Account, o *acmeclient.Order) (string, error) {
	there := &acmeclient.Order{URL: urlAt(n, o.URL)}
	err := w.at(n, a).Poll(w.ctx, there)
	if err != nil && strings.Contains(err.Error(), mayHaveEnded) {
		return mayHaveEnded, nil
	}
	return there.Status, err
}

// Only operator 7 has had the first parcel of a door that then lost its stamp.
func TestAnOrderWithTwoStampsIsNotInvalidAndThenValid(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		r := must(w.operator(1).Orders.Store.Order(idOf(o))).Request(spki(key), must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(key, "a.test")))))
		w.verdictOf(7, r)
		w.nextBatch()
		w.locked(func() { w.withholding = operators(5, 6) })
		w.unsealed(a.Finalize(w.ctx, o, key))
		w.nextBatch()
		before := must(w.pollAt(7, a, o))
		w.locked(func() { w.withholding = 0 })
		if after := must(w.pollAt(1, a, o)); before != mayHaveEnded || after != statusValid || must(w.pollAt(7, a, o)) != statusValid {
			t.Errorf("it is %s at operator 7, and then %s at its door", before, after)
		}
	})
}

// The same, but the client then finalizes with another key.
func TestAnOrderWithTwoKeysHasOneEnd(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, first := w.owner(), newKey()
		o := w.ready(a, "a.test")
		w.verdictOf(7, must(w.operator(1).Orders.Store.Order(idOf(o))).Request(spki(first), must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(first, "a.test"))))))
		w.ok(a.Finalize(w.ctx, o, newKey()))
		for range w.policy.Lifetime + 1 {
			w.nextBatch()
			w.wantEverywhere(statusValid, a, o)
		}
		if w.validators(o.Request).Has(7) {
			t.Error("operator 7 has said yes to both keys")
		}
	})
}

// A door with two disks stands in for a liar. It shows operator 7 one stamp, and has the order entered with a later one.
func TestALyingDoorCannotHaveItsOrderCalledInvalidAndThenValid(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a, key, shown, acted := w.owner(), newKey(), w.dirs[1], t.TempDir()
		w.twoFaced = 1
		o := w.ready(a, "a.test")
		r := must(w.operator(1).Orders.Store.Order(idOf(o))).Request(spki(key), must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(key, "a.test")))))
		w.stop(1)
		w.ok(os.CopyFS(acted, os.DirFS(shown)))
		w.start(1)
		w.verdictOf(1, r)
		w.verdictOf(7, r)
		w.restartFrom(1, acted)
		w.nextBatch()
		w.locked(func() { w.withholding = operators(5, 6) })
		w.unsealed(a.Finalize(w.ctx, o, key))
		w.restartFrom(1, shown)
		w.nextBatch()
		before := must(w.pollAt(7, a, o))
		w.locked(func() { w.withholding = 0 })
		w.restartFrom(1, acted)
		time.Sleep(time.Minute)
		if after := must(w.pollAt(7, a, o)); before != mayHaveEnded || after != statusValid {
			t.Errorf("it is %s at operator 7, and then %s", before, after)
		}
	})
}

// If the door and one more lie, four that have a stamp leave a quorum for another.
func TestAnOrderEndsByItsStampOnlyIfThreePeersBesideItsDoorHaveThat(t *testing.T) {
	for want, stamped := range map[string][]int{mayHaveEnded: {1, 5, 6, 7}, statusInvalid: {4, 5, 6, 7}} {
		t.Run(want, func(t *testing.T) {
			inInstantWorld(t, func(w *world) {
				a, key := w.owner(), newKey()
				o := w.ready(a, "a.test")
				r := must(w.operator(1).Orders.Store.Order(idOf(o))).Request(spki(key), must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(key, "a.test")))))
				for _, n := range stamped {
					w.verdictOf(n, r)
				}
				for _, want := range []string{statusProcessing, want, statusInvalid} {
					w.nextBatch()
					if status := must(w.pollAt(7, a, o)); status != want {
						t.Errorf("it is %s, and not %s", status, want)
					}
				}
			})
		})
	}
}

// No disk has the order, so no honest operator packs it again. docs/design/threat-model.md states that limit.
func TestAnOrderWithNoEntryIsGoneForGoodOnceAllDisksAreLost(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o, r := w.finalizedWithout(a, 5)
		for n := range w.policy.Members().All() {
			w.restartFrom(n, t.TempDir())
			time.Sleep(time.Minute)
		}
		w.refuse(0)
		w.sitesShow(0, request.Verdict{}, 0)
		for range w.policy.Lifetime {
			for n := range w.policy.Members().All() {
				w.refused(errorOf(w.pollAt(n, a, o)), 404, typeUnauthorized, "has no entry in the log and was lost with a disk")
			}
			w.refused(a.Finalize(w.ctx, o, newKey()), 404, typeUnauthorized)
			w.nextBatch()
		}
		if status := w.statusOf(r.ID(w.policy)); status != nil {
			t.Errorf("it has got an entry: %+v", status)
		}
		must(a.Collect(w.ctx, w.finalized(a, "a.test")))
	})
}

// The request has the owner's signature and the operators' own passes, so it needs no disk.
func TestALyingDoorThatKeptARequestCanStillEnterAnOrderThatIsGone(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o, r := w.finalizedWithout(a, 5)
		for n := range w.policy.Members().All() {
			w.restartFrom(n, t.TempDir())
			time.Sleep(time.Minute)
		}
		w.refused(errorOf(w.pollAt(2, a, o)), 404, typeUnauthorized)
		if passer, other := w.verdictOf(2, r), w.verdictOf(6, r); !passer.Yes() || other.Yes() {
			t.Errorf("an operator that passed it says %+v, and one that did not %+v", passer, other)
		}
	})
}

func TestKnownBugAnOrderThatOnlyFivePassedWaitsForEachOfThem(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		w.stop(6)
		w.stop(7)
		o := w.ready(a, "a.test")
		w.sitesShow(w.policy.Members(), timedOut, 0) // The response has been taken down.
		w.start(6)
		w.start(7)
		w.stop(5)
		knownbug.Shows(t, a.Finalize(w.ctx, o, newKey()))
	})
}

func (w *world) wantEverywhere(want string, a *acmeclient.Account, o *acmeclient.Order) {
	for n := range w.policy.Members().All() {
		if status := must(w.pollAt(n, a, o)); status != want {
			w.t.Errorf("it is %s at operator %d", status, n)
		}
	}
}

func TestADoorThatLosesAKeeperOfSignaturesDoesNotTakeValidBack(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.wantEverywhere(statusValid, a, o)
		unkept := *w.statusOf(o.Request)
		unkept.Certificate = nil
		w.ownStatuses.Store(1, &unkept)
		if status := must(w.pollAt(1, a, o)); status != mayHaveEnded {
			t.Errorf("it was valid, and is %s", status)
		}
	})
}

func TestARestartedDoorThatCannotTellDoesNotTakeValidBack(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := w.finalized(a, "a.test")
		w.wantEverywhere(statusValid, a, o)
		w.stop(1)
		w.unreadable.Store(new(error(&api.RetryError{Reason: "too few others have since said that they store the entry's signatures"})))
		w.start(1)
		if status := must(w.pollAt(1, a, o)); status != mayHaveEnded {
			t.Errorf("it was valid, and is %s", status)
		}
		time.AfterFunc(5*time.Second, func() {
			w.unreadable.Store(nil)
			w.notify()
		})
		if status := must(w.pollAt(1, a, o)); status != statusValid {
			t.Errorf("a poll that is held until the door can tell gets %s", status)
		}
	})
}

// The endorsers refuse the order, so they keep its key and no stamp. Only its door's disk has that.
func TestARebuiltDoorDoesNotTakeInvalidBack(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		o := w.ready(a, "a.test")
		w.locked(func() { w.withholding = w.policy.Members() })
		w.unsealed(a.Finalize(w.ctx, o, newKey()))
		stamped := must(w.operator(1).Orders.Store.Order(idOf(o)))
		for n := 2; n <= 7; n++ {
			w.ok(w.operator(n).Orders.Do(w.ctx, stamped.ID, func(m *order.Machine) error {
				return m.Adopt(order.Found{Order: stamped.ID, Terms: stamped.Terms, Binding: order.Binding{KeyHash: stamped.KeyHash}})
			}))
		}
		for range w.policy.Lifetime - 1 {
			w.nextBatch()
		}
		if status := must(w.pollAt(1, a, o)); status != statusInvalid {
			t.Fatalf("it has expired, and is %s", status)
		}
		w.restartFrom(1, t.TempDir())
		time.Sleep(time.Minute)
		if status := must(w.pollAt(1, a, o)); status != mayHaveEnded {
			t.Errorf("it was invalid, and is %s", status)
		}
		if status := must(w.pollAt(2, a, o)); status != statusProcessing {
			t.Errorf("it is %s at an operator that has never ended it", status)
		}
		w.nextBatch()
		w.wantEverywhere(statusInvalid, a, o)
	})
}

// Operators 4 to 7 have the stamp, and the rest only the key. Operator 7 loses its disk while one of the other three is away.
func TestARebuiltPeerDoesNotTakeInvalidBack(t *testing.T) {
	loseStampOfInvalidOrder(t, func(w *world) { w.restartFrom(7, w.t.TempDir()) })
}

// The same, but operator 7 loses the stamp to damage, and does not restart.
func TestAPeerThatSalvagesItsOrdersDoesNotTakeInvalidBack(t *testing.T) {
	loseStampOfInvalidOrder(t, func(w *world) { w.salvageWithout(7, "*sst") })
}

// salvageWithout has a running operator find that some files of its orders are gone.
func (w *world) salvageWithout(n int, pattern string) {
	dir := filepath.Join(w.dirs[n], "orders")
	for _, file := range must(filepath.Glob(filepath.Join(dir, pattern))) {
		w.ok(os.Remove(file))
	}
	w.damaged.Store(&dir)
	w.ready(w.owner(), "other.test")
}

func TestARepeatedCallDoesNotReopenAnOrderThatDamageHasTaken(t *testing.T) {
	inInstantWorld(t, func(w *world) {
		a := w.owner()
		call := must(a.Sign(w.ctx, a.Directory.NewOrder, map[string]any{"identifiers": []identifier{{"dns", "a.test"}}}))
		place := func() *acmeclient.Order {
			return &acmeclient.Order{URL: must(a.Send(w.ctx, http.MethodPost, a.Directory.NewOrder, call)).Header.Get("Location")}
		}
		o := place()
		w.ok(a.Poll(w.ctx, o))
		must(a.Post(w.ctx, o.Authorizations[0], map[string]string{"status": statusDeactivated}, nil))
		w.salvageWithout(1, "*log")
		w.refused(a.Poll(w.ctx, o), 404, typeUnauthorized)
		if place(); a.Poll(w.ctx, o) == nil {
			t.Errorf("it was invalid, and is %s", o.Status)
		}
	})
}

func loseStampOfInvalidOrder(t *testing.T, lose func(*world)) {
	inInstantWorld(t, func(w *world) {
		a, key := w.owner(), newKey()
		o := w.ready(a, "a.test")
		r := must(w.operator(1).Orders.Store.Order(idOf(o))).Request(spki(key), must(a.Sign(w.ctx, o.Finalize, must(acmeclient.CSR(key, "a.test")))))
		for n := 4; n <= 7; n++ {
			w.verdictOf(n, r)
		}
		stamped := must(w.operator(7).Orders.Store.Order(idOf(o)))
		for n := 2; n <= 3; n++ {
			w.ok(w.operator(n).Orders.Do(w.ctx, stamped.ID, func(m *order.Machine) error {
				return m.Adopt(order.Found{Order: stamped.ID, Terms: stamped.Terms, Binding: order.Binding{KeyHash: stamped.KeyHash}})
			}))
		}
		w.restartFrom(7, w.dirs[7]) // The order is now in a table.
		time.Sleep(time.Second)
		w.nextBatch()
		w.nextBatch()
		if status := must(w.pollAt(7, a, o)); status != statusInvalid {
			t.Fatalf("its two batches are over, and it is %s", status)
		}
		w.stop(6)
		lose(w)
		time.Sleep(time.Minute)
		if status := must(w.pollAt(7, a, o)); status != mayHaveEnded {
			t.Errorf("it was invalid, and is %s", status)
		}
		w.start(6)
		time.Sleep(time.Minute)
		if status := must(w.pollAt(7, a, o)); status != statusInvalid {
			t.Errorf("three peers have its stamp again, and it is %s", status)
		}
	})
}
