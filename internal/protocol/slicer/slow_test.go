package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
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
	c := newCast(t, instant, 7)
	c.op(7).stalls = is[*Examine]
	c.runUntil(c.founding.Close(0).Add(-time.Second / 10))
	c.expect(c.op(1).submit(c.order()), 3*time.Second/2, Complete)
}

func TestOperatorsThatAreAllSlowExamineARequestOnce(t *testing.T) {
	c := newCast(t, instant, 7)
	for _, a := range c.actors {
		a.stalls = is[*Examine]
	}
	id := c.op(1).submit(c.order())
	if c.wait(busyWait - time.Second); c.op(2).summary().Held.Parcels != 1 {
		t.Errorf("a peer holds %+v", c.op(2).summary().Held)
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
