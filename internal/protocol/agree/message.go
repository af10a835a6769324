package agree

import (
	"fmt"

	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// A Value is what operators agree on: the name of a proposal's body, and the hash of the head that it yields.
// The zero Value is the paper's nil.
type Value struct {
	Cut, Window mtc.Hash
}

func (v Value) IsNil() bool { return v == Value{} }

// A Proposal names a body and no head. Each operator computes the head for
// itself, so the leader need not do so first.
type Proposal struct {
	Operator   int
	Batch      uint64
	Slice      uint64 // zero if an earlier release made it, for a whole batch
	Round      int
	ValidRound int // an earlier round in which a quorum prevoted for Cut, or -1
	Cut        mtc.Hash
	Signature  []byte
}

func (c *Proposal) unsigned() wire.Writer {
	var w wire.Writer
	w.U8(c.Operator)
	writeHeight(&w, c.Batch, c.Slice)
	w.U32(c.Round)
	w.U32(c.ValidRound + 1)
	w.Hash(c.Cut)
	return w
}

// Message returns what the leader signs.
func (c *Proposal) Message(p *policy.Policy) []byte {
	return p.Message(label("proposal", c.Slice), c.unsigned())
}

func (c *Proposal) Marshal() []byte { return append(c.unsigned(), c.Signature...) }

// Verify checks the leader's signature.
func (c *Proposal) Verify(p *policy.Policy, v seal.Verifier) error {
	if !v.Signed(p.At(c.Batch), c.Operator, c.Message(p), c.Signature) {
		return fmt.Errorf("operator %d has not signed its proposal", c.Operator)
	}
	return nil
}

// ParseProposal decodes a proposal of an earlier release. The caller checks its signature.
func ParseProposal(p *policy.Policy, body []byte) (*Proposal, error) {
	return parseProposal(p, body, false)
}

// ParseSliceProposal is ParseProposal for a slice.
func ParseSliceProposal(p *policy.Policy, body []byte) (*Proposal, error) {
	return parseProposal(p, body, true)
}

func parseProposal(p *policy.Policy, body []byte, sliced bool) (*Proposal, error) {
	r := wire.NewReader(body)
	c := &Proposal{Operator: r.Operator(p), Batch: r.Batch(), Slice: readSlice(r, sliced), Round: r.U32(), ValidRound: r.U32() - 1, Cut: r.Hash(), Signature: r.Signature()}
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
	Slice     uint64 // zero if an earlier release made it, for a whole batch
	Round     int
	Step      Step
	Value     Value
	Signature []byte
}

func (v *Vote) unsigned() wire.Writer {
	var w wire.Writer
	w.U8(v.Operator)
	writeHeight(&w, v.Batch, v.Slice)
	w.U32(v.Round)
	w.Bool(v.Step == Precommit)
	w.Hash(v.Value.Cut)
	w.Hash(v.Value.Window)
	return w
}

// Message returns what the voter signs.
func (v *Vote) Message(p *policy.Policy) []byte {
	return p.Message(label("vote", v.Slice), v.unsigned())
}

// Votes are one or more votes for the same slice, round and step, by ascending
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

// Verify checks the voters' signatures.
func (votes Votes) Verify(p *policy.Policy, v seal.Verifier) error {
	for _, vote := range votes {
		if !v.Signed(p.At(vote.Batch), vote.Operator, vote.Message(p), vote.Signature) {
			return fmt.Errorf("operator %d has not signed its vote", vote.Operator)
		}
	}
	return nil
}

// ParseVotes decodes votes of an earlier release. The caller checks their signatures.
func ParseVotes(p *policy.Policy, body []byte) (Votes, error) { return parseVotes(p, body, false) }

// ParseSliceVotes is ParseVotes for a slice.
func ParseSliceVotes(p *policy.Policy, body []byte) (Votes, error) { return parseVotes(p, body, true) }

func parseVotes(p *policy.Policy, body []byte, sliced bool) (Votes, error) {
	r := wire.NewReader(body)
	votes := make(Votes, r.Count(p.Seats()))
	for i := range votes {
		v := &Vote{Operator: r.Operator(p), Batch: r.Batch(), Slice: readSlice(r, sliced), Round: r.U32()}
		if r.Bool() {
			v.Step = Precommit
		}
		v.Value, v.Signature = Value{r.Hash(), r.Hash()}, r.Signature()
		if i > 0 {
			if last := votes[i-1]; v.Operator <= last.Operator || v.Batch != last.Batch || v.Slice != last.Slice || v.Round != last.Round || v.Step != last.Step {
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

// label keeps what is signed for a slice apart from what is signed for a batch.
func label(kind string, slice uint64) string {
	if slice == 0 {
		return kind
	}
	return "slice " + kind
}

func writeHeight(w *wire.Writer, batch, slice uint64) {
	if w.U64(batch); slice != 0 {
		w.U64(slice)
	}
}

func readSlice(r *wire.Reader, sliced bool) (slice uint64) {
	if !sliced {
		return 0
	}
	if slice = r.Slice(); slice == 0 {
		r.Fail("slices are numbered from 1")
	}
	return slice
}
