package node

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/policy"
)

// gossip sends each peer a heartbeat a few times a second, with whatever it seems
// to have missed, and learns from theirs when this operator is up to date.
type gossip struct {
	*env
	peers     *peers
	amender   *amender
	signer    *signer
	lanes     *lanes
	admission *admission
	closer    *closer
	witnesses *witnesses

	beatAt time.Time
}

// A correspondent is a peer as gossip knows it.
type correspondent struct {
	lag       time.Duration      // its clock less ours, less the trip here
	claim     *message.Heartbeat // its oldest answer that is not yet confirmed
	confirmed uint64

	// Its tips ripen for a while before they are fetched, since most of what
	// they name is already on its way.
	ripe, ripening []message.Tip
	ripeAt         time.Time

	greet, greeted bool // it has restarted, and is answered at once, once a round
	taught         bool // it has sent a record of the chain in this round
}

// hear takes a peer's newest heartbeat, after the messages that it enclosed.
func (g *gossip) hear(p *remote, s *message.Heartbeat) {
	if s.Stamp.Boot != p.heartbeat.Stamp.Boot {
		p.claim, p.greet = nil, true
	}
	p.heartbeat, p.heard, p.lag = s, g.now, s.Clock.Sub(g.clock)
	p.arrived = g.admission.load.Arrived
	g.witnesses.hear(p.number, s.Clock, s.Tips)
	// From behind, this operator could not take in what was enclosed.
	if p.claim == nil && s.Echo.Boot == g.Boot && s.Height <= g.signer.next() {
		p.claim = s
	}
	if !g.now.Before(p.ripeAt) {
		p.ripe, p.ripening, p.ripeAt = p.ripening, s.Tips, g.now.Add(g.pace.ripen)
	}
}

// confirm works out how up to date this operator is. Any 2f peers and itself
// share an honest member with every quorum. So once it has the lanes and the
// batch of 2f answers, it knows of each receipt, vote and window from before
// it asked. That ends a recovery, and lets it call a request unknown.
func (g *gossip) confirm() {
	ps := g.peers
	for _, p := range ps.all {
		if p.claim != nil && g.covers(p) {
			p.confirmed, p.claim = max(p.confirmed, p.claim.Echo.Serial), nil
		}
	}
	var confirmed uint64
	if g.Policy.First() >= g.given.First() || g.handoverIsOpen() {
		// A receipt may be for the next batch, under another policy. Recovery, which is
		// round 1, must not wait for that quorum if this operator has only decided the
		// amendment: its newcomers wait for that window to be published.
		confirmed = min(g.confirmedBy(g.Policy), max(g.confirmedBy(g.newest.At(g.signer.next()+1)), 1))
	}
	if ps.recovering() && confirmed > 0 {
		ps.resume()
		g.Log.Info("recovered", "batch", g.signer.next())
	}
	ps.confirmed = max(ps.confirmed, confirmed)

	if atWork := (ps.up() &^ ps.absent()).Len() >= g.Policy.Quorum; atWork != ps.atWork {
		ps.atWork = atWork
		ps.resume()
	}
	up := ps.up().Len()
	if quorate := up >= g.Policy.Quorum; quorate != ps.quorate {
		ps.quorate = quorate
		if !quorate {
			g.Log.Warn("too few operators are reachable", "reachable", up, "quorum", g.Policy.Quorum)
		}
	}
}

// handoverIsOpen reports whether this operator may take part under an earlier policy
// than it was given. It may be needed to bring that policy into force.
//
// But keys that have left do not go away. With a few operators that were cut off, and
// this one back from an old disk, they are a quorum of the old policy, and could sign a
// second window n+1. So all but f of the new policy's operators must have answered. If
// that policy has published anything, an honest one of them is ahead, and its answer
// does not count until this operator has caught up. The keys of one that is leaving are
// among those that this guards against, so it need not wait.
func (g *gossip) handoverIsOpen() bool {
	leaving := !g.given.Members().Has(g.Self)
	return g.serves(g.signer.next()) && (leaving || g.rounds(g.given)[g.given.Faults()] > 0)
}

// confirmedBy returns the last round that a quorum of a policy's operators have confirmed.
func (g *gossip) confirmedBy(p *policy.Policy) uint64 { return g.rounds(p)[len(p.Operators)-p.Quorum] }

// rounds returns in order the last round that each of a policy's operators has
// confirmed, this one among them if it is a member.
func (g *gossip) rounds(p *policy.Policy) []uint64 {
	rounds := make([]uint64, 0, 16)
	for number := range p.Members().All() {
		if peer := g.peers.find(number); peer != nil {
			rounds = append(rounds, peer.confirmed)
		} else {
			rounds = append(rounds, g.peers.serial)
		}
	}
	slices.Sort(rounds)
	return rounds
}

// covers reports whether the windows, a peer's lanes and this operator's own are
// here, as far as the peer's claim has them.
func (g *gossip) covers(p *remote) bool {
	return g.signer.served >= p.claim.Published && !slices.ContainsFunc(p.claim.Tips, func(tip message.Tip) bool {
		return (tip.Operator == p.number || tip.Operator == g.Self) && tip.Batch >= g.signer.floor() && g.lanes.Complete(tip.Name) == nil
	})
}

func (g *gossip) beat() {
	round := g.due(g.beatAt)
	if round {
		g.peers.serial++
		g.beatAt = g.now.Add(g.pace.gossip)
		g.due(g.beatAt)
		g.witnesses.hear(g.Self, g.clock, g.tips())
	}
	for _, p := range g.peers.all {
		if round || p.greet && !p.greeted {
			g.send(only(p.number), message.Join(message.Status, g.heartbeatFor(p).Marshal()))
			p.greet, p.greeted = false, !round
		}
		if round {
			p.budget, p.taught = fetchBudget, false
			g.amender.tutor(p)
		}
	}
}

func (g *gossip) tips() (tips []message.Tip) {
	for _, tip := range g.lanes.Tips(g.signer.floor(), g.signer.next()+1) {
		tips = append(tips, message.Tip{Operator: tip.Operator, Batch: tip.Batch, Name: tip.Name})
	}
	return tips
}

func (g *gossip) heartbeatFor(p *remote) *message.Heartbeat {
	s := &message.Heartbeat{
		Stamp: message.Stamp{Boot: g.Boot, Serial: g.peers.serial}, Echo: p.heartbeat.Stamp, Clock: g.clock, Lag: p.lag,
		Recovering: g.peers.recovering() || !g.serves(g.signer.next()), Published: g.signer.publishedCount(), Height: g.signer.next(),
		Amendments: g.amender.chain.Len(), DiskFails: g.admission.load.approvesNoKey(),
	}
	room := g.admission.roomFor(p.number)
	s.SetRoom(room.Requests)
	s.Fit = g.admission.fitFor(p.number)
	s.Challenges, s.Disk, s.Long = uint32(room.Challenges), int64(g.lanes.rations.Left(p.number)), p.heartbeat.Stamp.ReadsLong()
	s.Tips = g.tips()
	if head := g.signer.head; head != nil {
		s.Signers = head.Signers()
	}
	if g.peers.isUp(p) {
		enclose := func(raw []byte) { s.Enclosed = append(s.Enclosed, &message.Message{Raw: raw}) }
		g.encloseHead(p.heartbeat, enclose)
		g.encloseClose(p, enclose)
		s.Enclosed = s.Enclosed[max(0, len(s.Enclosed)-message.MaxEnclosed):]
	}
	return s
}

// missed reports whether a peer made its heartbeat after everything that this
// operator sent up to the given round had reached it, or been lost.
func (g *gossip) missed(s *message.Heartbeat, serial uint64) bool {
	return s.Recovering || s.Echo.Boot == g.Boot && s.Echo.Serial > serial
}

// encloseHead adds what a peer lacks of the last decision.
func (g *gossip) encloseHead(s *message.Heartbeat, enclose func([]byte)) {
	h := g.signer.head
	if h == nil || s.Height >= h.Number && !g.missed(s, h.changed) {
		return
	}
	switch {
	case s.Published < g.signer.publishedCount():
		enclose(message.Join(message.Window, g.signer.published.Marshal()))
	case s.Height == h.Number && h.proof != nil:
		enclose(message.Join(message.Votes, h.proof.Marshal()))
	case s.Height == h.Number+1:
		for _, signature := range h.Signatures {
			if !s.Signers.Has(signature.Operator) {
				enclose(signatureMessage(h.Number, signature))
			}
		}
	}
}

// encloseClose repeats the agreement so far, if it has been going on for a
// round trip of gossip.
func (g *gossip) encloseClose(p *remote, enclose func([]byte)) {
	c, s := g.closer, p.heartbeat
	if s.Height > c.batch || !s.Recovering && (len(c.reports) == 0 || !g.missed(s, c.reports[0].serial+1)) {
		return
	}
	proposals, votes := c.agreement.Gossip(p.number)
	for _, proposal := range proposals {
		enclose(message.Join(message.Proposal, proposal.Marshal()))
	}
	for _, v := range votes {
		enclose(message.Join(message.Votes, v.Marshal()))
	}
	for _, r := range c.reports {
		enclose(message.Join(message.Report, r.Marshal()))
	}
}
