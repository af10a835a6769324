package node

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
)

// silence is how long a peer may go unheard before it counts as down.
const silence = 2 * time.Second

type gossiper struct {
	peers    []*remote
	serial   uint64 // counts the rounds of gossip
	gossipAt time.Time

	quorate bool // a quorum is up, counting this operator
	// confirmed is the last round that 2f peers have answered, such that this
	// operator has everything that their answers spoke of.
	confirmed uint64
}

// A remote is what this operator knows of a peer.
type remote struct {
	number   int
	standing *message.Standing // its latest
	heard    time.Time
	lag      time.Duration // its clock less ours, less the trip here
	early    []*message.Message

	claim     *message.Standing // its oldest answer that is not yet confirmed
	confirmed uint64

	// Its tips ripen for a while before they are fetched, since most of what
	// they name is already on its way.
	ripe, ripening []message.Tip
	ripeAt         time.Time

	greet, greeted bool // it has restarted, and is answered at once, once a round
	budget         int  // names that it may still fetch in this round
	fetches        message.Fetching
	answeredAt     time.Time // when something last came that it was asked for
	failedAt       time.Time // when it last left unanswered a fetch of what it had named
	restsTo        time.Time // until when what it names is not followed

	lost   map[mtc.Hash]bool // the parcels of its front door that were asked for again
	lostAt time.Time         // when the first of them was
}

func newGossiper(c Config) (g gossiper) {
	for number := range c.Policy.Members().All() {
		if number != c.Self {
			g.peers = append(g.peers, &remote{number: number, standing: &message.Standing{}})
		}
	}
	return g
}

func (g *gossiper) peer(number int) *remote {
	if i := slices.IndexFunc(g.peers, func(p *remote) bool { return p.number == number }); i >= 0 {
		return g.peers[i]
	}
	return nil
}

func (n *Node) isUp(p *remote) bool { return n.now.Before(p.heard.Add(silence)) }

// Disconnected says that a peer's connection has ended.
func (n *Node) Disconnected(number int) { n.peer(number).heard = time.Time{} }

func (n *Node) receiveStanding(p *remote, s *message.Standing) {
	if last := p.standing.Stamp; s.Stamp.Boot != last.Boot {
		p.claim, p.greet = nil, true
	} else if s.Stamp.Serial < last.Serial {
		return
	}
	for _, m := range s.Enclosed {
		n.Receive(p.number, m)
	}
	s.Enclosed = nil
	p.standing, p.heard, p.lag = s, n.now, s.Clock.Sub(n.clock)
	// From behind, this operator could not take in what was enclosed.
	if p.claim == nil && s.Echo.Boot == n.Boot && s.Height <= n.height.number {
		p.claim = s
	}
	if !n.now.Before(p.ripeAt) {
		p.ripe, p.ripening, p.ripeAt = p.ripening, s.Tips, n.now.Add(n.pace.ripen)
	}
}

// confirm works out how up to date this operator is. Any 2f peers and itself
// share an honest member with every quorum. So once it has the lanes and the
// height of 2f answers, it knows of each receipt, vote and window from before
// it asked. That ends a recovery, and lets it call a request unknown.
func (n *Node) confirm() {
	var rounds []uint64
	up := 1
	for _, p := range n.peers {
		if p.claim != nil && n.covers(p) {
			p.confirmed, p.claim = max(p.confirmed, p.claim.Echo.Serial), nil
		}
		if rounds = append(rounds, p.confirmed); n.isUp(p) {
			up++
		}
	}
	slices.Sort(rounds)
	if n.confirmed = rounds[len(rounds)-(n.Policy.Quorum-1)]; n.recovering && n.confirmed > 0 {
		n.recovering, n.resumedAt = false, n.now
		n.Log.Info("recovered", "batch", n.height.number)
	}
	if quorate := up >= n.Policy.Quorum; quorate != n.quorate {
		if n.quorate, n.resumedAt = quorate, n.now; !quorate {
			n.Log.Warn("too few operators are reachable", "reachable", up, "quorum", n.Policy.Quorum)
		}
	}
}

// covers reports whether the windows, a peer's lanes and this operator's own are
// here, as far as the peer's claim has them.
func (n *Node) covers(p *remote) bool {
	return n.served >= p.claim.Published && !slices.ContainsFunc(p.claim.Tips, func(tip message.Tip) bool {
		return (tip.Operator == p.number || tip.Operator == n.Self) && tip.Batch >= n.floor() && n.pool.Complete(tip.Name) == nil
	})
}

func (n *Node) gossip() {
	round := n.due(n.gossipAt)
	if round {
		n.serial++
		n.gossipAt = n.now.Add(n.pace.gossip)
		n.due(n.gossipAt)
	}
	for _, p := range n.peers {
		if round || p.greet && !p.greeted {
			n.send(p.number, peer.Control, message.Join(message.Status, n.standingFor(p).Marshal()))
			p.greet, p.greeted = false, !round
		}
		if round {
			p.budget = fetchBudget
		}
	}
}

func (n *Node) standingFor(p *remote) *message.Standing {
	s := &message.Standing{
		Stamp: message.Stamp{Boot: n.Boot, Serial: n.serial}, Echo: p.standing.Stamp, Clock: n.clock, Lag: p.lag,
		Recovering: n.recovering, Busy: n.isBusy(p.number), Published: n.publishedCount(), Height: n.height.number,
	}
	for _, tip := range n.pool.Tips(n.floor(), n.height.number+1) {
		s.Tips = append(s.Tips, message.Tip{Operator: tip.Operator, Batch: tip.Batch, Name: tip.Name})
	}
	if n.head != nil {
		s.Signers = n.head.Signers()
	}
	if n.isUp(p) {
		enclose := func(raw []byte) { s.Enclosed = append(s.Enclosed, &message.Message{Raw: raw}) }
		n.encloseHead(p.standing, enclose)
		n.encloseHeight(p, enclose)
		s.Enclosed = s.Enclosed[max(0, len(s.Enclosed)-message.MaxEnclosed):]
	}
	return s
}

// missed reports whether a peer made its standing after everything that this
// operator sent up to the given round had reached it, or been lost.
func (n *Node) missed(s *message.Standing, serial uint64) bool {
	return s.Recovering || s.Echo.Boot == n.Boot && s.Echo.Serial > serial
}

// encloseHead adds what a peer lacks of the last decision.
func (n *Node) encloseHead(s *message.Standing, enclose func([]byte)) {
	h := n.head
	if h == nil || s.Height >= h.Number && !n.missed(s, h.changed) {
		return
	}
	switch {
	case s.Published < n.publishedCount():
		enclose(message.Join(message.Window, n.published.Marshal()))
	case s.Height == h.Number && h.proof != nil:
		enclose(message.Join(message.Votes, h.proof.Marshal()))
	case s.Height == h.Number+1:
		for _, signature := range h.Signatures {
			if !s.Signers.Has(signature.Operator) {
				enclose(cosignatureMessage(h.Number, signature))
			}
		}
	}
}

// encloseHeight repeats the agreement so far, if it has been going on for a
// round trip of gossip.
func (n *Node) encloseHeight(p *remote, enclose func([]byte)) {
	h := n.height
	if p.standing.Height > h.number || !p.standing.Recovering && (len(h.reports) == 0 || !n.missed(p.standing, h.reports[0].serial+1)) {
		return
	}
	proposals, votes := h.agreement.Gossip(p.number)
	for _, c := range proposals {
		enclose(message.Join(message.Proposal, c.Marshal()))
	}
	for _, v := range votes {
		enclose(message.Join(message.Votes, v.Marshal()))
	}
	for _, r := range h.reports {
		enclose(message.Join(message.Report, r.Marshal()))
	}
}
