package node

import (
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// amended returns p as window 0 would amend it.
func amended(t *testing.T, p *policy.Policy, changes ...policytest.Change) *policy.Policy {
	next, err := p.Amend(policytest.Amendment(p, changes...), 0)
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestTakesNoParcelThatARestartCouldNotRead(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.amender.learn(amended(t, s.Policy, policytest.Evict(7), policytest.Admit(8)))
	for sender, want := range map[int]bool{2: true, 8: false} {
		body, _ := lane.Pack(sender, 2, time.UnixMicro(1), []*request.Request{lanetest.Request(2, sender)})
		m, err := message.Parse(s.newest, message.Join(message.Parcel, body))
		if err != nil {
			t.Fatal(err)
		}
		if s.Receive(sender, m); (s.lanes.Parcel(m.Body.(*message.Unpacked).Name) != nil) != want {
			t.Errorf("before window 0 is decided, a parcel of operator %d is taken: %t", sender, !want)
		}
	}
}

// The keys that an amendment has retired could agree on a batch without it.
func TestDecidesNoWindowThatLeavesOutARecordedAmendment(t *testing.T) {
	for _, recorded := range []bool{false, true} {
		s := newStage(t, policy.Policy{Period: time.Second})
		s.recover()
		if recorded {
			s.amender.learn(amended(t, s.Policy, policytest.Evict(7)))
		}
		cut := lanetest.Cut(0, 2, 3, 4, 5, 6)
		s.Tick(s.Policy.Close(0))
		s.Receive(2, &message.Message{Body: cut})
		candidate, _ := s.closer.evaluate(cut.Name(s.Policy))
		s.run(time.Second, nothing)

		var precommits agree.Votes
		for _, r := range cut {
			value := agree.Value{Cut: candidate.name, Window: candidate.window}
			precommits = append(precommits, &agree.Vote{Operator: r.Operator, Step: agree.Precommit, Value: value})
		}
		s.Receive(2, &message.Message{Body: precommits})
		if s.run(time.Second, nothing); (s.signer.head == nil) != recorded {
			t.Errorf("the amendment is known: %t; the window without it is decided: %t", recorded, s.signer.head != nil)
		}
	}
}

func TestTakesNoChainThatRivalsItsPolicy(t *testing.T) {
	for evicted, want := range map[int]int{7: 1, 6: 0} {
		ca := policytest.NewCA(policy.Policy{})
		s := stageOf(t, amended(t, ca.Policy, policytest.Evict(7)), message.NewKeyring(1, policytest.Keys(1, 0)))
		ca.Amend([]policytest.Change{policytest.Evict(evicted)})
		if s.Follow(ca.View()[0].Chain(ca.Policy)); s.amender.chain.Len() != want {
			t.Errorf("after a chain that evicts operator %d, it has %d records to teach and publish, want %d", evicted, s.amender.chain.Len(), want)
		}
	}
}

// It would go on to batch n+2 under the keys that the amendment withdraws.
func TestSkipsToNoWindowWhoseAmendmentItLacks(t *testing.T) {
	s := newStage(t, policy.Policy{})
	next := amended(t, s.Policy, policytest.Evict(7))
	first := tally.Run(&tally.Input{Policy: s.Policy, Format: window.Format2, Cut: mtc.Hash{1}}, &tally.Cache{})
	first.Window.Amendment = next.RevisionHash()
	s.Receive(2, &message.Message{Body: &window.Signed{Window: first.Window}})
	for _, w := range ListWrites(first.Outcomes) {
		for _, has := range s.has {
			has[w.Name] = w.Raw
		}
	}
	if s.run(3*catchupGrace, nothing); s.catchup.ahead == nil || s.signer.head != nil {
		t.Fatalf("without the amendment, the window is awaited: %t, and decided: %t", s.catchup.ahead != nil, s.signer.head != nil)
	}
	s.amender.learn(next)
	if s.run(3*catchupGrace, nothing); s.signer.head == nil {
		t.Error("with the amendment, the window is not decided")
	}
}
