package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/request"
)

func TestNoYesOutlastsItsAccount(t *testing.T) {
	for _, deactivated := range []bool{true, false} {
		c := newCast(t, hourly, 4)
		all, order := c.newest.Everyone(), c.order()
		order.Account = sealtest.Account(1).SPKI
		c.op(1).issue()
		c.op(2).crash() // It lies, and holds the seal back.
		c.wait(2 * time.Second)
		held := c.sealAs(2, all&^only(2), sealtest.Wrap(c.founding, order))
		if deactivated {
			c.expect(c.op(1).end(sealtest.Deactivation(1, 1)), 5*time.Second, Granted)
		}
		c.forge(2, 1, message.SliceSeal, held)
		c.wait(10 * time.Second)
		if entries, _ := c.op(1).find(order.ID(c.founding)); (len(entries) == 0) != deactivated {
			t.Errorf("deactivated: %t, and the order has %d entries", deactivated, len(entries))
		}
	}
}

// An order is sealed, and no slice has it when every operator comes to refuse it.
func TestYesesLapseWithinMinutes(t *testing.T) {
	for cut, issued := range map[time.Duration]bool{2 * time.Second: true, 6 * time.Minute: false} {
		c := newCast(t, hourly, 4)
		all := c.newest.Everyone()
		c.op(1).issue()
		c.lose = dropping(all, all, message.SliceSeal, message.SliceProposal)
		id := c.op(2).submit(c.order())
		c.expect(id, c.founding.Tick()/2, Sealed)
		for _, a := range c.actors {
			a.refuses = request.Refusal(request.Unauthorized, 0, "the domain is refused")
		}
		c.lose = dropping(all, all)
		c.wait(cut)
		c.lose = nil
		if c.wait(time.Minute); (c.last(id).Stage == Complete) != issued {
			t.Errorf("after a cut of %v the order is %v", cut, c.last(id).Stage)
		}
	}
}

// The door's clock is slow when it says yes, and right when the others' yeses come, which is in one step.
func TestADoorWhoseClockHasSteppedDoesNotCallARequestSealed(t *testing.T) {
	c := newCast(t, hourly, 4)
	door := c.op(1)
	door.issue() // A yes lapses by the last slice's time.
	c.op(4).crash()
	replies := map[int]*message.Message{}
	c.lose = func(from, _ int, m *message.Message) bool {
		if m.Kind == message.SliceReply {
			replies[from] = m
		}
		return m.Kind == message.SliceReply
	}
	door.skew = -2 * apply.MaxSkew
	id := door.submit(c.request())
	if c.settle(); len(replies) != 2 {
		t.Fatalf("%d peers have replied", len(replies))
	}
	door.skew, c.lose = 0, nil
	door.event(func(machine *Machine) {
		machine.Receive(2, replies[2])
		machine.Receive(3, replies[3])
	})
	if c.last(id).Stage == Sealed {
		t.Error("the request is called sealed, by a yes that has lapsed")
	}
	c.expect(id, 30*time.Second, Complete)
}

// No slice would count that yes, and the quorum needs it.
func TestAYesFromAClockFarAheadSealsNothing(t *testing.T) {
	c := newCast(t, hourly, 4)
	door := c.op(1)
	door.issue()
	c.op(4).crash()
	c.op(3).skew = 2 * apply.MaxSkew
	id := door.submit(c.request())
	if c.wait(5 * time.Second); c.last(id).Stage >= Sealed {
		t.Errorf("the request is %v, by a yes that cannot count", c.last(id).Stage)
	}
	c.op(3).skew = 0
	c.expect(id, time.Minute, Complete)
}
