package node

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A hearing is a request that five hold and operators 2 to 5 have passed. The fifth yes is the liar's.
type hearing struct {
	*theft
	honest []*lane.Record
	ahead  time.Duration // the peers' clocks, of this operator's
}

// newHearing makes one in batch 0. With changes, window 0 has them, and the request is of batch 1:
// its last chance is their first batch.
func newHearing(t *testing.T, base policy.Policy, changes ...policytest.Change) *hearing {
	p, keys := policytest.New(base, 7)
	x := &theft{stage: stageOf(t, p, message.NewKeyring(1, keys[0])), tips: map[[2]uint64]*lane.Record{}, decided: nothing}
	if x.recover(); len(changes) > 0 {
		x.write(lane.Record{Operator: 2, Amendment: policytest.Amendment(p, changes...).Marshal()})
		x.publish(p.Members())
	}
	batch := x.signer.next()
	x.forged = lanetest.Request(batch, 1)
	x.id = x.forged.ID(p)
	x.offer(batch, 2, 3, 4, 5, 6)
	h := &hearing{theft: x}
	for operator := 2; operator <= 5; operator++ {
		h.honest = append(h.honest, h.pass(lane.Record{Operator: operator, Batch: batch}))
	}
	return h
}

func (h *hearing) pass(c lane.Record) *lane.Record {
	c.Yes = []request.ID{h.id}
	h.write(c)
	return h.tips[[2]uint64{uint64(c.Operator), c.Batch}]
}

// fork starts the liar's lane 0 again, with a no in place of any yes.
func (h *hearing) fork(length int) *lane.Record {
	delete(h.tips, [2]uint64{liar, 0})
	for range length {
		h.write(lane.Record{Operator: liar, No: []lane.Refusal{{ID: h.id, Verdict: request.Verdict{Problem: request.Unauthorized, Final: true}}}})
	}
	return h.tips[[2]uint64{liar, 0}]
}

// name has some peers' heartbeats name the honest yeses and a record of the liar. This operator's own follows.
func (h *hearing) name(last *lane.Record, peers ...int) {
	var tips []message.Tip
	for _, c := range append([]*lane.Record{last}, h.honest...) {
		tips = append(tips, message.Tip{Operator: c.Operator, Batch: c.Batch, Name: c.Name})
	}
	for _, peer := range peers {
		h.Receive(peer, &message.Message{Body: &message.Heartbeat{Tips: tips, Clock: h.clock.Add(h.ahead)}})
	}
	h.Tick(h.clock.Add(h.pace.gossip))
	h.settle()
}

// carryLiars has the first cut take the liar's yes and miss operator 5's, which is then named.
func (h *hearing) carryLiars(checked int64) {
	h.pass(lane.Record{Operator: liar, Checked: checked})
	h.publish(h.Policy.Members() &^ only(5))
	h.name(h.honest[3], 2, 3, 4, 5)
}

func TestWhichYesesBackAReceipt(t *testing.T) {
	yes := lane.Record{Operator: liar}
	for name, c := range map[string]struct {
		want Backing
		play func(*hearing)
	}{
		"five have named them": {Decided, func(h *hearing) { h.name(h.pass(yes), 2, 3, 4, 5) }},
		"four have":            {Undecided, func(h *hearing) { h.name(h.pass(yes), 2, 3, 4) }},
		"six yeses":            {Undecided, func(h *hearing) { h.pass(yes); h.pass(lane.Record{Operator: 6}) }},
		"seven yeses, and nobody has named them": {Undecided, func(h *hearing) {
			for _, operator := range []int{1, 6, liar} {
				h.pass(lane.Record{Operator: operator})
			}
		}},
		"one has named a fork": {Undecided, func(h *hearing) {
			h.name(h.pass(yes), 2, 3, 4)
			h.name(h.fork(2), 5)
		}},
		"the liar's is too old for the cut": {Undecided, func(h *hearing) {
			h.name(h.pass(lane.Record{Operator: liar, Checked: h.clock.Add(ageMargin + 5*time.Second - tally.MaxAge).Unix()}), 2, 3, 4, 5)
		}},
		"they are named after the last close": {Undecided, func(h *hearing) {
			h.Tick(h.Policy.Close(1))
			h.name(h.pass(yes), 2, 3, 4, 5)
		}},
		"by this operator's clock alone they are": {Undecided, func(h *hearing) {
			h.Tick(h.Policy.Close(1))
			h.ahead = -h.Policy.Period
			h.name(h.pass(yes), 2, 3, 4, 5, 6)
		}},
		"by the peers' clocks they are": {Undecided, func(h *hearing) {
			h.ahead = 2 * h.Policy.Period
			h.name(h.pass(yes), 2, 3, 4, 5)
		}},
		"by one peer's clock they are": {Undecided, func(h *hearing) {
			last := h.pass(yes)
			h.ahead = 2 * h.Policy.Period
			h.name(last, 2)
			h.ahead = 0
			h.name(last, 3, 4, 5)
		}},
		"a clock is ahead by less": {Decided, func(h *hearing) {
			h.ahead = h.Policy.Period
			h.name(h.pass(yes), 2, 3, 4, 5)
		}},
		"one names a record of another lane": {Undecided, func(h *hearing) {
			noes, other := h.fork(2), h.pass(lane.Record{Operator: liar, Batch: 1})
			h.Receive(6, &message.Message{Body: &message.Heartbeat{Tips: []message.Tip{{Operator: liar, Name: other.Name}}}})
			h.name(noes, 2, 3, 4, 5)
		}},
		"the liar's is carried":              {Decided, func(h *hearing) { h.carryLiars(0) }},
		"it is carried, and will be too old": {Undecided, func(h *hearing) { h.carryLiars(h.witnesses.horizonOf(1) - 1) }},
		"the peers are always ahead": {Decided, func(h *hearing) {
			h.name(lanetest.Record(h.Policy, h.fork(1), lane.Record{Operator: liar, Yes: []request.ID{h.id}}), 2, 3, 4, 5)
			h.name(lanetest.Record(h.Policy, h.pass(yes), yes), 2, 3, 4, 5)
		}},
		"it comes at the last chance": {Decided, func(h *hearing) {
			h.publish(h.Policy.Members())
			h.honest = nil
			h.name(h.pass(lane.Record{Operator: liar, Batch: 1}), 2, 3, 4, 5)
		}},
		"it comes in a lane after that": {Undecided, func(h *hearing) {
			h.publish(h.Policy.Members())
			h.name(h.pass(lane.Record{Operator: liar, Batch: 2}), 2, 3, 4, 5)
		}},
	} {
		h := newHearing(t, policy.Policy{Period: 10 * time.Second})
		if c.play(h); h.Backing(h.id) != c.want {
			t.Errorf("%s: got %v, want %v", name, h.Backing(h.id), c.want)
		}
	}
}

// Each play backs a receipt, unless the liar's keys end before the request's last chance.
func TestNoReceiptOnKeysThatEnd(t *testing.T) {
	yes, rotate := lane.Record{Operator: liar, Batch: 1}, []policytest.Change{policytest.Rotate(liar)}
	for name, c := range map[string]struct {
		changes []policytest.Change
		play    func(*hearing)
	}{
		"named after the first close": {rotate, func(h *hearing) {
			h.Tick(h.Policy.Close(1))
			h.name(h.pass(yes), 2, 3, 4, 5)
		}},
		"carried, and said again to the door alone": {rotate, func(h *hearing) {
			h.pass(yes)
			h.publish(h.Policy.Members() &^ only(5))
			h.pass(lane.Record{Operator: liar, Batch: 2})
			h.name(h.honest[3], 2, 3, 4, 5)
		}},
		"one of seven": {[]policytest.Change{policytest.Evict(liar), policytest.Admit(8)}, func(h *hearing) {
			h.Tick(h.Policy.Close(1))
			for _, operator := range []int{1, 6} {
				h.pass(lane.Record{Operator: operator, Batch: 1})
			}
			h.name(h.pass(yes), 2, 3, 4, 5)
		}},
	} {
		for want, changes := range map[Backing][]policytest.Change{Undecided: c.changes, Decided: {policytest.Rotate(6)}} {
			h := newHearing(t, policy.Policy{Period: 10 * time.Second}, changes...)
			if c.play(h); h.Backing(h.id) != want {
				t.Errorf("%s: got %v, want %v", name, h.Backing(h.id), want)
			}
		}
	}
}

// breaksReceipt has both of a request's cuts read some operators' lanes. It reports whether
// the door would give a receipt now, and the request is then rejected for want of verdicts.
func (h *hearing) breaksReceipt(lanes policy.Set) bool {
	backed := h.Backing(h.id) == Decided
	h.publish(lanes)
	h.publish(lanes)
	return backed && h.Backing(h.id) == Lapsed
}

// Operators 6 and 7 show their yeses to the door alone. The door is cut off, or its clock is slow and the others have reported.
func TestThreeOfSevenYesesThatMissTheCutBreakNoReceipt(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	for _, operator := range []int{1, 6, liar} {
		h.pass(lane.Record{Operator: operator})
	}
	if h.breaksReceipt(h.Policy.Members() &^ (only(1) | only(6) | only(liar))) {
		t.Error("the request is rejected after its receipt")
	}
}

// The liar gives its yes the oldest date that backs a receipt.
func TestABackdatedYesOutlastsAnOutage(t *testing.T) {
	for period, outage := range map[time.Duration]time.Duration{
		10 * time.Second: 7 * time.Hour, time.Hour: 3 * time.Hour, 2 * time.Hour: 20 * time.Minute,
	} {
		h := newHearing(t, policy.Policy{Period: period})
		if h.name(h.pass(lane.Record{Operator: liar, Checked: h.witnesses.horizonOf(0)}), 2, 3, 4, 5); h.Backing(h.id) != Decided {
			t.Errorf("with a period of %v, there is no receipt", period)
		}
		if h.late = outage + tally.Lead; h.breaksReceipt(h.Policy.Members()) {
			t.Errorf("with a period of %v, the request is rejected after an outage of %v", period, outage)
		}
	}
}

// An honest yes can then be as old as the liar's.
func TestKnownBugABackdatedYesEndsInAShortOutageIfRequestsLiveLong(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: time.Hour, Lifetime: 7})
	h.name(h.pass(lane.Record{Operator: liar, Checked: h.witnesses.horizonOf(0)}), 2, 3, 4, 5)
	var failure error
	if h.late = 26*time.Minute + tally.Lead; h.breaksReceipt(h.Policy.Members()) {
		failure = errors.New("the request is rejected after an outage of 26 minutes")
	}
	knownbug.Shows(t, failure)
}

// An ACME order may be checked as its batch t opens, and have its last chance in batch t+k, by the k of batch t.
func TestTheOldestHonestYesBacksAReceipt(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 30 * time.Minute, Lifetime: 7}, func(p *policy.Policy) { p.Lifetime = 3 })
	for batch := range uint64(8) {
		oldest := h.Policy.Opening(batch).Add(-dateSpread)
		if h.witnesses.horizonOf(batch+h.newest.At(batch).Lifetime) > oldest.Unix() {
			t.Errorf("in batch %d, a yes of %v backs none", batch, oldest)
		}
	}
	if got := h.Policy.Close(9).Sub(time.Unix(h.witnesses.horizonOf(9), 0)); got != 150*time.Minute {
		t.Errorf("once the long lifetime has ended, a yes may be %v old", got)
	}
}

func TestALongerForkHidesNoYesFromAReport(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	h.pass(lane.Record{Operator: liar})
	h.fork(3)
	h.publish(h.Policy.Members())
	if o, _ := h.signer.history.Last().Find(h.id); o.State != tally.Included {
		t.Errorf("it has the yeses of %v, and %d noes", o.Yes, len(o.No))
	}
}

// The clients of 0c3b93c and e9294e5 count only requests with receipts towards their three tries.
func TestKnownBugAReleasedClientNeverLearnsOfTwoNoes(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	for _, operator := range []int{1, 6} { // The seventh is down.
		h.write(lane.Record{Operator: operator, No: []lane.Refusal{{ID: h.id, Verdict: request.Verdict{Problem: request.Unauthorized, Final: true}}}})
	}
	failure := errors.New("the door never gives a receipt, so the client makes new requests until its timeout")
	for range 3 {
		if h.Backing(h.id) == Decided {
			failure = nil
		}
		h.publish(h.Policy.Members())
	}
	knownbug.Shows(t, failure)
}
