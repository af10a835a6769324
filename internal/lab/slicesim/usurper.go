package slicesim

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
)

// A usurper is a liar as a leader and a voter.
type usurper struct {
	led      uint64 // the last slice in which it has proposed
	ledRound int
}

// leadUnasked proposes as soon as a slice is its own to lead, and now and then when it is not.
func (a *liar) leadUnasked(s *message.Pulse) {
	r := a.run
	if !a.leads || s.Next != r.last()+1 || s.Published != r.last() || a.led >= s.Next {
		return
	}
	members := slices.Collect(r.newest.At(r.open).Members().All())
	if members[s.Next%uint64(len(members))] == a.number && r.oneIn(8) || r.oneIn(200) {
		a.usurp(r.open, s.Next, 0)
	}
}

// usurp proposes what it likes, whatever is locked: one body to its targets, and often another to
// the rest. It may cite a round that had no quorum.
func (a *liar) usurp(batch, slice uint64, round int) {
	r := a.run
	if slice < a.led || slice == a.led && round <= a.ledRound {
		return
	}
	a.led, a.ledRound = slice, round
	for _, side := range pick(r, []policy.Set{r.everyone}, []policy.Set{a.targets, r.everyone &^ a.targets}) {
		body := a.compose(batch, slice)
		c := &agree.Proposal{Operator: a.number, Batch: batch, Slice: slice, Round: round, ValidRound: pick(r, -1, -1, round-1), Cut: body.Name(r.newest)}
		c.Signature = a.signer(batch)(c.Message(r.newest))
		r.overhear(frame(message.SliceBody, body))
		if a.withholds && r.oneIn(2) {
			a.tell(r.some(side, r.policy.Faults()+1), frame(message.SliceBody, body))
		} else {
			a.tell(side, frame(message.SliceBody, body))
		}
		a.tell(side, frame(message.SliceProposal, c))
	}
}

// compose returns a body that is mostly lawful, since only those reach package apply's rules for items.
func (a *liar) compose(batch, slice uint64) *apply.Proposal {
	r := a.run
	earliest, closes := r.state().Earliest(), r.policy.Close(batch)
	body := &apply.Proposal{Number: slice, Time: r.time()}
	if body.Time.Before(earliest) {
		body.Time = earliest
	}
	choice := r.rand.IntN(12)
	if r.time().Sub(earliest) > staleProposal && r.oneIn(2) {
		choice = 0
	}
	switch choice {
	case 0, 1:
		body.Time = earliest // perhaps long ago, or before a close that is due
	case 2:
		body.Time = earliest.Add(-r.between(time.Millisecond, 2*r.policy.Tick()))
	case 3:
		body.Time = body.Time.Add(r.mostlyShort(pick(r, 4*r.policy.Tick(), time.Hour)))
	case 4:
		body.Time = closes
	}
	if body.Time = seal.Rounded(body.Time); !body.Time.Before(closes) && !r.oneIn(8) {
		if len(r.made) > 0 && r.oneIn(4) {
			body.Amendment = pick(r, r.made...)
		}
		return body
	}
	lawful, share := !r.oneIn(6), pick(r, 1, 1, 2, 8)
	if a.floods {
		share = 1
	}
	for _, i := range r.rand.Perm(len(a.seals)) {
		s := a.seals[i]
		listed := slices.ContainsFunc(body.Seals, func(other *seal.Seal) bool { return other.Parcel == s.Parcel })
		if r.oneIn(share) && (s.Parcel.Batch == batch && !r.forged[s.Parcel.Name] && !listed || !lawful && r.oneIn(10)) {
			body.Seals = append(body.Seals, s)
		}
	}
	return body
}

// echo gives a peer both votes for whatever that peer prevotes.
func (a *liar) echo(from int, votes agree.Votes) {
	v := *votes[0]
	if !a.leads || len(votes) > 1 || v.Operator != from || v.Step != agree.Prevote || a.run.liars.Has(from) {
		return
	}
	for _, step := range []agree.Step{agree.Prevote, agree.Precommit} {
		v.Operator, v.Step = a.number, step
		v.Signature = a.signer(v.Batch)(v.Message(a.run.newest))
		a.tell(only(from), frame(message.SliceVotes, agree.Votes{&v}))
	}
}

// haunt has retired keys contradict an honest vote. The message was checked under the earlier
// policy, as if it had waited in an operator's queue while the core moved on.
func (r *run) haunt(through int, genuine *agree.Vote) {
	p := r.newest.At(genuine.Batch)
	for ghost := range (p.Left() | p.Rekeyed()).All() {
		v := *genuine
		v.Operator, v.Value.Window = ghost, v.Value.Cut
		v.Signature = signerOf(p.Previous(), ghost)(v.Message(p))
		m, err := message.DecodeSliced(p.Previous(), r.verifier, frame(message.SliceVotes, agree.Votes{&v}))
		if l := pick(r, r.processes...).life; err == nil && l != nil && l.number != through && l.summary.Policy.Extends(p) {
			r.count("votes by retired keys")
			l.post(func() { l.core.Receive(through, m) })
		}
	}
}
