package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

func TestCutLeavesOutAnOperatorCaughtLying(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.recover()
	expect := func(when string, want bool, reporters ...int) {
		t.Helper()
		for _, r := range lanetest.Cut(0, reporters...) {
			s.Receive(r.Operator, &message.Message{Body: r})
		}
		s.closer.agree()
		name, _ := s.closer.Cut()
		if cut := s.closer.candidate(name).reports; len(cut) != s.Policy.Quorum || cut.Reporters().Has(liar) != want {
			t.Errorf("%s, the cut is of %v", when, cut.Reporters())
		}
	}
	expect("at first", true, liar, 2, 3, 4, 5)
	for fork := range byte(2) {
		s.Receive(liar, &message.Message{Body: lanetest.Record(s.Policy, nil, lane.Record{Operator: liar, Yes: []request.ID{{fork}}})})
	}
	expect("with a fork, and no report to spare", true)
	expect("with one to spare", false, 6)
}

func TestAReportWaitsOnlyForHonestOperatorsWhoAreBehind(t *testing.T) {
	for name, c := range map[string]struct {
		requests, holders, noes int
		progress                bool // a fifth yes comes each minute
		lastHold, recovering    bool // the third hold is seen only at the close
		want                    time.Duration
	}{
		"only liars hold it":     {requests: 1, holders: 2},
		"five have had their go": {requests: 1, holders: 3, noes: 1},
		"a liar holds it late":   {requests: 1, holders: 2, lastHold: true},
		"a recovery shows holds": {requests: 1, holders: 2, lastHold: true, recovering: true, want: 2 * time.Minute},
		"the fifth is stuck":     {requests: 1, holders: 3, want: 2 * time.Minute},
		"the fifth catches up":   {requests: 4, holders: 3, progress: true, want: 4 * time.Minute},
		"the fifth crawls":       {requests: 20, holders: 3, progress: true, want: 8 * time.Minute},
	} {
		s := newStage(t, policy.Policy{})
		if s.peers.atWork = true; !c.recovering {
			s.recover()
		}
		tips := map[int]*lane.Record{}
		write := func(r lane.Record) {
			tips[r.Operator] = lanetest.Record(s.Policy, tips[r.Operator], r)
			s.Receive(r.Operator, &message.Message{Body: tips[r.Operator]})
		}
		p := s.offered(c.requests)
		for i := range 4 {
			write(lane.Record{Operator: 2 + i, Yes: p.IDs, Holds: []lane.ParcelRef{p.Ref()}[:min(1, max(c.holders-i, 0))]})
		}
		for range c.noes {
			write(lane.Record{Operator: liar, No: []lane.Refusal{{ID: p.IDs[0], Verdict: request.Refusal(request.DNS, 0, "")}}})
		}
		s.decideAsItStands()
		s.carry.open, s.carry.undecided = map[lane.Slot]lastOutcome{}, p.Slots
		for _, slot := range p.Slots {
			s.carry.open[slot] = lastOutcome{}
		}
		s.signer.signers = s.Policy.Members()
		s.Tick(s.Policy.Close(1))
		s.peers.resumedAt = time.Time{}
		if c.lastHold {
			write(lane.Record{Operator: liar, Holds: []lane.ParcelRef{p.Ref()}})
		}

		var waited time.Duration
		waits := func() bool {
			s.closer.patience.spend(true)
			return s.closer.patience.holdsBack()
		}
		for ; waited < time.Hour && waits(); s.Tick(s.Policy.Close(1).Add(waited)) {
			if waited += time.Second; c.progress && waited%time.Minute == 0 {
				write(lane.Record{Operator: 6, Yes: p.IDs[waited/time.Minute-1:][:1]})
			}
		}
		if waited != c.want {
			t.Errorf("%s: the report waits for %v, want %v", name, waited, c.want)
		}
	}
}
