package node

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// brokenReceipt has both of a request's cuts read some operators' lanes. It fails if the door
// would give a receipt now, and the request is then rejected for want of verdicts.
func (h *hearing) brokenReceipt(lanes policy.Set) error {
	backed := h.Backing(h.id) == Decided
	h.publish(lanes)
	h.publish(lanes)
	if o, _ := h.signer.history.Last().Find(h.id); backed && h.Backing(h.id) == Lapsed {
		return fmt.Errorf("after its receipt, it is rejected with the yeses of %v and %d noes", o.Yes, len(o.No))
	}
	return nil
}

// Operators 6 and 7 show their yeses to the door alone. The door is cut off, or its clock is slow and the others have reported.
func TestKnownBugThreeOfSevenYesesMissTheCut(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	for _, operator := range []int{1, 6, liar} {
		h.pass(lane.Record{Operator: operator})
	}
	knownbug.Shows(t, h.brokenReceipt(h.Policy.Members()&^(only(1)|only(6)|only(liar))))
}

func TestKnownBugABackdatedYesEndsInAShortOutage(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	h.name(h.pass(lane.Record{Operator: liar, Checked: h.witnesses.horizonOf(0)}), 2, 3, 4, 5)
	h.late = 26*time.Minute + tally.Lead
	knownbug.Shows(t, h.brokenReceipt(h.Policy.Members()))
}

// Two honest operators say no, and the liar's no is in a fork that no report names.
func TestKnownBugAForkedNoEndsTheChecks(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	h.setSockets(1000)
	h.forged = lanetest.Request(0, 2) // Nobody has passed this one.
	h.id = h.forged.ID(h.Policy)
	h.offer(0, 2, 3, 4, 5, 6)
	no := []lane.Refusal{{ID: h.id, Verdict: request.Verdict{Problem: request.Unauthorized, Final: true}}}
	for _, operator := range []int{2, 3, liar} {
		h.write(lane.Record{Operator: operator, No: no})
	}
	failure := h.brokenReceipt(h.Policy.Members() &^ only(liar))
	if slices.ContainsFunc(h.checks, func(c *Check) bool { return c.ID == h.id }) {
		failure = nil
	}
	knownbug.Shows(t, failure)
}

func TestKnownBugAForkedYesMakesANeededCheckSpare(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	h.setSockets(1000)
	h.settle()
	h.write(lane.Record{Operator: liar, Checked: h.clock.Unix()})
	followed := h.tips[[2]uint64{liar, 0}]
	delete(h.tips, [2]uint64{liar, 0})
	h.pass(lane.Record{Operator: liar})
	h.name(followed, 2, 3, 4, 5)
	var failure error
	if slot, _ := h.lanes.Find(h.id); h.Backing(h.id) == Undecided && h.Node.checks.at(slot).Need() == Spare {
		failure = errors.New("the request needs this operator's yes, and its check waits behind all urgent ones")
	}
	knownbug.Shows(t, failure)
}

// Operators 6 and 7 are down. The door has lost its disk, and only operator 2 has the record that it wrote before.
func TestKnownBugALostDiskAndABareQuorumGiveNoReceipt(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	deadEnd := lanetest.Record(h.Policy, nil, lane.Record{Operator: 1, Checked: h.clock.Unix()})
	live := h.pass(lane.Record{Operator: 1})
	h.Receive(2, &message.Message{Body: deadEnd})
	h.name(deadEnd, 2)
	h.name(live, 3, 4, 5)
	var failure error
	if slot, _ := h.lanes.Find(h.id); h.lanes.At(slot).Yes.Len() == h.Policy.Quorum && h.Backing(h.id) != Decided {
		failure = errors.New("five have said yes, and the receipt waits for the close")
	}
	knownbug.Shows(t, failure)
}
