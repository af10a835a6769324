package node

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An amender keeps the node on the right policy.
//
// Window n records an amendment, and it is in force from batch n+2. The node takes
// messages only for the first batch that it has not decided and for the next, and
// for those it therefore knows the keys. It learns of an amendment from its own
// tally or, if it is behind, from the chain that a peer or the public log has.
type amender struct {
	*env
	peers  *peers
	signer *signer
	lanes  *lanes

	chain   *window.Chain // it may be shorter than the newest policy's history
	offered *policy.Amendment
	encoded []byte
}

// admits reports whether a window that the tally made, with the policy that goes with
// it, agrees with all the amendments that this operator knows to be recorded.
func (a *amender) admits(made *policy.Policy, w *window.Window) bool {
	return made.Extends(a.newest) || w.CheckKnown(a.newest) == nil
}

// learn takes a policy that a quorum has made, and moves on to the next batch's.
func (a *amender) learn(p *policy.Policy) {
	if p != nil && p.Revision() > a.newest.Revision() && p.Extends(a.newest) {
		if !a.restoring {
			a.Log.Info("the policy is amended", "revision", p.Revision(), "first_batch", p.First(), "operators", p.Members())
		}
		a.newest, a.offered = p, nil
		a.lanes.Follow(p)
	}
	a.enter()
}

// enter works out the policy in force, and who the peers are.
func (a *amender) enter() {
	a.Policy = a.newest.At(a.signer.next())
	a.signer.fresh = 0
	if a.Policy.First() >= a.signer.publishedCount() {
		a.signer.fresh = a.Policy.Joined() | a.Policy.Rekeyed()
	}
	a.peers.seat(Roster(a.newest, max(a.signer.publishedCount(), a.given.First())))
}

// Roster returns the operators worth talking to for one that has published some
// windows. Those who have left stay for a batch, since their last signatures may be late.
func Roster(newest *policy.Policy, published uint64) (roster policy.Set) {
	for p := range newest.History() {
		if roster |= p.Members(); p.First() < published {
			break
		}
	}
	return roster
}

// follow takes a chain, and reports whether it was news.
func (a *amender) follow(chain *window.Chain) bool {
	p := chain.Policy()
	if chain.Len() <= a.chain.Len() || !p.Extends(a.newest) && !a.newest.Extends(p) {
		return false
	}
	a.chain = chain
	a.learn(p)
	return true
}

// publish starts the publication of the head, with the proof of any amendment that it records.
func (a *amender) publish(t *Publish) {
	if p := a.newest.Pending(t.Signed.Number); p != nil && p.Revision() == a.chain.Len()+1 {
		if chain, err := a.chain.Extend(p.Amendment(), t.Signed); err == nil {
			a.chain = chain
		}
	}
	t.Chain = a.chain
	a.start(t)
	a.enter()
}

// tutor sends a peer the first record of the chain that it lacks.
func (a *amender) tutor(p *remote) {
	if known := p.heartbeat.Amendments; a.peers.isUp(p) && known < a.chain.Len() {
		a.mention(only(p.number), message.Join(message.Amended, a.chain.MarshalRecord(known+1)))
	}
}

// offer judges an amendment as the first tally that could take it would.
func (a *amender) offer(amendment *policy.Amendment) error {
	if known := a.newest.Amendment(); known != nil && known.Hash() == amendment.Hash() && a.newest.First() > a.signer.next() {
		return nil // It was sent to several operators, and another was quicker.
	}
	if a.offered != nil && a.offered.Hash() == amendment.Hash() && !a.Policy.Close(a.lanes.own()).After(amendment.Expires()) {
		return nil
	}
	if !a.serves(a.lanes.own()) {
		return errors.New("the policy in force does not list this operator's keys")
	}
	var unproven policy.Set
	if last := a.signer.history.Last(); last != nil && a.newest.First() <= a.signer.next() {
		unproven = last.Unproven &^ a.signer.signers
	}
	if _, err := tally.Amend(a.newest, amendment, max(a.lanes.own(), a.newest.First()), unproven); err != nil {
		return err
	}
	a.offered, a.encoded = amendment, amendment.Marshal()
	return nil
}

// recall takes up again the amendment that this operator offered before a restart.
func (a *amender) recall() {
	for _, tip := range a.lanes.Tips(a.signer.floor(), a.lanes.own()) {
		if tip.Operator != a.Self || tip.Amendment == nil {
			continue
		}
		if amendment, err := policy.ParseAmendment(tip.Amendment); err == nil && amendment.Amends() == a.newest.RevisionHash() {
			a.offered, a.encoded = amendment, tip.Amendment
		}
	}
}

// unwritten returns the amendment that this operator's lane should have and lacks, or
// nil. A lane gets only one, or anyone could fill it by submitting two in turn.
func (a *amender) unwritten() []byte {
	batch := a.lanes.own()
	if a.offered == nil || a.FirstRelease || a.Policy.Close(batch).After(a.offered.Expires()) {
		return nil
	}
	load := lane.Load{Details: uint64(len(a.encoded))}
	if tip := a.lanes.Tip(a.Self, batch); tip != nil {
		if tip.Amendment != nil || !load.Plus(tip.Load).Fits(a.newest.At(batch)) {
			return nil
		}
	}
	return a.encoded
}

// Contradicts reports whether a window and the node's last decision cannot be of one log.
func (n *Node) Contradicts(w *window.Window) bool { return n.signer.contradicts(w) }
