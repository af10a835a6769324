package slicer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// The peers have pruned by the old lifetime, and no new slice can come without the one that returns.
func TestABareQuorumGoesOnAfterTheLifetimeIsRaised(t *testing.T) {
	for _, away := range []int{9, 20} {
		c := newCast(t, policy.Policy{Instant: true, Period: 10 * time.Second, Lifetime: 3}, 4)
		c.op(4).crash()
		for range away {
			c.passClose()
		}
		c.op(1).amend(func(next *policy.Policy) { next.Lifetime = 16 })
		c.passClose()
		c.passClose()
		c.op(1).crash()
		c.op(4).boot()
		c.passClose()
		c.op(4).issue()
	}
}

// loseIndex restarts an operator that has only its write-ahead log, as its host would.
func (a *actor) loseIndex() {
	a.Helper()
	a.crash()
	a.boot()
	needed, wal := a.summary().Stored, a.wal
	a.standIn()
	if a.wait(3 * time.Second); a.summary().Stored < needed {
		a.Fatalf("its peers gave it %d slices, and its snapshot needs %d", a.summary().Stored, needed)
	}
	a.crash()
	a.wal = wal
	a.boot()
}

func (a *actor) standIn() {
	a.crash()
	a.boot()
	own := a.machine
	a.crash()
	a.disk = newDisk()
	a.boot()
	a.machine.StandsFor = own
}

func TestABareQuorumGoesOnAfterOneLosesItsIndex(t *testing.T) {
	for name, unsent := range map[string]func(*message.Message) bool{
		"its precommit": func(m *message.Message) bool {
			votes, ok := m.Body.(agree.Votes)
			return ok && votes[0].Step == agree.Precommit
		},
		"its signature": func(m *message.Message) bool { return m.Kind == message.SliceSigned },
	} {
		t.Run(name, func(t *testing.T) {
			c, cut := newCast(t, instant, 4), false
			c.op(4).crash()
			for c.op(3).summary().Stored < snapshotEvery-1 {
				c.op(1).issue()
			}
			c.lose = func(from, _ int, m *message.Message) bool {
				cut = cut || from == 3 && unsent(m)
				return cut && from == 3
			}
			id := c.op(1).submit(c.request())
			if c.wait(2 * c.founding.Tick()); c.op(3).summary().Stored != snapshotEvery {
				t.Fatalf("it stands at %+v", c.op(3).summary())
			}
			c.lose = nil
			c.op(3).loseIndex()
			c.expect(id, 5*time.Second, Complete)
		})
	}
}

// Its operator may have signed slices, and hold votes, that it knows nothing of.
func TestAStandInEndsNoRecoveryAndPassesNoBarrier(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.lose = dropping(everyone, set(4))
	c.op(1).issue()
	c.op(1).crash()
	c.op(2).crash()
	c.op(2).disk = newDisk()
	c.op(2).boot()
	c.op(3).standIn()
	c.lose = nil
	mark := c.op(4).machine.Barrier()
	c.wait(3 * time.Second)
	if s := c.op(4).summary(); s.Confirmed >= mark {
		t.Errorf("operator 4 takes slice %d for the last", s.Stored)
	}
	if !c.op(2).summary().Recovering {
		t.Error("operator 2 has recovered without the slice that it signed")
	}
}

func TestKnownBugALockedSliceIsIssuedOnOldChecks(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.lose = func(_, _ int, m *message.Message) bool {
		votes, ok := m.Body.(agree.Votes)
		return ok && votes[0].Step == agree.Precommit
	}
	c.op(2).submit(c.request())
	c.wait(c.founding.Tick() / 2)
	for _, a := range c.actors {
		a.crash()
	}
	c.wait(9 * time.Hour)
	c.lose = nil
	for _, a := range c.actors {
		a.boot()
	}
	c.wait(10 * time.Second)
	var failure error
	if c.op(1).windows[0].Head().Size() > 0 {
		failure = errors.New("an entry is first signed 9 hours after its CAA checks")
	}
	knownbug.Shows(t, failure)
}

// Peers of an earlier release serve no log until they have recovered, and it needs the log for its leap.
func TestAStandInAnswersPeersThatAreAheadOfItsOperator(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(3).standIn()
	c.op(1).issue()
	c.op(4).crash()
	c.op(1).crash()
	c.op(1).boot()
	if c.wait(3 * time.Second); c.op(1).summary().Recovering {
		t.Error("operator 1 has not recovered")
	}
}

// Its stores wait for the log, which peers of an earlier release serve only once they have recovered.
func TestPeersRecoverBesideAStandInThatCanFetchNothing(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(1).issue()
	c.op(4).crash()
	c.op(3).standIn()
	c.lose = dropping(everyone, set(3), message.SliceChanges)
	for _, a := range c.actors[:2] {
		a.restart(a.disk)
	}
	if c.wait(3 * time.Second); c.op(1).summary().Recovering || c.op(2).summary().Recovering {
		t.Error("the peers have not recovered")
	}
}

func TestAStandInGivesAPeerItsVotesBack(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(4).crash()
	c.lose = func(_, _ int, m *message.Message) bool {
		votes, ok := m.Body.(agree.Votes)
		return ok && votes[0].Step == agree.Precommit
	}
	c.op(2).submit(c.request())
	c.wait(c.founding.Tick() / 2)
	c.op(1).crash()
	c.op(3).standIn()
	c.op(2).restart(newDisk())
	c.op(4).boot()
	c.mail, c.lose = nil, func(_, _ int, m *message.Message) bool { return m.Kind != message.SlicePulse }
	c.wait(c.founding.Tick() / 2)
	_, all := c.op(2).machine.voter.agreement.Gossip(2)
	if !slices.ContainsFunc(slices.Concat(all...), func(v *agree.Vote) bool { return v.Operator == 2 && !v.Value.IsNil() }) || c.op(2).summary().Recovering {
		t.Errorf("recovering is %t, with the votes %v", c.op(2).summary().Recovering, all)
	}
}

func TestAnOperatorServesItsLoneSignatureOnlyOnceItHasRecovered(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.lose = dropping(everyone, set(1), message.SliceSigned, message.SliceChanges)
	c.op(2).submit(c.request())
	c.wait(c.founding.Tick())
	machine := c.op(1).machine
	for _, recovered := range []bool{false, true} {
		if machine.peers.recovered = recovered; (machine.gossip.named(signedName(c.founding, 1)) != nil) != recovered {
			t.Errorf("recovered is %t, and served is not", recovered)
		}
	}
}
