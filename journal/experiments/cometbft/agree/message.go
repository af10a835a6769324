package agree

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Value is what operators agree on: a cut, and the window that it yields.
// The zero Value is the paper's nil.
type Value struct {
	Cut, Window mtc.Hash
}

func (v Value) IsNil() bool { return v == Value{} }

// A Proposal names a cut and no window. Each operator computes the window for
// itself, so the leader need not do so first.
type Proposal struct {
	Operator   int
	Batch      uint64
	Round      int
	ValidRound int // an earlier round in which a quorum prevoted for Cut, or -1
	Cut        mtc.Hash
	Signature  []byte
}

func (c *Proposal) unsigned() wire.Writer {
	var w wire.Writer
	w.U8(c.Operator)
	w.U64(c.Batch)
	w.U32(c.Round)
	w.U32(c.ValidRound + 1)
	w.Hash(c.Cut)
	return w
}

// Message returns what the leader signs.
func (c *Proposal) Message(p *policy.Policy) []byte { return p.Message("proposal", c.unsigned()) }

func (c *Proposal) Marshal() []byte { return append(c.unsigned(), c.Signature...) }

// ParseProposal decodes a proposal. The caller checks its signature.
func ParseProposal(p *policy.Policy, body []byte) (*Proposal, error) {
	r := wire.NewReader(body)
	c := &Proposal{Operator: r.Operator(p), Batch: r.Batch(), Round: r.U32(), ValidRound: r.U32() - 1, Cut: r.Hash(), Signature: r.Signature()}
	if c.ValidRound >= c.Round {
		r.Fail("round %d cannot cite round %d", c.Round, c.ValidRound)
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("proposal: %w", err)
	}
	return c, nil
}

// A Step is one of a round's two votes.
type Step int

const (
	Prevote Step = iota
	Precommit
)

// A Vote is signed under its own label, with the operator's peer key: it can
// never pass for a signature on a head.
type Vote struct {
	Operator  int
	Batch     uint64
	Round     int
	Step      Step
	Value     Value
	Signature []byte
}

func (v *Vote) unsigned() wire.Writer {
	var w wire.Writer
	w.U8(v.Operator)
	w.U64(v.Batch)
	w.U32(v.Round)
	w.Bool(v.Step == Precommit)
	w.Hash(v.Value.Cut)
	w.Hash(v.Value.Window)
	return w
}

// Message returns what the voter signs.
func (v *Vote) Message(p *policy.Policy) []byte { return p.Message("vote", v.unsigned()) }

// Votes are one or more votes for the same batch, round and step, by ascending
// operator. They travel together so that a quorum can be shown whole, even to
// an operator whom a liar among its voters told something else.
type Votes []*Vote

func (votes Votes) Marshal() []byte {
	var w wire.Writer
	w.U32(len(votes))
	for _, v := range votes {
		w.Raw(v.unsigned())
		w.Raw(v.Signature)
	}
	return w
}

// ParseVotes decodes votes. The caller checks their signatures.
func ParseVotes(p *policy.Policy, body []byte) (Votes, error) {
	r := wire.NewReader(body)
	votes := make(Votes, r.Count(p.Seats()))
	for i := range votes {
		v := &Vote{Operator: r.Operator(p), Batch: r.Batch(), Round: r.U32()}
		if r.Bool() {
			v.Step = Precommit
		}
		v.Value, v.Signature = Value{r.Hash(), r.Hash()}, r.Signature()
		if i > 0 {
			if last := votes[i-1]; v.Operator <= last.Operator || v.Batch != last.Batch || v.Round != last.Round || v.Step != last.Step {
				r.Fail("out of order, or for different steps")
			}
		}
		votes[i] = v
	}
	if len(votes) == 0 {
		r.Fail("empty")
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("votes: %w", err)
	}
	return votes, nil
}

// quorum returns the votes for a value that has at least size of them, or nil.
func (votes Votes) quorum(size int) Votes {
	for _, candidate := range votes[:max(0, len(votes)-size+1)] {
		var same Votes
		for _, v := range votes {
			if v.Value == candidate.Value {
				same = append(same, v)
			}
		}
		if len(same) >= size {
			return same
		}
	}
	return nil
}
