package slicer

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/request"
)

// report has an operator tell every door the same.
func (a *actor) report(l message.Load, arrived int) {
	loads := map[int]message.Load{}
	for door := range a.newest.Members().All() {
		loads[door] = l
	}
	a.event(func(c *Machine) { c.SetLoad(Load{For: loads, Arrived: arrived}) })
}

func TestADoorHasTheRoomAndTheDiskOfAQuorum(t *testing.T) {
	c := newCast(t, instant, 7)
	for i, room := range []int{30, 60, 90, 120, 150, 1 << 28, 1 << 28} {
		l := message.Load{Room: room, Disk: int64(room)}
		l.Fit[0] = 2 * room
		c.actors[i].report(l, 1000)
	}
	c.wait(time.Second)
	c.op(1).report(message.Load{Room: 30, Disk: 30}, 1005) // The peers' room does not yet allow for these.
	s := c.op(1).summary()
	if names, fit := s.Credit(); names != 1030 || fit[0] != 1060 || s.DiskLeft(int(s.Self.Load.Disk)) != 90 {
		t.Errorf("the credit is %d and %v, and the disk %d", names, fit, s.DiskLeft(int(s.Self.Load.Disk)))
	}
	for _, a := range c.actors[4:] {
		a.crash()
	}
	s = c.op(1).summary()
	if names, _ := s.Credit(); names != 0 || s.DiskLeft(int(s.Self.Load.Disk)) != 30 {
		t.Errorf("without a quorum the credit is %d, and the disk %d", names, s.DiskLeft(int(s.Self.Load.Disk)))
	}
}

func TestASummaryDescribesEachPeer(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(2).skew, c.op(3).refuses = 3*time.Second, request.Refusal(request.CAA, 0, "forbidden")
	c.op(4).report(message.Load{Unable: true}, 0)
	c.op(7).crash()
	c.op(1).issue()
	s := c.op(1).summary()
	if s.Able() != set(1, 2, 3, 5, 6) || s.Peers[0].ClockOffset != 3*time.Second || s.Peers[0].Score != (Score{1, 0}) || s.Peers[1].Score != (Score{1, 1}) {
		t.Errorf("%v are able, of %+v", s.Able(), s.Peers)
	}
}

func TestOneThatPassesAndGivesNoYesIsDoubtedForAWhile(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(5).refuses, c.op(6).refuses, c.op(7).stalls = notYet("not yet"), notYet("not yet"), is[*Examine]
	blameless := c.op(1).submit(c.order())
	if c.wait(5 * time.Second); c.op(1).summary().Doubted != 0 {
		t.Errorf("three refused, and %v are doubted", c.op(1).summary().Doubted)
	}
	id := c.op(1).submit(c.order(), 1, 2, 3, 4, 7)
	if c.wait(5 * time.Second); c.op(1).summary().Doubted != set(7) {
		t.Errorf("%v are doubted", c.op(1).summary().Doubted)
	}
	c.op(1).event(func(machine *Machine) {
		machine.Withdraw(blameless)
		machine.Withdraw(id)
	})
	if c.wait(2 * renegedFor); c.op(1).summary().Doubted != 0 {
		t.Errorf("%v are still doubted", c.op(1).summary().Doubted)
	}
}

func TestOneWhoseYesWasOnlyLateIsDoubtedUntilItsRequestsAreLogged(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).stalls = is[*Examine]
	c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.order(), 1, 2, 3, 4, 5)
	if c.wait(10 * time.Second); c.op(1).summary().Doubted != set(5) {
		t.Errorf("%v are doubted", c.op(1).summary().Doubted)
	}
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = nil, request.Verdict{}, request.Verdict{}
	c.expect(id, 10*time.Second, Complete)
	if c.op(1).issue(); c.op(1).summary().Doubted != 0 {
		t.Errorf("%v are doubted, though no request is short", c.op(1).summary().Doubted)
	}
}

func TestOtherYesesDoNotExcuseARequestThatIsStillShort(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(5).refuses, c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.order(), 1, 2, 3, 4, 5)
	c.wait(5 * time.Second)
	c.op(1).event(func(machine *Machine) { machine.Withdraw(id) })
	c.wait(5 * time.Second)
	c.op(5).refuses, c.op(6).refuses, c.op(7).refuses = request.Verdict{}, request.Verdict{}, request.Verdict{}
	if c.op(1).issue(); c.op(1).summary().Doubted != set(5) {
		t.Errorf("%v are doubted", c.op(1).summary().Doubted)
	}
}

// No request need be lost before a withholder is noticed.
func TestOneThatWithholdsIsDoubtedThoughTheOthersSuffice(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(6).refuses, c.op(7).refuses = notYet("not yet"), notYet("not yet")
	c.op(1).issue()
	if c.wait(2 * patientWait); c.op(1).summary().Doubted != set(6, 7) {
		t.Errorf("%v are doubted", c.op(1).summary().Doubted)
	}
	c.op(6).refuses = request.Verdict{}
	c.op(1).issue()
	if c.wait(2 * patientWait); c.op(1).summary().Doubted != set(7) {
		t.Errorf("after a yes of 6's, %v are doubted", c.op(1).summary().Doubted)
	}
}

// Two such doubts would otherwise stop a door for as long as a third operator could not check.
func TestOneThatSignedLateIsDoubtedOnlyUntilItSignsAgain(t *testing.T) {
	c := newCast(t, instant, 7)
	c.op(1).issue()
	c.op(5).stalls, c.op(6).refuses, c.op(7).refuses = is[*Sign], notYet("not yet"), notYet("not yet")
	id := c.op(1).submit(c.request())
	c.expect(id, time.Second, Included)
	c.op(6).refuses, c.op(7).refuses = request.Verdict{}, request.Verdict{}
	if c.expect(id, 2*patientWait, Complete); !c.op(1).summary().Doubted.Has(5) {
		t.Error("one that has left an entry short is not doubted")
	}
	c.op(5).stalls = nil
	if c.op(1).issue(); c.op(1).summary().Doubted != 0 {
		t.Errorf("%v are doubted, though all sign", c.op(1).summary().Doubted)
	}
}

// A door that has just started has forgotten whom it doubted.
func TestOneThatHasNeverEndorsedIsDoubtedAfterATick(t *testing.T) {
	c := newCast(t, hourly, 7)
	c.op(7).refuses = notYet("not yet")
	c.op(1).issue()
	c.op(6).refuses = notYet("not yet")
	c.op(1).submit(c.order())
	if c.wait(2 * time.Second); c.op(1).summary().Doubted != set(7) {
		t.Errorf("%v are doubted", c.op(1).summary().Doubted)
	}
}

func TestASummaryWithNoPeersHasNoRoom(t *testing.T) {
	s := Summary{Policy: newIdleCast(t, instant, 7).founding}
	if names, _ := s.Credit(); names != 0 || s.DiskLeft(1) != 0 {
		t.Errorf("the credit is %d, and the disk %d", names, s.DiskLeft(1))
	}
}

// A site that drops its packets leaves it no verdict by the seal. One that was down may just have missed an order's challenge.
func TestAnOperatorThatCannotReachASiteDisagrees(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(4).refuses = notYet("this operator has not checked the request")
	c.expect(c.op(1).submit(c.request(), 1, 2, 3), 3*time.Second, Complete)
	c.expect(c.op(1).submit(c.order(), 1, 2, 3), 3*time.Second, Complete)
	c.expect(c.op(1).submit(c.request()), 3*time.Second, Complete) // It has restarted since its pass.
	if got := c.op(1).summary().Peers[2].Score; got != (Score{Verdicts: 1, Disagreements: 1}) {
		t.Errorf("its score is %+v", got)
	}
}
