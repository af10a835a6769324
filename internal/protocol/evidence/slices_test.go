package evidence

import (
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestTwoHeadsForOneSliceConvictThoseWhoSignedBoth(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{Instant: true})
	ca.Format = window.Format3
	k := signers{policy: ca.Policy}
	signed := func(operators ...int) []byte {
		return message.Join(message.SliceSigned, ca.SignSlice(operators...).Marshal())
	}
	ca.Slice()
	first, head := signed(1, 2, 3, 4, 5), *ca.Last
	ca.Slice()
	second := signed(3, 4, 5, 6, 7)
	head.Proposal[0]++
	ca.Last = &head

	for _, proof := range [][]byte{New(first, signed(5, 6)), New(signed(1, 5), second)} {
		if got, err := k.check(proof); err != nil || got.String() != "operator 5 signed conflicting slices for batch 0" {
			t.Errorf("got %v, %v", got, err)
		}
	}
	forged := signed(5)
	forged[len(forged)-1] ^= 1
	for i, innocent := range [][]byte{New(first, second), New(second, first), New(first, first), New(first, signed(6, 7)), New(first, forged)} {
		if got, err := k.check(innocent); err == nil {
			t.Errorf("innocent pair %d shows that %v", i, got)
		}
	}
}

func TestVotesConflictOnlyWithinOneSlice(t *testing.T) {
	k := newSigners()
	vote := func(slice uint64, says byte) []byte {
		v := &agree.Vote{Operator: 3, Slice: slice, Value: agree.Value{Cut: mtc.Hash{says}}}
		v.Signature = k.sign(3, v.Message(k.policy))
		return message.Join(message.SliceVotes, agree.Votes{v}.Marshal())
	}
	proposal := func(slice uint64, says byte) []byte {
		c := &agree.Proposal{Operator: 3, Slice: slice, Round: 1, Cut: mtc.Hash{says}}
		c.Signature = k.sign(3, c.Message(k.policy))
		return message.Join(message.SliceProposal, c.Marshal())
	}
	for _, encode := range []func(uint64, byte) []byte{vote, proposal} {
		if got, err := k.check(New(encode(1, 'a'), encode(1, 'b'))); err != nil || got.Operators != policy.Set(0).With(3) {
			t.Errorf("two answers in one slice: got %v, %v", got, err)
		}
		if got, err := k.check(New(encode(1, 'a'), encode(2, 'b'))); err == nil {
			t.Errorf("answers in two slices show that %v", got)
		}
	}
}
