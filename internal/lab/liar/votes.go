package liar

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// signatureStall stands in for a timeout: nobody gives up on a signature.
const signatureStall = 500 * time.Millisecond

// sendLate sends a signed statement. Stall holds back the operator's own until
// just before the peer would give up on it.
func (l *Liar) sendLate(to int, n uint64, author int, raw []byte, timeout time.Duration) {
	p := Packet{To: to, Raw: raw}
	if author == l.self && l.tell(n, scenario.Stall) {
		p.After = timeout * 9 / 10
	}
	l.out = append(l.out, p)
}

// sendProposal makes a proposal agree with the report that the peer was shown.
// A peer is shown its own cut, so an equivocating leader proposes two.
func (l *Liar) sendProposal(to int, honest *agree.Proposal) {
	p := *honest
	if cut := slices.Clone(l.at(p.Batch).cuts[p.Cut]); cut != nil && p.Operator == l.self && p.ValidRound < 0 {
		for i, report := range cut {
			cut[i] = l.doctorReport(to, report)
		}
		if l.fooled(to, p.Batch) && cut.Name(l.policy) == p.Cut && len(cut) > l.policy.Quorum && l.tell(p.Batch, scenario.Equivocate) {
			cut = cut[:l.policy.Quorum]
		}
		if p.Cut = cut.Name(l.policy); p.Cut != honest.Cut {
			p.Signature = l.sign(p.Message(l.policy))
			l.sendData(to, p.Batch, l.invent(p.Batch, p.Cut, message.Cut, cut.Marshal()))
		}
	}
	l.sendLate(to, p.Batch, p.Operator, message.Join(message.Proposal, p.Marshal()), agree.TimeoutsOf(l.policy, p.Round).Proposal)
}

// sendVotes passes on the others' votes, and the operator's own as its lies have it.
func (l *Liar) sendVotes(to int, votes agree.Votes) {
	n, i := votes[0].Batch, slices.IndexFunc(votes, func(v *agree.Vote) bool { return v.Operator == l.self })
	if i < 0 || !l.tells(n, scenario.Equivocate, scenario.AddEntry, scenario.Stall) {
		l.send(to, message.Join(message.Votes, votes.Marshal()))
		return
	}
	own := *votes[i]
	if others := slices.Delete(slices.Clone(votes), i, i+1); len(others) > 0 {
		l.send(to, message.Join(message.Votes, others.Marshal()))
	}
	if l.tells(n, scenario.Equivocate) {
		return // See agreeWith.
	}
	if !own.Value.IsNil() && l.tell(n, scenario.AddEntry) {
		own.Value.Window = sha256.Sum256(own.Value.Window[:])
	}
	l.sendLate(to, n, l.self, l.vote(own), agree.TimeoutsOf(l.policy, own.Round).Votes)
}

// vote signs v as the operator's own.
func (l *Liar) vote(v agree.Vote) []byte {
	v.Operator = l.self
	v.Signature = l.sign(v.Message(l.policy))
	return message.Join(message.Votes, agree.Votes{&v}.Marshal())
}

// An echo is one peer's place in one step.
type echo struct {
	peer, round int
	step        agree.Step
}

// agreeWith is the worst that a voter can do to a split: it tells each peer that
// it votes as that peer does.
func (l *Liar) agreeWith(peer int, votes agree.Votes) {
	for _, v := range votes {
		place, b := echo{peer, v.Round, v.Step}, l.at(v.Batch)
		if v.Operator == peer && !b.echoed[place] && l.tell(v.Batch, scenario.Equivocate) {
			b.echoed[place] = true
			l.send(peer, l.vote(*v))
		}
	}
}

// sendWindow leaves out a signature of the operator's that is late or false.
func (l *Liar) sendWindow(to int, w *window.Signed) {
	if l.tells(w.Number, scenario.NeverSign, scenario.AddEntry, scenario.Stall) {
		others := slices.DeleteFunc(slices.Clone(w.Signatures), func(s window.Signature) bool { return s.Operator == l.self })
		w = &window.Signed{Window: w.Window, Signatures: others}
	}
	if len(w.Signatures) >= l.policy.Quorum {
		l.send(to, message.Join(message.Window, w.Marshal()))
	}
}

// Keyring returns the keys for the real operator to use. Where the liar adds an
// entry or never signs, they sign a window with another head.
func (l *Liar) Keyring() message.Keyring { return keyring{l.keys, l} }

type keyring struct {
	message.Keyring
	liar *Liar
}

func (k keyring) Cosign(p *policy.Policy, w *window.Window, now time.Time) (window.Signature, error) {
	k.liar.mu.Lock()
	lying := k.liar.tell(w.Number, scenario.NeverSign) || k.liar.tell(w.Number, scenario.AddEntry)
	k.liar.mu.Unlock()
	if lying {
		other := *w
		other.Batches = slices.Clone(w.Batches)
		head := &other.Batches[len(other.Batches)-1]
		head.End, head.Hash = head.End+1, mtc.LeafHash(head.Hash[:])
		other.Size, other.Root = head.End, mtc.LeafHash(w.Root[:])
		w = &other
	}
	return k.Keyring.Cosign(p, w, now)
}
