package node

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane/lanetest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// These guards matter only once agreement has failed, or this operator's own
// memory has, which the simulator's limit of f faults never allows.

// emptyBatch returns the decision of an empty batch after a history. Those with
// different cuts contradict each other.
func (s *stage) emptyBatch(after *window.Window, history tally.History, cut byte) (*message.Decision, tally.History) {
	in := &tally.Input{Policy: s.Policy, Cut: mtc.Hash{cut}, Window: after, Outcomes: history.Last()}
	result := tally.Run(in, &tally.Cache{})
	return &message.Decision{Window: result.Window}, history.With(s.Policy, result.Outcomes)
}

func TestSignsNothingThatContradictsItsRecord(t *testing.T) {
	for _, again := range []string{"the same batch", "the next batch of another log"} {
		s := newStage(t, policy.Policy{Period: time.Second})
		s.recover()
		s.decide(s.emptyBatch(nil, nil, 1))
		s.run(3*time.Second, nothing)

		other, history := s.emptyBatch(nil, nil, 2)
		if again != "the same batch" {
			other, history = s.emptyBatch(other.Window, history, 3)
		}
		s.decide(other, history)
		if err := s.step(); !errors.Is(err, ErrFork) || len(s.signed) != 1 || len(s.tasks) > 0 {
			t.Errorf("%s: signed %d windows, started %d tasks, and stopped with %v", again, len(s.signed), len(s.tasks), err)
		}
	}
}

// A step that sends anything syncs in any case, and the simulator has hardly any other.
func TestTheKeyIsAskedOnlyAfterTheRecord(t *testing.T) {
	s := newStage(t, policy.Policy{Period: time.Second})
	s.recover()
	s.clock = s.Policy.Close(0).Add(time.Second)
	s.takeReady()
	if err := s.signer.decide(s.emptyBatch(nil, nil, 1)); err != nil {
		t.Fatal(err)
	}
	s.signer.sign()
	if ready := s.takeReady(); len(ready.Tasks) != 1 || len(ready.Writes) != 1 {
		t.Errorf("%d signatures are asked for, after %d writes; want one of each", len(ready.Tasks), len(ready.Writes))
	}
}

func TestStopsWhenAQuorumComputedAnotherWindow(t *testing.T) {
	s := newStage(t, policy.Policy{Period: time.Second})
	s.recover()
	cut := lanetest.Cut(0, 2, 3, 4, 5, 6)
	var precommits agree.Votes
	for _, r := range cut {
		value := agree.Value{Cut: cut.Name(s.Policy), Window: mtc.Hash{1}}
		precommits = append(precommits, &agree.Vote{Operator: r.Operator, Step: agree.Precommit, Value: value})
	}
	s.Tick(s.Policy.Close(0))
	s.Receive(2, &message.Message{Body: cut})
	s.Receive(2, &message.Message{Body: precommits})
	var err error
	for i := 0; i < 10 && err == nil; i++ {
		err = s.step()
		for _, task := range s.tasks {
			s.perform(task)
		}
	}
	if !errors.Is(err, ErrDiverged) || len(s.signed) > 0 {
		t.Errorf("signed %d windows, and stopped with %v", len(s.signed), err)
	}
}

func TestAForkIsKeptAsEvidenceAndNotFollowed(t *testing.T) {
	quorum := func(d *message.Decision) *message.Message {
		signed := &window.Signed{Window: d.Window}
		for operator := 2; operator <= 6; operator++ {
			signed.Signatures = append(signed.Signatures, window.Signature{Operator: operator})
		}
		return &message.Message{Body: signed}
	}
	for _, length := range []int{1, 2, 3} { // of the other log; this operator's has 2
		s := newStage(t, policy.Policy{})
		own, history := s.emptyBatch(nil, nil, 1)
		own, history = s.emptyBatch(own.Window, history, 1)
		s.decide(own, history)
		s.Receive(2, quorum(own))
		s.run(time.Second, nothing)

		other, history := s.emptyBatch(nil, nil, 2)
		for range length - 1 {
			other, history = s.emptyBatch(other.Window, history, 2)
		}
		s.Receive(2, quorum(other))
		s.run(time.Second, nothing)
		if s.accused != 1 || s.catchup.ahead != nil {
			t.Errorf("a fork of %d batches: %d proofs are kept, and it is followed: %t", length, s.accused, s.catchup.ahead != nil)
		}
	}
}

func TestASlowClockHoldsASignatureBackOnlyUntilAQuorumHasSigned(t *testing.T) {
	s := newStage(t, policy.Policy{})
	s.recover()
	s.decide(s.emptyBatch(nil, nil, 1))
	for operator := 2; operator <= 6; operator++ {
		if s.run(time.Second, nothing); len(s.signed) > 0 {
			t.Fatalf("it signed before its close, after %d others", operator-2)
		}
		signature, err := window.Sign(s.Policy, s.signer.head.Window, operator, policytest.Keys(operator, 0).Cosign, s.Policy.Close(0))
		if err != nil {
			t.Fatal(err)
		}
		s.signer.receiveSignature(operator, signature)
	}
	if s.run(time.Second, nothing); len(s.signed) != 1 {
		t.Errorf("after five others, it signed %d windows", len(s.signed))
	}
}
