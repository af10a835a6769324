package liar

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/seeded"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const (
	// staleProposal is the age at which a fresh proposal is refused.
	staleProposal = 5 * time.Minute
	// signatureStall stands in for a timeout: nobody gives up on a signature.
	signatureStall = 500 * time.Millisecond
)

// A leader is a liar as a leader and a voter.
type leader struct {
	led      uint64 // the last slice in which it has proposed
	ledRound int
}

// leadUnasked proposes as soon as a slice is its own to lead, and now and then when it is not.
func (l *Liar) leadUnasked(s *message.Pulse) {
	tip := l.world.Tip()
	if !l.has(Usurps) || s.Next != tip.Slice+1 || s.Published != tip.Slice || l.led >= s.Next {
		return
	}
	members := slices.Collect(l.world.Policy().At(tip.Batch).Members().All())
	if members[s.Next%uint64(len(members))] == l.self && l.OneIn(8) || l.OneIn(200) {
		l.usurp(tip.Batch, s.Next, 0)
	}
}

// usurp proposes what it likes, whatever is locked: one body to its targets, and often another to
// the rest. It may cite a round that had no quorum.
func (l *Liar) usurp(batch, slice uint64, round int) {
	if slice < l.led || slice == l.led && round <= l.ledRound {
		return
	}
	l.led, l.ledRound = slice, round
	c := agree.Proposal{Operator: l.self, Batch: batch, Slice: slice, Round: round, ValidRound: -1}
	if !l.has(Usurps) {
		l.propose(l.Everyone, c, l.emptyBody(slice))
		return
	}
	for _, side := range seeded.Pick(l, []policy.Set{l.Everyone}, []policy.Set{l.Targets, l.Everyone &^ l.Targets}) {
		body := l.compose(batch, slice)
		c.ValidRound = seeded.Pick(l, -1, -1, round-1)
		l.propose(side, c, body)
	}
}

func (l *Liar) propose(side policy.Set, c agree.Proposal, body *apply.Proposal) {
	p, raw, shown := l.world.Policy(), frame(message.SliceBody, body), side
	c.Cut = body.Name(p)
	c.Signature = l.signer(c.Batch)(c.Message(p))
	if l.has(Withholds) && l.OneIn(2) {
		shown = l.Some(side, p.Faults()+1)
	}
	l.world.Made(raw)
	l.world.Send(shown, raw)
	l.world.Send(side, frame(message.SliceProposal, &c))
}

func (l *Liar) emptyBody(slice uint64) *apply.Proposal {
	body := &apply.Proposal{Rules: seal.CurrentRules, Number: slice, Time: seal.Rounded(l.world.Now())}
	if earliest := l.world.Tip().Earliest; body.Time.Before(earliest) {
		body.Time = earliest
	}
	return body
}

// compose returns a body that is mostly lawful, since only those reach package apply's rules for items.
func (l *Liar) compose(batch, slice uint64) *apply.Proposal {
	body, closes := l.emptyBody(slice), l.world.Policy().Close(batch)
	if l.OneIn(16) {
		body.Rules = seal.Rules0
	}
	if body.Time = seal.Rounded(l.misdate(body.Time, closes)); !body.Time.Before(closes) && !l.OneIn(8) {
		if len(l.Amendments) > 0 && l.OneIn(4) {
			body.Amendment = seeded.Pick(l, l.Amendments...)
		}
		return body
	}
	lawful, share := !l.OneIn(6), seeded.Pick(l, 1, 1, 2, 8)
	if l.Greedy {
		share = 1
	}
	for _, i := range l.Perm(len(l.seals)) {
		s := l.seals[i]
		listed := slices.ContainsFunc(body.Seals, func(other *seal.Seal) bool { return other.Parcel == s.Parcel })
		if l.OneIn(share) && (s.Parcel.Batch == batch && !l.Forged[s.Parcel.Name] && !listed || !lawful && l.OneIn(10)) {
			body.Seals = append(body.Seals, s)
		}
	}
	return body
}

func (l *Liar) misdate(lawful, closes time.Time) time.Time {
	earliest, tick, choice := l.world.Tip().Earliest, l.world.Policy().Tick(), l.IntN(12)
	if l.world.Now().Sub(earliest) > staleProposal && l.OneIn(2) {
		choice = 0
	}
	switch choice {
	case 0, 1:
		return earliest // perhaps long ago, or before a close that is due
	case 2:
		return earliest.Add(-l.Between(time.Millisecond, 2*tick))
	case 3:
		return lawful.Add(l.MostlyShort(seeded.Pick(l, 4*tick, time.Hour)))
	case 4:
		return closes
	}
	return lawful
}

func (l *Liar) isOwn(votes agree.Votes) bool { return len(votes) == 1 && votes[0].Operator == l.self }

func (l *Liar) rewriteVotes(votes agree.Votes) []byte {
	switch v := *votes[0]; {
	case !l.isOwn(votes):
	case l.plays(Usurps):
		return nil // See echo.
	case !v.Value.IsNil() && l.plays(VotesAmiss):
		v.Value.Window[0]++
		return l.vote(v)
	}
	return frame(message.SliceVotes, votes)
}

// vote signs v as the liar's own.
func (l *Liar) vote(v agree.Vote) []byte {
	v.Operator = l.self
	v.Signature = l.signer(v.Batch)(v.Message(l.world.Policy()))
	return frame(message.SliceVotes, agree.Votes{&v})
}

// echo is the worst that a voter can do to a split: it gives a peer both votes for whatever that peer prevotes.
func (l *Liar) echo(from int, votes agree.Votes) {
	v := *votes[0]
	if !l.has(Usurps) || len(votes) > 1 || v.Operator != from || v.Step != agree.Prevote || l.Ring.Has(from) {
		return
	}
	for _, v.Step = range []agree.Step{agree.Prevote, agree.Precommit} {
		l.world.Send(only(from), l.vote(v))
	}
}

// timeoutFor returns how long peers wait for one of the liar's own statements, and zero for any other message.
func (l *Liar) timeoutFor(m *message.Message) time.Duration {
	switch b := m.Body.(type) {
	case *agree.Proposal:
		if b.Operator == l.self {
			return agree.TimeoutsOf(l.world.Policy(), b.Round, 0).Proposal
		}
	case agree.Votes:
		if l.isOwn(b) {
			return agree.TimeoutsOf(l.world.Policy(), b[0].Round, 0).Votes
		}
	case *window.SignedSlice:
		if b.Signers().Has(l.self) {
			return signatureStall
		}
	}
	return 0
}
