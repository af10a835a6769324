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
)

func TestNoReportOrRenewalWithoutAQuorumAtWork(t *testing.T) {
	for recovering, acts := range map[int]bool{2: true, 3: false} {
		x := newTheft(t, 0, policytest.Keys(1, 0))
		for _, p := range x.peers.all[:recovering] {
			p.heartbeat.Recovering = true
		}
		x.offer(0, 2, 3, 4)
		x.write(lane.Record{Operator: 1, Yes: []request.ID{x.id}, Checked: x.clock.Unix()})
		x.Tick(x.clock.Add(tally.MaxAge))
		x.settle()
		renews := slices.ContainsFunc(x.checks, func(c *Check) bool { return c.CAAOnly })
		x.Tick(x.clock.Add(time.Minute))
		x.settle()
		if reports := x.closer.hasReported(); renews != acts || reports != acts {
			t.Errorf("with %d peers recovering, it renews: %t, and reports: %t", recovering, renews, reports)
		}
	}
}

func TestWhatSpendsTheBudget(t *testing.T) {
	for name, c := range map[string]struct {
		step, want time.Duration // of an hour after the close
		noQuorum   bool
	}{
		"waiting":      {step: time.Second, want: time.Hour},
		"a slow loop":  {step: 10 * time.Second, want: time.Hour},
		"a long pause": {step: time.Hour, want: 30 * time.Second},
		"an outage":    {step: time.Second, noQuorum: true},
	} {
		s := newStage(t, policy.Policy{})
		p := s.closer.patience
		s.peers.atWork = !c.noQuorum
		for since := time.Duration(0); since <= time.Hour; since += c.step {
			s.Tick(s.Policy.Close(0).Add(since))
			p.spend(true)
		}
		if p.spent != c.want {
			t.Errorf("%s spends %v, want %v", name, p.spent, c.want)
		}
		s.decideAsItStands() // The next batch has closed as well.
		if p.spend(false); p.spent != c.want {
			t.Errorf("%s: an overdue batch refills the budget", name)
		}
		s.decideAsItStands()
		if p.spend(false); p.spent != 0 {
			t.Errorf("%s: a batch that is on time begins with %v spent", name, p.spent)
		}
	}
}

func TestALongOutageRefillsTheBudget(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		for outage, refills := range map[time.Duration]bool{9 * time.Minute: false, 11 * time.Minute: true} {
			s := newStage(t, policy.Policy{})
			p := s.closer.patience
			s.peers.atWork = true
			for i := range 30 {
				s.Tick(s.Policy.Close(0).Add(time.Duration(i) * time.Second))
				p.spend(true)
			}
			if p.spend(false); restarts {
				p.spent, p.lastWait = 0, 0
			}
			s.Tick(s.clock.Add(outage))
			if p.spend(true); (p.spent == 0) != refills {
				t.Errorf("after %v, with a restart %t, %v is spent", outage, restarts, p.spent)
			}
		}
	}
}

// A request on its last chance has four yeses and a no, and needs one of two operators that are down.
func TestASecondOutageGetsItsOwnPatience(t *testing.T) {
	for name, c := range map[string]struct {
		gap                 time.Duration
		restarts, hasQuorum bool
		waits               int // patiences, of five tries
	}{
		"an outage":      {gap: 5 * time.Minute, waits: 4},
		"with a restart": {gap: 5 * time.Minute, restarts: true, waits: 4},
		"a blip":         {gap: 5 * time.Second, waits: 1},
		"no outage":      {gap: 5 * time.Minute, hasQuorum: true, waits: 1},
	} {
		h := newHearing(t, policy.Policy{})
		h.write(lane.Record{Operator: 1, No: []lane.Refusal{{ID: h.id, Verdict: request.Verdict{Problem: request.Unauthorized, Final: true}}}})
		h.publish(h.Policy.Members())
		p, waited := h.closer.patience, time.Duration(0)
		h.Tick(h.Policy.Close(1))
		for range 5 {
			h.peers.atWork = true
			for h.peers.resume(); ; waited += time.Second {
				for _, peer := range h.peers.all[:4] {
					peer.heard = h.now
				}
				if p.spend(true); !p.holdsBack() {
					break
				}
				h.Tick(h.clock.Add(time.Second))
			}
			h.peers.atWork = c.hasQuorum
			if p.spend(false); c.restarts {
				p.spent, p.forgiven, p.lastWait = 0, 0, 0
			}
			h.Tick(h.clock.Add(c.gap))
		}
		if want := time.Duration(c.waits) * h.Policy.Patience; (waited - want).Abs() > 10*time.Second {
			t.Errorf("%s: it waited for %v, want %v", name, waited, want)
		}
	}
}

func TestOnlyVerdictsFollowAReportInItsLane(t *testing.T) {
	h := newHearing(t, policy.Policy{Period: 10 * time.Second})
	h.setSockets(1000)
	h.publish(h.Policy.Members())
	h.Tick(h.Policy.Close(1).Add(-time.Second))
	h.report(1)
	body, _ := lane.Pack(1, 1, h.clock, []*request.Request{lanetest.Request(1, 2)})
	h.Offer(h.parse(message.Join(message.Parcel, body)))
	h.Node.checks.say(h.id, request.Verdict{})
	h.writer.flush()
	if tip := h.lanes.Tip(1, 1); tip == nil || len(tip.Yes) != 1 || len(tip.Parcels) != 0 {
		t.Errorf("the lane ends with %+v", tip)
	}
}

func TestANoteOfTheBudgetHoldsForItsOwnBatch(t *testing.T) {
	for batch, want := range []time.Duration{0, time.Minute} {
		s := newStage(t, policy.Policy{})
		p := s.closer.patience
		p.noted, s.peers.atWork = message.Wait{Batch: uint64(batch), Spent: time.Minute, At: s.Policy.Close(1).Unix()}, true
		s.decideAsItStands()
		s.Tick(s.Policy.Close(1))
		if p.spend(true); p.spent != want {
			t.Errorf("with a note for batch %d, batch 1 begins with %v spent", batch, p.spent)
		}
	}
}

// A request on its last chance has five verdicts, and needs this operator's yes. The quorum is never lost.
func TestPatienceStartsWhenThisOperatorResumes(t *testing.T) {
	pass := func(h *hearing, until time.Time) {
		for h.clock.Before(until) {
			h.settle()
		}
	}
	for name, c := range map[string]struct {
		waits  bool
		outage func(h *hearing, until time.Time)
	}{
		"no outage": {false, pass},
		"a pause":   {true, (*hearing).Tick},
		"a recovery": {true, func(h *hearing, until time.Time) {
			h.peers.confirmed = 0
			pass(h, until)
			for _, p := range h.peers.all {
				p.confirmed = 1
			}
		}},
	} {
		h := newHearing(t, policy.Policy{Period: 10 * time.Second})
		h.write(lane.Record{Operator: 6, No: []lane.Refusal{{ID: h.id, Verdict: request.Verdict{Problem: request.Unauthorized, Final: true}}}})
		h.publish(h.Policy.Members())
		c.outage(h, h.Policy.Close(1))
		if h.settle(); h.closer.patience.holdsBack() != c.waits {
			t.Errorf("after %s it waits: %t", name, !c.waits)
		}
		if pass(h, h.clock.Add(h.Policy.Patience+time.Second)); h.closer.patience.holdsBack() {
			t.Errorf("after %s it waits for longer than the patience", name)
		}
	}
}
