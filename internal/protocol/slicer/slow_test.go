package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

func TestAnOrderThatComesDuringACloseHasTwoBatches(t *testing.T) {
	c := newCast(t, instant, 7)
	c.lose = dropping(c.founding.Members(), c.founding.Members(), message.SliceVotes, message.SliceBody)
	order := c.order()
	c.passClose()
	c.wait(time.Second / 2)
	id := c.op(1).submit(order)
	c.wait(time.Second / 2)
	c.lose = nil
	if stamp := c.expect(id, 10*time.Second, Complete).Stamp; stamp != 1 {
		t.Errorf("its stamp is %d, a batch whose time was up", stamp)
	}
}

func TestAnOrderTakesItsLastStampDuringAClose(t *testing.T) {
	c := newCast(t, instant, 7)
	order := c.order()
	c.runUntil(c.founding.Close(c.founding.Lifetime - 2).Add(-time.Second))
	c.lose = dropping(c.founding.Members(), c.founding.Members(), message.SliceVotes, message.SliceBody)
	c.wait(3 * time.Second / 2)
	id := c.op(1).submit(order)
	c.wait(time.Second / 2)
	c.lose = nil
	c.expect(id, 10*time.Second, Complete)
}

func TestAParcelThatACloseEndsIsNoFailedTry(t *testing.T) {
	for _, early := range []time.Duration{time.Second / 10, time.Second * 6 / 10} { // The second is sealed by then.
		c := newCast(t, instant, 7)
		c.op(7).stalls = is[*Examine]
		c.runUntil(c.founding.Close(0).Add(-early))
		c.expect(c.op(1).submit(c.order()), early+time.Second*14/10, Complete)
	}
}

func TestOperatorsThatAreAllSlowExamineARequestOnce(t *testing.T) {
	c := newCast(t, instant, 7)
	for _, a := range c.actors {
		a.stalls = is[*Examine]
	}
	id := c.op(1).submit(c.order())
	if c.wait(busyWait - time.Second); c.op(2).summary().Footprint.Parcels != 1 {
		t.Errorf("a peer holds %+v", c.op(2).summary().Footprint)
	}
	for _, a := range c.actors {
		a.stalls = nil
	}
	c.expect(id, time.Second, Complete)
}

func TestAnOrderWaitsForItsStampAndOthersDoNot(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(1).stalls = func(t Task) bool {
		if p, ok := t.(*Prepare); ok {
			p.Unstamped = true
		}
		return false
	}
	order := c.op(1).submit(c.order())
	c.op(1).issue()
	c.expect(order, 0, 0)
	c.op(1).stalls = nil
	c.expect(order, 2*time.Second, Complete)
}

func TestNobodyWaitsForOneThatIsFarBehind(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.lose = dropping(everyone, set(7))
	for range farBehind {
		c.op(1).issue()
	}
	c.lose = dropping(everyone, set(7), message.SliceChanges)
	c.wait(time.Second)
	for range 7 { // It leads one of these.
		c.expect(c.op(1).submit(c.request()), time.Second/2, Complete)
		c.wait(time.Second)
	}
	if s := c.op(7).summary(); !s.Behind || s.Footprint.Unexamined > 0 {
		t.Errorf("it stands at %+v", s)
	}
	c.lose = nil
	if c.wait(20 * time.Second); c.op(7).issue().Entry.Validators != everyone {
		t.Error("it has not caught up")
	}
}

func TestWhileSlicesFlowOnlyASealThatWaitsIsForwarded(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.expect(c.op(1).submit(c.request()), 0, Complete)
	forwarded, hidden := 0, policy.Set(0)
	c.lose = func(from, to int, m *message.Message) bool {
		if m.Kind == message.SliceSeal && from != 1 {
			forwarded++
		}
		return m.Kind == message.SliceSeal && from == 1 && hidden.Has(to)
	}
	if c.expect(c.op(1).submit(c.request()), time.Second, Complete); forwarded > 0 {
		t.Errorf("a seal was forwarded %d times", forwarded)
	}
	hidden = everyone &^ set(7)
	if c.expect(c.op(1).submit(c.request()), 2*time.Second, Complete); forwarded == 0 {
		t.Error("the seal was never hidden")
	}
}

func TestALeaderDoesNotWaitForOneThatEveryDoorLeavesOut(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(7).stalls = is[*Examine]
	for door, stage := range []Stage{Sealed, Sealed, Complete} {
		c.expect(c.op(door+1).submit(c.request()), time.Second/2, stage)
		c.wait(3 * time.Second)
	}
}
