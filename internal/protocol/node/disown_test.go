package node

import (
	"slices"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A theft is operator 1, whose keys window 0 replaces, and a thief who has the old ones.
// Nobody has shown control of the name in forged.
type theft struct {
	*stage
	forged *request.Request
	id     request.ID
	tips   map[[2]uint64]*lane.Record // by operator and batch
	checks []*Check                   // of forged, not yet answered
	said   bool                       // yes to it, with the new keys

	decided func()        // is called between a decision and its publication
	late    time.Duration // how long after its close a cut is dated
}

func newTheft(t *testing.T, batch uint64, keys ...message.Keys) *theft {
	p, _ := policytest.New(policy.Policy{Period: 10 * time.Second, Lifetime: 3}, 7)
	x := &theft{stage: stageOf(t, p, message.NewKeyring(1, keys...)), forged: lanetest.Request(batch, 1), tips: map[[2]uint64]*lane.Record{}}
	x.id, x.decided = x.forged.ID(p), nothing
	x.recover()
	x.setSockets(1000)
	x.write(lane.Record{Operator: 2, Amendment: policytest.Amendment(p, policytest.Rotate(1)).Marshal()})
	return x
}

func (x *theft) write(c lane.Record) {
	at := [2]uint64{uint64(c.Operator), c.Batch}
	x.tips[at] = lanetest.Record(x.newest.At(c.Batch), x.tips[at], c)
	x.Receive(liar, &message.Message{Body: x.tips[at], Revision: x.newest.Revision()})
}

// offer brings the request in a parcel that some operators hold.
func (x *theft) offer(batch uint64, holders ...int) {
	body, _ := lane.Pack(liar, batch, x.clock, []*request.Request{x.forged})
	m := x.parse(message.Join(message.Parcel, body))
	x.Receive(liar, m)
	for _, operator := range holders {
		x.write(lane.Record{Operator: operator, Batch: batch, Holds: []lane.ParcelRef{m.Body.(*message.Unpacked).Ref()}})
	}
}

// report closes the operator's lane of a batch.
func (x *theft) report(batch uint64) { x.closer.keepReport(&lane.Report{Operator: 1, Batch: batch}) }

func (x *theft) settle() {
	for range 10 {
		x.Tick(x.clock.Add(20 * time.Millisecond))
		for _, p := range x.peers.all {
			p.heard = x.now
		}
		ready := x.Advance()
		if ready.Err != nil {
			x.t.Fatal(ready.Err)
		}
		x.checks = append(x.checks, ready.Checks...)
		for _, task := range ready.Tasks {
			if proof, ok := task.(*Prove); ok {
				proof.Requests = []*request.Request{x.forged} // as the disk has it
			}
			x.perform(task)
		}
		for _, send := range ready.Sends {
			if kind, _, _ := message.Split(send.Raw); kind == message.Record {
				c := x.parse(send.Raw).Body.(*lane.Record)
				x.said = x.said || c.Batch >= policy.Delay && slices.Contains(c.Yes, x.id)
			}
		}
	}
}

// publish has the next batch decided from some operators' lanes, and signed by five peers.
func (x *theft) publish(lanes policy.Set) {
	n := x.signer.next()
	in := x.closer.tallyInput(slices.DeleteFunc(x.lanes.reportable(), func(l *lane.Link) bool { return !lanes.Has(l.Operator) }))
	in.Format, in.Time = window.Format2, x.Policy.Close(n).Add(x.late).Unix()
	result := tally.Run(in, &tally.Cache{})
	x.lanes.MarkTallied(result.Tallied)
	x.decide(&message.Decision{Window: result.Window, Policy: result.Policy}, x.signer.history.With(x.Policy, result.Outcomes))
	for number := 2; number <= 6; number++ {
		signature, err := window.Sign(x.newest, result.Window, number, policytest.Keys(number, 0).Cosign, x.clock)
		if err != nil {
			x.t.Fatal(err)
		}
		x.signer.add(signature)
	}
	x.decided()
	x.Tick(x.Policy.Close(n))
	x.settle()
}

// validate passes every check of CAA alone, as the validator would. The operator must then
// have said no yes, and have asked for the challenge.
func (x *theft) validate() {
	x.t.Helper()
	x.settle()
	for _, c := range x.checks {
		if c.CAAOnly {
			x.Verdict(c, request.Verdict{Checked: x.clock.Unix()})
		}
	}
	for x.settle(); x.signer.next() < policy.Delay; {
		x.publish(x.Policy.Members())
	}
	challenged := slices.ContainsFunc(x.checks, func(c *Check) bool { return !c.CAAOnly && c.Need() != Unwanted })
	if x.said || !challenged {
		x.t.Errorf("with its new keys, the operator has said yes: %t, and tries the challenge: %t", x.said, challenged)
	}
}

func TestNewKeysBuildOnNoYesOfTheOld(t *testing.T) {
	const everyone, ancient = ^policy.Set(0), 1
	old, renewed := policytest.Keys(1, 0), policytest.Keys(1, 1)
	yes := func(x *theft, operator int, batch uint64, date int64) {
		x.lanes.Horizon = 0 // as in a recovery, when a yes of any age is taken
		x.write(lane.Record{Operator: operator, Batch: batch, Yes: []request.ID{x.id}, Checked: date})
	}

	t.Run("an old yes to a request that comes later", func(t *testing.T) {
		const later = 5
		x := newTheft(t, later, old, renewed)
		x.offer(0)
		yes(x, 1, 1, ancient)
		for x.signer.next() < later {
			x.publish(everyone)
		}
		x.offer(later, 2, 3, 4)
		yes(x, liar, later, x.clock.Unix())
		x.validate()
	})

	for name, reportsFirst := range map[string]bool{"a renewal that ends": false, "a renewal that would begin": true} {
		t.Run(name+" after the last report of the old keys", func(t *testing.T) {
			x := newTheft(t, 1, old, renewed)
			x.publish(everyone)
			yes(x, 1, 1, ancient)
			yes(x, liar, 1, x.clock.Unix())
			x.offer(1, 2, 3, 4)
			if reportsFirst {
				x.report(1)
			}
			x.Node.checks.yes.urgent = true // It looks at the dates now.
			x.settle()
			if !reportsFirst {
				x.report(1)
			}
			x.validate()
		})
	}

	t.Run("a yes that is to be said again when the old keys are lost", func(t *testing.T) {
		x := newTheft(t, 0, renewed)
		x.offer(0, 2, 3, 4, 5, 6)
		yes(x, 1, 0, x.clock.Unix())
		yes(x, liar, 0, x.clock.Unix())
		x.publish(everyone &^ only(1))
		x.report(1)
		x.settle()
		if x.said {
			t.Error("the operator has said the thief's yes with its new keys")
		}
	})

	t.Run("a yes that would be said again after a restart", func(t *testing.T) {
		x := newTheft(t, 0, old, renewed)
		x.offer(0, 2, 3, 4, 5, 6)
		yes(x, 1, 0, x.clock.Unix())
		x.decided = func() { x.report(1) } // Its report is back from the disk.
		if x.publish(everyone &^ only(1)); x.said {
			t.Error("the operator has said the thief's yes with its new keys")
		}
	})
}

func TestNoYesFollowsTheLastReportOfTheOldKeys(t *testing.T) {
	x := newTheft(t, 0, policytest.Keys(1, 0), policytest.Keys(1, 1))
	x.offer(0, 2, 3, 4, 5, 6)
	x.publish(x.Policy.Members())
	x.report(1)
	x.Node.checks.say(x.id, request.Verdict{})
	if x.writer.flush(); x.lanes.Tip(1, 2) == nil || len(x.lanes.Tip(1, 2).Yes) != 1 {
		t.Error("the yes is in a lane that its request's next cut will not count")
	}
}
