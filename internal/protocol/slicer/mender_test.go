package slicer

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func (a *actor) inherit(t *Inherit) {
	maps.DeleteFunc(a.keptOrders, func(w seal.KeptOrder, _ *request.Request) bool { return slices.Contains(t.Ended, w.Order) })
	if t.OldestOrder = a.oldestOrder(); t.List {
		t.KeptOrders = slices.SortedFunc(maps.Keys(a.keptOrders), func(a, b seal.KeptOrder) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	}
	for i := range t.Copies {
		c := &t.Copies[i]
		if c.Done = a.keptOrders[c.KeptOrder] != nil; !c.Done && !a.ordersFail {
			a.keptOrders[c.KeptOrder] = a.requestAt(c.Place)
		}
	}
	for i := range t.Items {
		it := &t.Items[i]
		if it.Entries, _ = a.find(it.ID); it.Load && it.Place == (Place{}) {
			it.Request = a.keptOrders[it.KeptOrder]
		} else if it.Load {
			it.Request = a.requestAt(it.Place)
		}
	}
}

func (a *actor) requestAt(at Place) *request.Request {
	i := slices.IndexFunc(a.wal, func(w Write) bool { return w.Name == at.Parcel })
	if i < 0 {
		a.Fatalf("operator %d has pruned the parcel of a keptOrder", a.number)
	}
	m, err := message.ParseSliced(a.newest, a.wal[i].Raw)
	a.check(err)
	return m.Body.(*seal.Parcel).Items[at.Item].Request
}

// orphan gives door 1 an order that operators 1 to 5 validate. Of those, 1 and 2 never sign.
func orphan(t *testing.T) (*cast, *request.Request, request.ID) {
	return orphanUnder(t, policy.Policy{Instant: true, Period: 2 * time.Minute})
}

func orphanUnder(t *testing.T, template policy.Policy) (*cast, *request.Request, request.ID) {
	c := newCast(t, template, 7)
	c.op(1).stalls, c.op(2).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], is[*Sign], notYet("not yet"), notYet("not yet")
	order := c.order()
	id := c.op(1).submit(order)
	c.expect(id, time.Second, Included)
	c.op(6).refuses, c.op(7).refuses = request.Verdict{}, request.Verdict{}
	clear(c.answers)
	return c, order, id
}

func (c *cast) expectEntries(id request.ID, after time.Duration, doors ...int) {
	c.Helper()
	c.wait(after)
	entries, _ := c.op(5).find(id)
	if len(entries) != len(doors) || entries[len(entries)-1].Door != doors[len(doors)-1] {
		c.Fatalf("it has the entries %+v, want them from the doors %v", entries, doors)
	}
}

func TestTheNextOperatorMendsTheOrderOfADeadDoor(t *testing.T) {
	c, order, id := orphan(t)
	c.op(1).crash()
	c.op(2).crash()
	c.expectEntries(id, 3*time.Second, 1, 3)
	c.expectEntries(id, time.Minute, 1, 3)
	for _, a := range c.actors[2:] {
		if len(c.answers) > 0 || len(a.machine.mender.keptOrders)+len(a.machine.door.tickets)+len(a.keptOrders) > 0 {
			t.Errorf("operator %d holds %+v, and the answers are %v", a.number, a.summary().Footprint, c.answers)
		}
	}
	c.op(4).certificate(c.expect(c.op(4).submit(order), time.Second, Complete))
}

func TestAMenderThatDoesNothingIsPassedOver(t *testing.T) {
	c, _, id := orphan(t)
	c.op(1).crash()
	c.op(2).stalls = func(t Task) bool { return is[*Sign](t) || is[*Prepare](t) }
	c.expectEntries(id, 10*time.Second, 1, 3)
}

func TestADoorThatIsUpHasTimeToMendItsOrder(t *testing.T) {
	c, _, id := orphan(t)
	c.op(2).crash()
	c.op(1).stalls = func(t Task) bool { return is[*Sign](t) || is[*Prepare](t) }
	c.expectEntries(id, 25*time.Second, 1)
	c.expectEntries(id, 15*time.Second, 1, 3)
}

func TestAMenderKeepsTheStampAcrossAClose(t *testing.T) {
	c, order, id := orphan(t)
	c.op(1).crash()
	c.op(2).crash()
	for _, a := range c.actors {
		a.stalls = is[*Prepare]
	}
	c.passClose()
	c.op(3).stalls = func(Task) bool { clear(c.op(3).stamps); return false } // as if it had never endorsed the order
	c.expectEntries(id, 5*time.Second, 1, 3)
	if r := c.op(5).steps[c.op(5).summary().Applied].Change.Records[0]; r.Stamp != order.Batch {
		t.Errorf("its second entry has the stamp %d", r.Stamp)
	}
}

func TestMendersTryEverMoreRarelyAndAtOnceWhenAPeerReturns(t *testing.T) {
	c, _, id := orphanUnder(t, policy.Policy{Instant: true, Period: time.Hour})
	c.op(6).refuses = request.Refusal(request.Unauthorized, 0, "404")
	c.op(1).crash()
	c.op(2).crash()
	parcels := 0
	c.lose = func(from, to int, m *message.Message) bool {
		if from == 3 && to == 4 && m.Kind == message.SliceParcel {
			parcels++
		}
		return false
	}
	if c.expectEntries(id, 80*time.Second, 1); parcels < 4 || parcels > 7 {
		t.Errorf("a mender has packed it %d times", parcels)
	}
	c.op(6).crash()
	c.op(6).refuses = request.Verdict{}
	c.op(6).boot()
	c.expectEntries(id, 5*time.Second, 1, 3)
}

func TestMendersOutlastARestart(t *testing.T) {
	c, _, id := orphan(t)
	for _, a := range c.actors {
		a.crash()
	}
	for _, a := range c.actors[2:] {
		a.boot()
	}
	c.expectEntries(id, 6*time.Second, 1, 3)
}

func TestWithoutInstantMendersMendWhatTheCloseShowsToBeShort(t *testing.T) {
	c, order, id := orphanUnder(t, policy.Policy{Period: 20 * time.Second})
	c.op(1).crash()
	c.op(2).crash()
	c.passClose()
	c.expectEntries(id, 0, 1)
	c.expectEntries(id, 5*time.Second, 1, 3)
	c.passClose()
	c.expectEntries(id, time.Second, 1, 3)
	c.expect(c.op(4).submit(order), time.Second, Complete)
}

func TestWithoutInstantAnOrderInItsLastBatchIsMendedBeforeTheClose(t *testing.T) {
	for name, dies := range map[string]struct{ operator, mender int }{"by its door": {3, 1}, "by a mender": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			c := newCast(t, policy.Policy{Period: 20 * time.Second}, 7)
			order := c.order()
			c.op(1).stamps[order.ID(c.founding)] = order.Batch
			c.passClose()
			c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
			id := c.op(1).submit(order)
			c.expectEntries(id, 3*time.Second, 1)
			c.op(6).refuses, c.op(7).refuses = request.Verdict{}, request.Verdict{}
			c.expectEntries(id, 5*time.Second, 1)
			c.op(dies.operator).crash()
			c.passClose()
			c.expectEntries(id, time.Second, 1, dies.mender)
			c.expect(c.op(4).submit(order), time.Second, Complete)
		})
	}
}

func TestAHopelessRequestGetsNoEntryFromTheParcelOfOneThatGains(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(2).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	hopeless, good := c.order(), c.order()
	c.op(1).event(func(machine *Machine) {
		machine.Submit(hopeless, c.founding.Members())
		machine.Submit(good, c.founding.Members())
	})
	c.expect(good.ID(c.founding), time.Second, Included)
	c.op(6).refusesOnly, c.op(7).refusesOnly = hopeless.ID(c.founding), hopeless.ID(c.founding)
	c.expect(good.ID(c.founding), 10*time.Second, Complete)
	c.expectEntries(hopeless.ID(c.founding), 0, 1)
}

func TestOrphansLeaveADoorHalfItsRoom(t *testing.T) {
	c := newCast(t, instant, 7)
	d, order := c.op(1).machine.door, c.order()
	d.adopt(&ticket{Item: seal.Item{Request: order, ID: order.ID(c.founding)}, epoch: -1, adopted: true})
	if d.prepare(Budget / 4); d.busy {
		t.Error("the door packs another's order")
	}
}

func TestAnOrderOutlastsAValidatorThatStopsAtItsLastClose(t *testing.T) {
	c := newCast(t, policy.Policy{Period: 20 * time.Second}, 7)
	order := c.order()
	c.op(1).stamps[order.ID(c.founding)] = order.Batch
	c.passClose()
	c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(order)
	c.expect(id, 3*time.Second, Included)
	c.op(6).refuses, c.op(7).refuses, c.op(3).stalls = request.Verdict{}, request.Verdict{}, is[*Sign]
	c.passClose()
	c.passClose()
	c.expect(id, time.Second, Complete)
}

func TestAMenderSeeksSpareValidators(t *testing.T) {
	c := newCast(t, policy.Policy{Period: 20 * time.Second}, 7)
	order := c.order()
	c.op(1).stamps[order.ID(c.founding)] = order.Batch
	c.passClose()
	c.op(7).refuses = notYet("not yet")
	id := c.op(1).submit(order)
	c.expect(id, 3*time.Second, Included)
	c.op(1).crash()
	c.op(7).refuses, c.op(3).stalls = request.Verdict{}, is[*Sign]
	c.passClose()
	c.expect(c.op(4).submit(order), 5*time.Second, Complete)
}

func TestAMenderStopsSeekingASpareThatNeverEndorses(t *testing.T) {
	c := newCast(t, policy.Policy{Period: 2 * time.Minute}, 7)
	order := c.order()
	c.op(1).stamps[order.ID(c.founding)] = order.Batch
	c.passClose()
	c.op(7).refuses = notYet("not yet")
	c.expect(c.op(1).submit(order), 3*time.Second, Included)
	c.op(1).crash()
	parcels := 0
	c.lose = func(from, to int, m *message.Message) bool {
		if from == 2 && to == 7 && m.Kind == message.SliceParcel {
			parcels++
		}
		return false
	}
	if c.passClose(); parcels != spareTries {
		t.Errorf("a mender has packed it %d times", parcels)
	}
}

// afterAnOutage has operators 1 to 6 validate an order at door 1. Five come back after some closes, but not those that are away.
func afterAnOutage(t *testing.T, closes int, away ...int) (*cast, *request.Request) {
	c := newCast(t, policy.Policy{Period: 20 * time.Second}, 7)
	c.orderLife = 8
	order := c.order()
	c.op(7).crash()
	c.expect(c.op(1).submit(order), 3*time.Second, Included)
	for _, n := range append(away, 4) {
		c.op(n).crash()
	}
	for range closes {
		c.passClose()
	}
	c.op(4).boot()
	c.op(7).boot()
	c.passClose()
	return c, order
}

func TestAnOrderIsMendedAfterAnOutageAcrossTwoCloses(t *testing.T) {
	t.Run("by its door", func(t *testing.T) {
		c, order := afterAnOutage(t, 2, 5, 6)
		c.expect(order.ID(c.founding), time.Second, Complete)
	})
	t.Run("by a mender", func(t *testing.T) {
		c, order := afterAnOutage(t, 2, 1, 6)
		c.expect(c.op(4).submit(order), time.Second, Complete)
	})
}

func TestAnOrderIsMendedAfterAnOutageThatOutlastsItsLifetime(t *testing.T) {
	t.Run("by its door", func(t *testing.T) {
		c, order := afterAnOutage(t, 5, 5, 6)
		c.expect(order.ID(c.founding), time.Second, Complete)
	})
	t.Run("by a mender", func(t *testing.T) {
		c, order := afterAnOutage(t, 5, 1, 6)
		c.expect(c.op(4).submit(order), time.Second, Complete)
	})
}

func TestAnOrderThatHasExpiredIsNotMended(t *testing.T) {
	c, order := afterAnOutage(t, 9, 5, 6)
	c.expect(order.ID(c.founding), 5*time.Second, Stranded)
	if later, _ := c.op(2).find(order.ID(c.founding)); len(c.op(2).keptOrders)+len(later) > 0 { // The first entry is past the horizon.
		t.Errorf("a mender keeps %v, and it has got the entries %v", c.op(2).keptOrders, later)
	}
}

// Its validators may have gone since, and a door that has lost its disk would take it for short.
func TestAnOrderIsKnownToBeCompleteUntilItExpires(t *testing.T) {
	c := newCast(t, policy.Policy{Period: 20 * time.Second}, 7)
	c.orderLife = 8
	order := c.order()
	c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(order)
	c.passClose()
	c.expect(id, time.Second, Complete)
	c.op(6).refuses, c.op(7).refuses = request.Verdict{}, request.Verdict{}
	c.op(5).crash()
	for range 6 {
		c.passClose()
	}
	c.op(1).submit(order)
	c.wait(5 * time.Second)
	if entries, _ := c.op(2).find(id); len(entries) != 1 {
		t.Errorf("it has the entries %v", entries)
	}
}

// An order's client has taken its challenges down, and nothing yet checks CAA alone.
func TestKnownBugAnOutageThatOutlastsItsChecksLeavesAnOrderShort(t *testing.T) {
	c := newCast(t, policy.Policy{Period: time.Hour}, 7)
	c.orderLife, c.checkedAt = 20, c.clock
	order := c.order()
	c.op(7).crash()
	c.expect(c.op(1).submit(order), 3*time.Second, Included)
	for _, a := range c.actors {
		a.crash()
	}
	c.wait(8 * time.Hour)
	for _, number := range []int{1, 2, 3, 4, 7} {
		c.op(number).boot()
	}
	c.op(1).submit(order)
	c.wait(time.Minute)
	var failure error
	if entries, _ := c.op(2).find(order.ID(c.founding)); c.op(1).publishes() && len(entries) == 1 {
		failure = errors.New("five passers sign, and the order gets no other entry")
	}
	knownbug.Shows(t, failure)
}

func TestSparesLeaveADoorItsLastEntry(t *testing.T) {
	c := newCast(t, policy.Policy{Period: time.Minute}, 7)
	order := c.order()
	c.op(1).stamps[order.ID(c.founding)] = order.Batch
	c.op(6).crash()
	c.op(7).crash()
	c.passClose()
	id := c.op(1).submit(order)
	c.wait(30 * time.Second)
	c.op(6).boot()
	c.wait(8 * time.Second)
	c.op(6).crash()
	c.op(7).boot()
	c.wait(8 * time.Second)
	c.op(6).boot()
	c.op(4).crash()
	c.op(5).crash()
	c.passClose()
	c.expect(id, 5*time.Second, Complete)
}

func TestWithoutInstantARequestIsMendedBeforeTheCloseThatEndsItsChances(t *testing.T) {
	for name, before := range map[string]func(*cast) *request.Request{
		"its lifetime": func(c *cast) *request.Request {
			r := c.request()
			c.passClose()
			c.passClose()
			return r
		},
		"two passers leave": func(c *cast) *request.Request {
			c.op(1).amend(policytest.Evict(4), policytest.Evict(5))
			c.passClose()
			return c.order()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCast(t, policy.Policy{Period: 20 * time.Second}, 7)
			r := before(c)
			c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
			id := c.op(1).submit(r)
			c.expect(id, 3*time.Second, Included)
			c.op(6).refuses, c.op(7).refuses = request.Verdict{}, request.Verdict{}
			c.op(3).crash()
			c.expectEntries(id, 5*time.Second, 1, 1)
		})
	}
}
