package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// newUnchecked makes a hearing whose request nobody has passed, and that the operator has room to check.
func newUnchecked(t *testing.T) *hearing {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	h.setSockets(1000)
	h.forged = lanetest.Request(0, 2)
	h.id = h.forged.ID(h.Policy)
	h.offer(0, 2, 3, 4, 5, 6)
	return h
}

func (h *hearing) refuse(final bool, operators ...int) {
	no := []lane.Refusal{{ID: h.id, Verdict: request.Verdict{Problem: request.Unauthorized, Final: final}}}
	for _, operator := range operators {
		h.write(lane.Record{Operator: operator, Batch: h.signer.next(), No: no})
	}
	h.settle()
}

// forkLane has the liar start its lane of a batch again, with no verdict.
func (h *hearing) forkLane(batch uint64) {
	delete(h.tips, [2]uint64{liar, batch})
	h.write(lane.Record{Operator: liar, Batch: batch, Checked: h.clock.Unix()})
	h.settle()
}

// isUrgent reports whether the validator has the request's check, as urgent work.
func (h *hearing) isUrgent() bool {
	return slices.ContainsFunc(h.checks, func(c *Check) bool { return c.ID == h.id && c.Need() == Urgent })
}

// Two honest operators say no, and the liar's no is in a fork that no report names.
func TestAForkedNoEndsNoChecks(t *testing.T) {
	for _, final := range []bool{true, false} {
		h := newUnchecked(t)
		if h.refuse(final, 2, 3, liar); h.isUrgent() {
			t.Errorf("final %t: three noes leave the check urgent at the first chance", final)
		}
		if h.publish(h.Policy.Members() &^ only(liar)); !h.isUrgent() {
			t.Errorf("final %t: the cut has two noes, and the request is not checked", final)
		}
		if h.refuse(final, 4); h.isUrgent() {
			t.Errorf("final %t: three honest noes leave the check urgent", final)
		}

		h = newUnchecked(t)
		h.refuse(final, 2)
		h.publish(h.Policy.Members())
		if h.refuse(final, 3, liar); h.isUrgent() {
			t.Errorf("final %t: three noes leave the check urgent at the last chance", final)
		}
		if h.forkLane(1); !h.isUrgent() {
			t.Errorf("final %t: the third no is from a forked lane, and the request is not checked", final)
		}
	}
}

// The request is on its last chance. The liar's no is the third, and its yes follows just before the close.
func TestKnownBugANoThatIsTakenBackEndsTheChecks(t *testing.T) {
	h := newUnchecked(t)
	h.publish(h.Policy.Members())
	h.refuse(true, 2, 3, liar)
	ended := !h.isUrgent()
	h.pass(lane.Record{Operator: liar, Batch: 1})
	h.publish(h.Policy.Members())
	var failure error
	if o, _ := h.signer.history.Last().Find(h.id); ended && len(o.No) <= h.Policy.Faults() {
		failure = fmt.Errorf("the checks were ended, and the rejection has %d noes", len(o.No))
	}
	knownbug.Shows(t, failure)
}

func TestAForkedYesMakesNoCheckSpare(t *testing.T) {
	for name, play := range map[string]func(*hearing){
		"the fork shows":          func(h *hearing) { h.forkLane(0) },
		"the first cut misses it": func(h *hearing) { h.publish(h.Policy.Members() &^ only(liar)) },
	} {
		h := newHearing(t, policy.Policy{Period: 10 * time.Second})
		h.setSockets(1000)
		h.pass(lane.Record{Operator: liar})
		if h.settle(); h.isUrgent() {
			t.Errorf("%s: five yeses leave a sixth check urgent", name)
		}
		if play(h); !h.isUrgent() {
			t.Errorf("%s: the request needs this operator's yes, and its check waits behind all urgent ones", name)
		}
	}
}

func TestAYesInAForkThatIsNotFollowedMakesNoCheckSpare(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	h.setSockets(1000)
	h.forkLane(0)
	followed := h.tips[[2]uint64{liar, 0}]
	delete(h.tips, [2]uint64{liar, 0})
	h.pass(lane.Record{Operator: liar})
	if h.name(followed, 2, 3, 4, 5); h.Backing(h.id) != Undecided || !h.isUrgent() {
		t.Errorf("the backing is %v, and the check is urgent: %t", h.Backing(h.id), h.isUrgent())
	}
}

// Operators that know of a fork and those that do not must agree on the scouts, or a parcel could have none.
func TestAForkMovesNoTurn(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	turns := func() (all []turn) {
		for i := range byte(42) {
			all = append(all, h.Node.checks.turns.turnAt(&parcel{Parcel: &lane.Parcel{Name: mtc.Hash{1: i}}}))
		}
		return all
	}
	h.fork(1)
	h.settle()
	before := turns()
	if h.forkLane(0); !slices.Equal(turns(), before) {
		t.Errorf("the turns were %v, and are %v", before, turns())
	}
}

// loseDisk has operator 1 say yes, and then learn of a record that it wrote before it lost its disk. It returns that record.
func (h *hearing) loseDisk(date time.Time) *lane.Record {
	h.Node.checks.say(h.id, request.Verdict{Checked: date.Unix()})
	h.writer.flush()
	batch := h.signer.next()
	deadEnd := lanetest.Record(h.Policy, nil, lane.Record{Operator: 1, Batch: batch, Checked: h.clock.Unix()})
	h.Receive(2, &message.Message{Body: deadEnd, Revision: h.newest.Revision()})
	h.settle()
	return deadEnd
}

// Operators 6 and 7 are down, and operator 2 stays on the dead end.
func TestALostDiskAndABareQuorumGiveAReceipt(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	deadEnd := h.loseDisk(h.clock)
	if next := h.lanes.Tip(1, 1); next != nil {
		h.honest = append(h.honest, &lane.Record{Operator: 1, Batch: 1, Name: next.Name})
	}
	h.name(deadEnd, 2)
	if h.name(&lane.Record{Operator: 1, Name: h.lanes.Tip(1, 0).Name}, 3, 4, 5); h.Backing(h.id) != Decided {
		t.Error("five have said yes, and the receipt waits for the close")
	}
	h.publish(h.Policy.Members() &^ only(1))
	h.publish(h.Policy.Members())
	if o, _ := h.signer.history.Last().Find(h.id); !o.Entered() {
		t.Errorf("it has the yeses of %v", o.Yes)
	}
}

// No later lane is read for a request on its last chance, so an echo is of no use.
func TestKnownBugALostDiskDelaysAReceiptOnItsLastChance(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	h.publish(h.Policy.Members())
	deadEnd := h.loseDisk(h.clock)
	if next := h.lanes.Tip(1, 2); next != nil {
		h.honest = append(h.honest, &lane.Record{Operator: 1, Batch: 2, Name: next.Name})
	}
	tip := &lane.Record{Operator: 1, Batch: 1, Name: h.lanes.Tip(1, 1).Name}
	h.name(deadEnd, 2)
	var failure error
	if h.name(tip, 3, 4, 5); h.Backing(h.id) != Decided {
		failure = errors.New("five have said yes, and the receipt waits for the close")
	}
	knownbug.Shows(t, failure)
	if h.name(tip, 6); h.Backing(h.id) != Decided {
		t.Error("a sixth operator brings no receipt either")
	}
}

func TestWhichYesesAreEchoed(t *testing.T) {
	echoes := func(h *hearing) (dates []int64) {
		for link := h.lanes.Tip(1, h.signer.next()+1); link != nil; link = link.Up {
			dates = append(dates, slices.Repeat([]int64{link.Checked}, len(link.Yes))...)
		}
		return dates
	}
	base := policy.Policy{Period: 10 * time.Second}

	h := newHearing(t, base)
	date := h.clock.Add(-time.Minute)
	h.loseDisk(date)
	h.writer.echoed = nil // as after a restart
	h.settle()
	h.Node.checks.say(lanetest.Request(0, 2).ID(h.Policy), request.Verdict{Checked: date.Unix() + 1})
	if h.settle(); !slices.Equal(echoes(h), []int64{date.Unix() + 1, date.Unix()}) {
		t.Errorf("two yeses are echoed with the dates %v", echoes(h))
	}
	if h.publish(h.Policy.Members()); h.writer.echoed != nil {
		t.Error("the forked lane stays in memory")
	}

	h = newHearing(t, base)
	h.Node.checks.say(h.id, request.Verdict{})
	if h.settle(); len(echoes(h)) > 0 {
		t.Error("a lane with no fork is echoed")
	}

	h = newHearing(t, base)
	if h.loseDisk(h.clock.Add(-8 * time.Hour)); len(echoes(h)) > 0 {
		t.Error("a yes that is too old is echoed")
	}

	x := newTheft(t, 1, policytest.Keys(1, 0), policytest.Keys(1, 1))
	x.publish(x.Policy.Members())
	h = &hearing{theft: x}
	if h.loseDisk(h.clock); len(echoes(h)) > 0 {
		t.Error("a yes of the old keys is echoed with the new")
	}
}
