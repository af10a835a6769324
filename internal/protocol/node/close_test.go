package node

import (
	"testing"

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
