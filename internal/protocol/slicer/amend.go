package slicer

import (
	"errors"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// An amender keeps the slicer on the right policy.
//
// Window n records an amendment, and it is in force from batch n+2. The slicer takes parcels
// and votes only for the open batch and the next, and for those it therefore knows the keys. It
// learns of an amendment from its own slices or, if it is behind, from a peer's chain or the log's.
type amender struct {
	*env
	peers      *peers
	fetcher    *fetcher
	headSigner *headSigner

	chain *window.Chain // it may be shorter than the newest policy's history

	offered   *policy.Amendment // for the next close that can record it
	offeredAt time.Time
}

// learn takes a policy that a quorum has made, and works out who the peers are.
func (a *amender) learn(p *policy.Policy) {
	if p.Revision() > a.newest.Revision() && p.Extends(a.newest) {
		if !a.restoring {
			a.Log.Info("the policy is amended", "revision", p.Revision(), "first_batch", p.First(), "operators", p.Members())
		}
		a.newest = p
	}
	if o := a.offered; o != nil && (o.Amends() != a.newest.RevisionHash() || a.newest.Close(a.state.Batch()).After(o.Expires())) {
		a.offered = nil
	}
	a.floor = back(max(a.Policy.First(), a.chain.Policy().First()), policy.Delay)
	a.peers.seat(Roster(a.newest, max(a.state.Batch(), a.floor)))
}

// Roster returns the operators worth talking to in a batch. Those who have left stay
// for one more, since their last signatures may be late.
func Roster(newest *policy.Policy, batch uint64) (roster policy.Set) {
	for p := range newest.History() {
		if roster |= p.Members(); p.First() < batch {
			break
		}
	}
	return roster
}

// follow takes a chain.
func (a *amender) follow(chain *window.Chain) {
	p, known := chain.Policy(), a.chain.Len()
	if chain.Len() > known && (p.Extends(a.newest) || a.newest.Extends(p)) {
		a.chain = chain
		a.saveChain(known)
		a.learn(p)
	}
}

// prove extends the chain, once a quorum has signed a window that records an amendment.
func (a *amender) prove() {
	h := a.headSigner.tip()
	if h == nil || h.Window == nil || !a.headSigner.isSigned(h) {
		return
	}
	if p := a.state.Policy(); p.Revision() == a.chain.Len()+1 && a.newest.Pending(h.Batch) != nil {
		if chain, err := a.chain.Extend(p.Amendment(), &window.Signed{Window: h.Window, Signatures: h.Signatures}); err == nil {
			a.follow(chain)
		}
	}
}

// proves reports whether the chain has a state's policy, without which a start could not read its snapshot.
func (a *amender) proves(state *apply.State) bool { return a.chain.Len() >= state.Policy().Revision() }

func (a *amender) receiveRecord(record message.ChainRecord) {
	if chain, err := a.chain.ExtendEncoded(record); err == nil {
		a.follow(chain)
	}
}

// tutor sends a peer the first record of the chain that it lacks.
func (a *amender) tutor(p *remote) {
	if known := p.pulse.Amendments; a.peers.isUp(p) && known < a.chain.Len() {
		a.mention(only(p.number), message.Join(message.Amended, a.chain.MarshalRecord(known+1)))
	}
}

func (a *amender) saveChain(after int) {
	for k := after + 1; k <= a.chain.Len(); k++ {
		a.write(a.next(), mtc.Hash{}, message.Join(message.Amended, a.chain.MarshalRecord(k)))
	}
}

func (a *amender) saveOffer() {
	if a.offered != nil {
		a.needsSync = true
		a.write(a.next(), mtc.Hash{}, frame(message.SliceOffer, a.offered))
	}
}

// offer takes an amendment. Only one can amend a policy, so it keeps its place for as long as it can be recorded.
func (a *amender) offer(amendment *policy.Amendment) error {
	if known := a.newest.Amendment(); known != nil && known.Hash() == amendment.Hash() && a.newest.First() > a.state.Batch() {
		return nil // It was sent to several operators, and another was quicker.
	}
	if err := a.judge(amendment); err != nil || a.offerName() == amendment.Hash() {
		return err
	}
	if a.offered != nil && !a.restoring && a.judge(a.offered) == nil {
		return fmt.Errorf("another change to the same policy came first, and waits for a close: amendment %v", a.offerName())
	}
	a.offered, a.offeredAt = amendment, a.now
	a.saveOffer()
	return nil
}

// judge judges an amendment as the first close that could record it would.
func (a *amender) judge(amendment *policy.Amendment) error {
	p := a.state.Policy()
	if p.Revision() < a.newest.Revision() {
		return errors.New("this operator is catching up")
	}
	next, err := p.Amend(amendment, max(a.state.Batch(), p.First()))
	if err != nil {
		return err
	}
	if p.First() <= a.state.Batch() {
		err = a.state.Amendable(amendment, a.proofs())
	} else if next.TallyVersion != p.TallyVersion {
		err = errors.New("the amendment asks for a tally version that this release does not have")
	}
	return err
}

// proofs returns the signatures on the last window that show newcomers to have started.
func (a *amender) proofs() (proofs []window.Signature) {
	w := a.state.Window()
	if w == nil || a.state.Unproven() == 0 {
		return nil
	}
	if h := a.headSigner.find(w.Closing.Number); h != nil {
		for _, s := range h.Signatures {
			if a.state.Unproven().Has(s.Operator) {
				proofs = append(proofs, s)
			}
		}
	}
	return proofs
}

// recordable returns the offered amendment, if the open batch's close can record it.
func (a *amender) recordable() *policy.Amendment {
	if a.offered == nil || a.state.Amendable(a.offered, a.proofs()) != nil {
		return nil
	}
	return a.offered
}

// isOverdue reports whether every honest leader has had the time to fetch an amendment that the close can record.
func (a *amender) isOverdue() bool {
	return a.offered != nil && a.now.Sub(a.offeredAt) > silence && a.recordable() != nil
}

func (a *amender) offerName() mtc.Hash {
	if a.offered == nil {
		return mtc.Hash{}
	}
	return a.offered.Hash()
}

// repair fetches an amendment that a peer offers, unless this operator has one: any of them may lead the close.
func (a *amender) repair() {
	for _, p := range a.peers.all {
		if name := p.pulse.Offer; a.offered == nil && name != (mtc.Hash{}) {
			a.fetcher.need(need{name: name, from: only(p.number), atOnce: 1})
		}
	}
}
