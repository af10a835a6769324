package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
)

func TestAHandoverReplacesAnOperatorAndAKey(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(1).amend(policytest.Evict(7), policytest.Admit(8), policytest.Rotate(6))
	c.passClose()
	c.hire().boot()
	if got := c.op(7).issue().Entry.Validators; got != everyone {
		t.Errorf("before the handover, validated by %v", got)
	}
	c.passClose()
	c.op(7).crash()
	c.op(1).crash()
	c.op(2).crash()
	answer := c.op(8).issue()
	if c.op(8).certificate(answer); answer.Entry.Validators != set(3, 4, 5, 6, 8) {
		t.Errorf("after it, validated by %v", answer.Entry.Validators)
	}
	c.passClose()
	if c.passClose(); c.op(3).machine.state.Unproven() != 0 {
		t.Error("the log has no proof that the newcomer has started")
	}
}

func TestAnOperatorThatMissedAmendmentsLearnsThemFromItsPeers(t *testing.T) {
	c := newCast(t, policy.Policy{Period: 10 * time.Second}, 7)
	c.op(5).crash()
	for _, change := range []policytest.Change{policytest.Rotate(1), policytest.Instant(true)} {
		c.op(2).amend(change)
		c.passClose()
		c.passClose()
	}
	c.op(5).boot()
	c.wait(2 * time.Second)
	c.op(5).crash()
	c.op(5).boot()
	if answer := c.op(5).issue(); answer.Entry.Validators != everyone {
		t.Errorf("validated by %v", answer.Entry.Validators)
	}
}

func TestAnAmendmentOutlivesARestart(t *testing.T) {
	c := newCast(t, instant, 4)
	c.lose = dropping(everyone, everyone, message.SliceOffer)
	c.op(1).amend(policytest.Rotate(1))
	c.op(1).crash()
	c.op(1).boot()
	c.lose = nil
	if c.passClose(); c.newest.Revision() != 1 {
		t.Error("the close did not record it")
	}
}

func TestALeaderCannotLeaveAnAmendmentOut(t *testing.T) {
	c := newCast(t, instant, 4)
	c.op(1).amend(policytest.Evict(2))
	c.runUntil(c.founding.Close(0).Add(-time.Millisecond))
	c.op(2).machine = nil
	c.propose(&apply.Proposal{Rules: seal.CurrentRules, Number: 1, Time: c.founding.Close(0)})
	if c.wait(3 * time.Second); c.newest.Revision() != 1 {
		t.Error("the close did not record it")
	}
}

// With a key that has left and one that was cut off, it would be a quorum of the old policy.
func TestAnEmptyOperatorWaitsForTheNewPolicysAnswers(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(1).amend(policytest.Evict(7), policytest.Admit(8), policytest.Evict(6), policytest.Admit(9))
	c.passClose()
	c.op(1).crash()
	c.op(1).disk, c.op(1).file = newDisk(), c.newest
	c.op(1).boot()
	c.lose = dropping(set(4, 5), set(1))
	if c.wait(3 * time.Second); !c.op(1).summary().Recovering {
		t.Fatal("it has recovered by the answers of 2, 3, 6 and 7")
	}
	c.lose = nil
	if c.wait(time.Second); c.op(1).summary().Recovering {
		t.Error("it has not recovered")
	}
}

func TestAnAmendmentThatWasTakenIsNotReplaced(t *testing.T) {
	for _, pending := range []bool{false, true} {
		c := newCast(t, instant, 4)
		if pending {
			c.op(1).amend(policytest.Rotate(3))
			c.passClose()
		}
		c.op(1).amend(policytest.Rotate(1))
		first := c.op(1).summary().Offered
		c.op(1).event(func(machine *Machine) {
			if c.check(machine.Amend(first)); machine.Amend(policytest.Amendment(c.newest, policytest.Rotate(2))) == nil {
				t.Error("it takes a rival")
			}
		})
		c.passClose()
		if c.passClose(); c.newest.Amendment().Hash() != first.Hash() {
			t.Error("the first is not recorded")
		}
	}
}
