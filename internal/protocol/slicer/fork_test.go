package slicer

import (
	"errors"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// signedBy returns a head with the signatures of some operators' first keys.
func (c *cast) signedBy(head window.Slice, operators ...int) *window.SignedSlice {
	signed := &window.SignedSlice{Slice: &head}
	for _, operator := range operators {
		signature, err := message.NewKeyring(operator, policytest.Keys(operator, 0)).SignSlice(c.founding, &head, c.clock)
		c.check(err)
		signed = signed.Merge(signature)
	}
	return signed
}

func TestASlicerStopsWhenAQuorumComputedAnotherHead(t *testing.T) {
	c := newCast(t, hourly, 4)
	machine, body := c.op(1).machine, &apply.Proposal{Rules: seal.CurrentRules, Number: 1, Time: c.clock}
	var precommits agree.Votes
	for operator := 2; operator <= 4; operator++ {
		precommits = append(precommits, &agree.Vote{Operator: operator, Slice: 1, Step: agree.Precommit, Value: agree.Value{Cut: body.Name(c.founding), Window: mtc.Hash{1}}})
	}
	machine.Receive(2, &message.Message{Body: body})
	machine.Receive(2, &message.Message{Body: precommits})
	if r := machine.Advance(); !errors.Is(r.Err, ErrDiverged) || len(r.Tasks) > 0 {
		t.Errorf("it starts %v, and stops with %v", r.Tasks, r.Err)
	}
}

func TestAForkIsKeptAsEvidenceAndNotFollowed(t *testing.T) {
	c := newCast(t, hourly, 4)
	own := *c.op(1).issue().Signed.Slice
	rival := own
	rival.Proposal[0]++
	c.forge(4, 1, message.SliceSigned, c.signedBy(rival, 2, 3, 4))
	if c.settle(); len(c.op(1).proofs) != 1 || *c.op(1).machine.headSigner.tip().Slice != own {
		t.Fatalf("it keeps %d proofs, and stands at %+v", len(c.op(1).proofs), c.op(1).machine.headSigner.tip().Slice)
	}
	if f, err := evidence.Check(c.founding, message.NewVerifier(), c.op(1).proofs[0]); err != nil || f.Operators != set(2, 3, 4) {
		t.Errorf("the proof shows %v, %v", f, err)
	}
}

// Operator 1 is asked first for everything. It boasts, answers nothing, and never stops talking.
func TestALiarCannotKeepAnOperatorFromCatchingUp(t *testing.T) {
	c := newCast(t, hourly, 4)
	c.op(4).crash()
	for range 3 {
		c.op(1).issue()
	}
	c.lose = func(from, to int, m *message.Message) bool {
		pulse, isPulse := m.Body.(*message.Pulse)
		if from == 1 && isPulse {
			pulse.Next, pulse.Published = pulse.Next+1000, pulse.Published+1000
		}
		return from == 1 && to == 4 && !isPulse
	}
	c.op(4).boot()
	for range 50 {
		c.forge(1, 4, message.SlicePulse, &message.Pulse{Stamp: message.Stamp{Boot: uint64(c.clock.UnixNano())}, Clock: c.clock})
		c.wait(50 * time.Millisecond)
	}
	if s := c.op(4).summary(); s.Recovering || s.Published != 3 {
		t.Errorf("it stands at %+v", s)
	}
}
