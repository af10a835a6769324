package slicer

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
)

// newHandover returns operators that are in batch 1, the last of the founding policy.
func newHandover(t *testing.T, operators int, changes ...policytest.Change) *cast {
	c := newCast(t, instant, operators)
	c.op(1).amend(changes...)
	c.passClose()
	return c
}

// restart gives an operator a disk, and the newest policy file.
func (a *actor) restart(d *disk) {
	a.crash()
	a.disk, a.file = d, a.newest
	a.boot()
}

// publishes reports whether the operator has the window of the open batch, soon after its close.
func (a *actor) publishes() bool {
	batch := a.founding.OpenBatch(a.clock)
	a.passClose()
	a.wait(5 * time.Second)
	return a.windows[batch] != nil
}

func TestTheFifthOperatorHasAPolicyThatIsOnItsWay(t *testing.T) {
	for _, empty := range []bool{false, true} {
		c := newHandover(t, 7, policytest.Evict(6), policytest.Evict(7))
		c.op(6).crash()
		c.op(7).crash()
		if empty {
			c.op(1).disk = newDisk()
		}
		if c.op(1).restart(c.op(1).disk); !c.op(1).publishes() {
			t.Errorf("with an empty disk (%t), the old policy's last window is not published", empty)
		}
		c.op(1).issue()
	}
}

// The newcomer is late, and one that stays is down, so the window needs the one that leaves.
func TestALeavingOperatorRestartsAndSigns(t *testing.T) {
	c := newHandover(t, 4, policytest.Evict(4), policytest.Admit(5))
	c.op(3).crash()
	if c.op(4).restart(c.op(4).disk); !c.op(4).publishes() {
		t.Error("the old policy's last window is not published")
	}
}

// With a seat empty, fewer answers show that the new policy has published nothing.
func TestARestartNeedsNoMoreAnswersThanSafetyDoes(t *testing.T) {
	c := newHandover(t, 4, policytest.Evict(4))
	c.op(3).crash()
	if c.op(1).restart(c.op(1).disk); !c.op(1).publishes() {
		t.Error("the old policy's last window is not published")
	}
}

// The newcomer is late, and one that stays is down. A quorum of the old policy is up.
func TestKnownBugARestartInAHandoverWaitsForTheNewcomer(t *testing.T) {
	c := newHandover(t, 4, policytest.Evict(4), policytest.Admit(5))
	c.op(3).crash()
	var failure error
	if c.op(1).restart(c.op(1).disk); !c.op(1).publishes() {
		if failure = errors.New("the old policy's last window is not published"); c.op(1).summary().Awaits != set(3, 5) {
			t.Errorf("it says that it awaits %v", c.op(1).summary().Awaits)
		}
	}
	knownbug.Shows(t, failure)
}

func TestTheOnlyOperatorToPublishLosesItsDisk(t *testing.T) {
	for batch := range uint64(3) {
		c := newCast(t, instant, 4)
		c.op(1).amend(policytest.Evict(4))
		c.op(4).crash()
		c.runUntil(c.founding.Close(batch).Add(-time.Second))
		c.lose = dropping(set(1), everyone, message.SliceSigned, message.Amended, message.SliceChanges)
		if !c.op(1).publishes() || c.op(2).windows[batch] != nil {
			t.Fatalf("operator 1 has not published window %d alone", batch)
		}
		c.op(1).restart(newDisk())
		if c.lose = nil; !c.op(1).publishes() || c.op(2).windows[batch] == nil {
			t.Errorf("the log stands still after window %d", batch)
		}
	}
}

// Operator 3 has been cut off since before the handover, and operator 4's keys go on as they were then. Once the new
// policy has published, operator 1 comes back from an old disk, and hears only those two.
func TestEvictedKeysMakeNoSecondHeadWithAnOldDisk(t *testing.T) { returnWithAnOldDisk(t, false) }

// Operator 1 then sees just what it does after a restart in the handover, with the newcomer late and operator 2 down.
func TestEvictedKeysMakeNoSecondHeadWithAnOldDiskAndOldClocks(t *testing.T) {
	returnWithAnOldDisk(t, true)
}

func returnWithAnOldDisk(t *testing.T, oldClocks bool) {
	c := newHandover(t, 4, policytest.Evict(4), policytest.Admit(5))
	old, ghost, then := c.op(1).backup(), c.op(4).backup(), c.clock
	c.op(3).crash()
	c.hire().boot()
	c.op(1).issue()
	if c.passClose(); !c.op(1).publishes() {
		t.Fatal("the new policy has not published")
	}
	c.op(2).crash()
	c.op(5).crash()
	for _, a := range c.actors {
		if oldClocks {
			a.skew = then.Sub(c.clock)
		}
	}
	c.op(1).restart(old)
	c.op(4).crash()
	c.op(4).disk = ghost
	c.op(4).boot()
	c.op(3).boot()
	if c.wait(c.founding.Period); !c.op(1).summary().Recovering || c.op(3).summary().Recovering {
		t.Errorf("operator 1 stands at %+v, and operator 3 at %+v", c.op(1).summary(), c.op(3).summary())
	}
}

// The entry has five validators, and one of them has no part in the next batch.
func TestAnEntryThatADepartingOperatorSignedIsNotMadeAgain(t *testing.T) {
	c := newHandover(t, 7, policytest.Evict(3))
	c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
	r := c.request()
	id := c.expect(c.op(1).submit(r), 2*time.Second, Complete).ID
	c.passClose()
	c.op(3).crash()
	c.op(6).refuses, c.op(7).refuses = c.op(1).refuses, c.op(1).refuses
	c.passClose()
	clear(c.answers)
	c.op(2).certificate(c.expect(c.op(2).submit(r), 10*time.Second, Complete))
	if entries, _ := c.op(2).find(id); len(entries) != 1 {
		t.Errorf("it has the entries %v", entries)
	}
}

func TestAChainThatRivalsThePolicyIsNotFollowed(t *testing.T) {
	c, rival := newHandover(t, 4, policytest.Rotate(1)), newHandover(t, 4, policytest.Rotate(2))
	rival.passClose()
	rival.op(1).amend(policytest.Rotate(3))
	rival.passClose()
	own, other := c.op(1).machine.amender.chain, rival.op(1).machine.amender.chain
	if c.op(1).event(func(machine *Machine) { machine.Learn(other) }); other.Len() != 2 || c.op(1).machine.amender.chain != own {
		t.Errorf("it has left its chain for one of %d amendments", other.Len())
	}
}
