package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// orphan gives door 1 an order that operators 1 to 5 validate. Of those, 1 and 2 never sign.
func orphan(t *testing.T) (*cast, *request.Request, request.ID) {
	c := newCast(t, policy.Policy{Instant: true, Period: 2 * time.Minute}, 7)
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
		if len(c.answers) > 0 || len(a.core.heir.estates)+len(a.core.door.tickets)+a.core.door.adopted > 0 {
			t.Errorf("operator %d holds %+v, and the answers are %v", a.number, a.summary().Held, c.answers)
		}
	}
	c.op(4).certificate(c.expect(c.op(4).submit(order), time.Second, Complete))
}

func TestAnHeirThatDoesNothingIsPassedOver(t *testing.T) {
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

func TestAnHeirKeepsTheStampAcrossAClose(t *testing.T) {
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

func TestHeirsGiveUpAnOrderThatNoOtherHasPassed(t *testing.T) {
	c, _, id := orphan(t)
	c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
	c.op(1).crash()
	c.op(2).crash()
	c.expectEntries(id, 80*time.Second, 1)
	for _, a := range c.actors[2:] {
		if held := a.summary().Held; held.Requests > 0 {
			t.Errorf("operator %d holds %+v", a.number, held)
		}
	}
}

func TestOrphansLeaveADoorHalfItsRoom(t *testing.T) {
	c := newCast(t, instant, 7)
	d, order := c.op(1).core.door, c.order()
	var w ward
	w.Request, w.ID = order, order.ID(c.founding)
	d.adopt(&estate{wards: []ward{w}})
	if d.prepare(Budget / 4); d.busy {
		t.Error("the door packs another's order")
	}
}
