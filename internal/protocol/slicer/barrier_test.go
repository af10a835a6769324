package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
)

// Operators 1, 3 and 4 sign the last slices before a handover. Then 2, which missed them, and 3, which has gone back to an
// old disk, are a quorum of the new members with the newcomer. That has decided those slices, and has yet to store them.
func TestABarrierCountsTheMembersOfTheBatchThatTheStoresAreIn(t *testing.T) {
	c := newCast(t, instant, 4)
	c.op(1).amend(policytest.Evict(4), policytest.Admit(5))
	c.passClose()
	c.hire().boot()
	c.wait(time.Second)
	old := c.op(3).backup()
	c.lose = dropping(c.newest.Everyone(), set(2, 5))
	c.op(1).issue()
	c.passClose()
	c.wait(time.Second)
	signed := c.op(1).summary().Published

	c.op(3).restart(old)
	c.lose = func(from, to int, m *message.Message) bool {
		return (to == 2 || to == 3) && (from != 5 || m.Kind != message.SlicePulse)
	}
	c.op(5).stalls = is[*Append]
	mark := c.op(5).machine.Barrier()
	c.wait(3 * time.Second)
	if s := c.op(5).summary(); s.Applied < signed || s.Confirmed >= mark {
		t.Errorf("slice %d is signed, and the newcomer has decided %d, stored %d, and passed barrier %d of %d", signed, s.Applied, s.Stored, s.Confirmed, mark)
	}
	c.op(5).stalls = nil
	if c.wait(3 * time.Second); c.op(5).summary().Confirmed < mark {
		t.Error("with those slices stored, it passes no barrier")
	}
}
