package slicer

import (
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/mtc"
)

// A voter takes the next slice to its decision. It is the agree.Host, and propose.go has the rest of it.
type voter struct {
	*env
	peers      *peers
	fetcher    *fetcher
	headSigner *headSigner
	pool       *pool
	amender    *amender

	last agree.Votes     // the precommits that decided the last slice, if they did
	past *agree.Instance // the one before this ballot's, for evidence
	step time.Duration   // see Step
	ballot
}

// A ballot is the work on one slice.
type ballot struct {
	agreement  *agree.Instance
	candidates map[mtc.Hash]*candidate
	active     bool   // a proposal or a vote has been seen
	joined     bool   // this operator has begun to take part
	began      uint64 // the round of pulses in which that was
}

// A candidate is a proposal's body, and what it yields.
type candidate struct {
	body    *apply.Proposal // nil while it is being fetched
	parcels []*pooled
	result  *apply.Result
	head    mtc.Hash
	err     error
	written bool
}

func (v *voter) open(proof agree.Votes) {
	v.past = v.agreement
	v.last, v.ballot = proof, ballot{candidates: map[mtc.Hash]*candidate{}}
	v.agreement = agree.New(v.inForce(), v.Self, v.state.Batch(), v.next(), v)
}

func (v *voter) stir() {
	if !v.active {
		v.active, v.began = true, v.peers.serial
	}
}

// candidate returns the one of that name, which a proposal or a quorum has named.
func (v *voter) candidate(name mtc.Hash) *candidate {
	c := v.candidates[name]
	if c == nil {
		c = &candidate{}
		v.candidates[name] = c
		for _, p := range v.peers.all {
			if p.body != nil && p.body.Name(v.newest) == name {
				c.body = p.body
			}
		}
	}
	return c
}

// receiveBody keeps the last that each peer has sent, since it comes just before its proposal.
func (v *voter) receiveBody(p *remote, body *apply.Proposal) {
	if c := v.candidates[body.Name(v.newest)]; c == nil {
		p.body = body
	} else if c.body == nil {
		c.body = body
	}
}

func (v *voter) receiveProposal(c *agree.Proposal, raw []byte) {
	if v.addProposal(v.agreement, c) {
		v.stir()
		v.candidate(c.Cut)
		v.write(c.Slice, mtc.Hash{}, raw)
	}
}

func (v *voter) addProposal(to *agree.Instance, c *agree.Proposal) (news bool) {
	news, rival := to.AddProposal(c)
	if rival != nil {
		v.peers.accuse(only(c.Operator), message.SliceProposal, rival, c)
	}
	return news
}

// receiveVotes stores others' votes too, for a peer that has lost its own.
func (v *voter) receiveVotes(votes agree.Votes, raw []byte) {
	if v.addVotes(v.agreement, votes) {
		v.stir()
		v.write(votes[0].Slice, mtc.Hash{}, raw)
	}
}

func (v *voter) addVotes(to *agree.Instance, votes agree.Votes) (news bool) {
	news, conflicts := to.AddVotes(votes)
	for _, pair := range conflicts {
		v.peers.accuse(only(pair[0].Operator), message.SliceVotes, agree.Votes{pair[0]}, agree.Votes{pair[1]})
	}
	return news
}

// receiveLate takes a statement on a slice that is decided. It can still show that its signer contradicts itself.
func (v *voter) receiveLate(m *message.Message) {
	switch b := m.Body.(type) {
	case *agree.Proposal:
		if v.past != nil && v.past.IsOn(b.Batch, b.Slice) {
			v.addProposal(v.past, b)
		}
	case agree.Votes:
		if v.past != nil && v.past.IsOn(b[0].Batch, b[0].Slice) {
			v.addVotes(v.past, b)
		}
	}
}

// vote takes part in a slice only once a quorum has signed the one before. So whoever
// has decided a slice knows that all before it are published.
func (v *voter) vote() {
	if v.peers.acts() && v.headSigner.published == v.state.Number() {
		v.join()
		if wake := v.agreement.Advance(v.now, v); !wake.IsZero() {
			v.due(wake)
		}
	}
}

// conclusion returns what a quorum has precommitted, once this operator has computed it too.
func (v *voter) conclusion() (*apply.State, *message.Outcome) {
	proof := v.agreement.Decision()
	if proof == nil {
		return nil, nil
	}
	value := proof[0].Value
	head, progress := v.Yield(value.Cut)
	if progress == agree.Missing {
		return nil, nil
	}
	c := v.candidate(value.Cut)
	if head != value.Window {
		v.fail(fmt.Errorf("%w: slice %d is %v, and here %v (%v)", ErrDiverged, v.next(), value.Window, head, c.err)) //nolint:errorlint // c.err may be nil
		return nil, nil
	}
	v.keep(value.Cut)
	if first, end := v.state.Size(), c.result.State.Head().Size; len(c.parcels) > 0 && end > first && v.ageOf(c.body) > 2*staleAfter {
		v.Log.Warn("entries are issued long after their slice's time, on checks that are older still", "slice", v.next(), "dated", c.body.Time, "first_index", first, "last_index", end-1)
	}
	outcome := &message.Outcome{Change: c.result.Change, Head: head, Proof: proof}
	for _, h := range c.parcels {
		outcome.Settled = append(outcome.Settled, h.Name)
	}
	// A liar may have shown its precommit to only some, and the others would wait for a pulse.
	v.relay(v.others(), frame(message.SliceVotes, proof))
	return c.result.State, outcome
}

// Yield applies a proposal, once its body and its parcels are here.
func (v *voter) Yield(name mtc.Hash) (mtc.Hash, agree.Progress) {
	c := v.candidate(name)
	if c.body == nil {
		v.fetcher.need(need{name: name, from: v.others(), atOnce: v.newest.Faults() + 1})
		return mtc.Hash{}, agree.Missing
	}
	if c.result == nil && c.err == nil && !v.evaluate(c) {
		return mtc.Hash{}, agree.Missing
	}
	if c.err != nil {
		return mtc.Hash{}, agree.Invalid
	}
	return c.head, agree.Done
}

// evaluate reports whether it had all that it needs.
func (v *voter) evaluate(c *candidate) bool {
	if c.parcels == nil {
		if c.err = v.state.Check(c.body, v.Keys); c.err != nil {
			return true
		}
	}
	c.parcels = c.parcels[:0]
	var parcels []*seal.Parcel
	for _, s := range c.body.Seals {
		h := v.pool.parcelOf(s)
		c.parcels, parcels = append(c.parcels, h), append(parcels, h.parcel)
	}
	if slices.Contains(parcels, nil) {
		return false
	}
	for i, parcel := range parcels {
		parcels[i] = parcel.Unfolded(v.newest)
	}
	if c.result, c.err = apply.Slice(v.state, c.body, parcels, v.Keys); c.err == nil {
		c.head = c.result.State.Head().Hash()
	}
	return true
}

// keep writes a body and its parcels. A lock without them could end the log, after an outage.
func (v *voter) keep(name mtc.Hash) {
	c := v.candidate(name)
	if !c.written {
		c.written = true
		v.write(v.next(), name, frame(message.SliceBody, c.body))
	}
	for _, h := range c.parcels {
		if h.parcel != nil { // A leader may propose again what it has yet to fetch.
			v.pool.keep(h, v.next())
		}
	}
}

func (v *voter) Reachable(operator int) bool { return v.peers.reachable().Has(operator) }

func (v *voter) Propose(c *agree.Proposal) {
	if body := v.candidate(c.Cut).body; body != nil {
		v.relay(v.others(), frame(message.SliceBody, body))
		v.keep(c.Cut)
	}
	c.Signature = v.signer()(c.Message(v.newest))
	v.declare(frame(message.SliceProposal, c))
}

func (v *voter) Keep(prevotes agree.Votes) {
	v.keep(prevotes[0].Value.Cut)
	v.declare(frame(message.SliceVotes, prevotes))
}

func (v *voter) Vote(vote *agree.Vote) {
	vote.Signature = v.signer()(vote.Message(v.newest))
	v.declare(frame(message.SliceVotes, agree.Votes{vote}))
}

// declare syncs a statement on the next slice, and sends it to all.
func (v *voter) declare(raw []byte) {
	v.stir()
	v.promised = true
	v.write(v.next(), mtc.Hash{}, raw)
	v.send(v.others(), raw)
}
