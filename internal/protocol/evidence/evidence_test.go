package evidence

import (
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/legacy/lane"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A statement is who says what, and where.
type statement struct {
	operator int
	batch    uint64
	place    int
	says     byte
}

type signers struct {
	policy *policy.Policy
	keys   []*keys.Keys
}

func newSigners() signers {
	p, k := policytest.New(policy.Policy{}, 7)
	return signers{p, k}
}

func (k signers) sign(operator int, m []byte) []byte {
	signature, _ := message.NewKeyring(operator, k.keys[operator-1]).Sign(k.policy, m)
	return signature
}

func (k signers) record(s statement) []byte {
	c := &lane.Record{Operator: s.operator, Batch: s.batch, Seq: s.place, Parent: mtc.Hash{1}, Yes: []request.ID{{s.says}}}
	return message.Join(message.Record, c.Sign(k.policy, func(m []byte) []byte { return k.sign(s.operator, m) }))
}

// report has no place, so it takes that as another batch.
func (k signers) report(s statement) []byte {
	c := &lane.Report{Operator: s.operator, Batch: s.batch * uint64(s.place), Tips: []mtc.Hash{{s.says}}}
	c.Signature = k.sign(s.operator, c.Message(k.policy))
	return message.Join(message.Report, c.Marshal())
}

func (k signers) proposal(s statement) []byte {
	c := &agree.Proposal{Operator: s.operator, Batch: s.batch, Round: s.place, Cut: mtc.Hash{s.says}}
	c.Signature = k.sign(s.operator, c.Message(k.policy))
	return message.Join(message.Proposal, c.Marshal())
}

// vote takes the place as a round and a step.
func (k signers) vote(s statement) []byte {
	v := &agree.Vote{Operator: s.operator, Batch: s.batch, Round: s.place / 2, Step: agree.Step(s.place % 2), Value: agree.Value{Cut: mtc.Hash{s.says}}}
	v.Signature = k.sign(s.operator, v.Message(k.policy))
	return message.Join(message.Votes, agree.Votes{v}.Marshal())
}

func (k signers) check(proof []byte) (Finding, error) {
	return Check(k.policy, message.NewVerifier(), proof)
}

func TestOnlyTwoAnswersAtOnePlaceConvict(t *testing.T) {
	k, first := newSigners(), statement{3, 9, 1, 'a'}
	for kind, encode := range map[string]func(statement) []byte{"records": k.record, "reports": k.report, "proposals": k.proposal, "votes": k.vote} {
		proof := New(encode(first), encode(statement{3, 9, 1, 'b'}))
		if got, err := k.check(proof); err != nil || got != (Finding{policy.Set(0).With(3), 9, kind}) {
			t.Errorf("%s: got %v, %v", kind, got, err)
		}
		forged := slices.Clone(proof)
		forged[len(forged)-1] ^= 1
		innocent := [][]byte{forged, proof[1:], append(proof, 0)}
		for _, second := range []statement{first, {4, 9, 1, 'b'}, {3, 8, 1, 'b'}, {3, 9, 3, 'b'}} {
			innocent = append(innocent, New(encode(first), encode(second)))
		}
		for i, proof := range innocent {
			if got, err := k.check(proof); err == nil {
				t.Errorf("%s: innocent pair %d shows that %v", kind, i, got)
			}
		}
	}
	for _, second := range [][]byte{k.vote(statement{3, 9, 0, 'b'}), k.proposal(statement{3, 9, 1, 'b'})} {
		if got, err := k.check(New(k.vote(first), second)); err == nil {
			t.Errorf("another step or kind shows that %v", got)
		}
	}
}

func TestForkedWindowsConvictThoseWhoSignedBoth(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	k, fork := signers{policy: ca.Policy}, *ca
	next := func(ca *policytest.CA, operators ...int) []byte {
		ca.Issue()
		return message.Join(message.Window, ca.Sign(operators...).Marshal())
	}
	first, second := next(ca, 1, 2, 3, 4, 5), next(ca, 3, 4, 5, 6, 7)
	for _, innocent := range [][]byte{New(first, second), New(second, first), New(first, first)} {
		if got, err := k.check(innocent); err == nil {
			t.Errorf("windows of one log show that %v", got)
		}
	}
	fork.Issue()
	fork.Window.Cut[0]++
	rival := message.Join(message.Window, fork.Sign(3, 4, 5, 6, 7).Marshal())
	for _, proof := range [][]byte{New(first, rival), New(next(&fork, 3, 4, 5, 6, 7), first)} {
		if got, err := k.check(proof); err != nil || got.String() != "operator 3, 4, 5 signed conflicting windows for batch 0" {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

// The fuzzer has no key, so it can convict only the operator of its seeds.
func FuzzCheck(f *testing.F) {
	k := newSigners()
	for _, encode := range []func(statement) []byte{k.record, k.report, k.proposal, k.vote} {
		f.Add(New(encode(statement{3, 9, 1, 'a'}), encode(statement{3, 9, 1, 'b'})))
		f.Add(New(encode(statement{4, 9, 1, 'a'}), encode(statement{4, 8, 1, 'b'})))
	}
	f.Fuzz(func(t *testing.T, proof []byte) {
		if got, err := k.check(proof); err == nil && got.Operators != policy.Set(0).With(3) {
			t.Errorf("an innocent is convicted: %v", got)
		}
	})
}
