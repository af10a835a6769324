package slicer

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/mtc"
)

// What a peer is served in a round of pulses.
const (
	maxRecalls  = 8                              // pages of the past
	maxRecalled = maxRecalls * pageOfRecordsSize // bytes of those: one change can make a page several times that size
	maxCopied   = 8 << 20                        // bytes from memory, each of which the slicer's own step copies
)

// gossip sends each peer a pulse a few times a second, with the votes that it seems to have
// missed, and serves what it asks for. Lost messages, restarts and lost disks are all mended so.
type gossip struct {
	*env
	peers      *peers
	headSigner *headSigner
	pool       *pool
	amender    *amender
	voter      *voter

	beatAt time.Time
	last   message.Pulse // as every peer was told
}

// beat sends pulses in rounds, and at once when there is news that a door or a leader waits for.
func (g *gossip) beat() {
	round := g.due(g.beatAt)
	if round {
		g.peers.serial++
		g.beatAt = g.now.Add(g.ripening())
		g.due(g.beatAt)
	}
	s := g.pulse()
	// The log need not have synced the signatures that a pulse announces, so it waits for the slicer's copy.
	announces := !slices.Equal(s.Synced, g.last.Synced)
	news := announces || s.Recovering != g.last.Recovering || s.Waiting && (!g.last.Waiting || s.Next != g.last.Next)
	g.last = s
	for _, p := range g.peers.all {
		if round {
			p.allowance = allowance{}
			g.amender.tutor(p)
		}
		if greet := p.greet && !p.greeted; round || news || greet {
			p.greet, p.greeted = false, p.greeted || greet
			g.sendPulse(p, s, round || greet, announces)
		}
	}
}

func (g *gossip) pulse() message.Pulse {
	s := message.Pulse{
		Stamp: message.Stamp{Boot: g.Boot, Serial: g.peers.serial}, Recovering: !g.peers.acts(), Waiting: g.peers.acts() && g.voter.needsSlice(),
		Next: g.next(), Published: g.headSigner.published, Amendments: g.amender.chain.Len(), Offer: g.amender.offerName(),
		Clock: g.clock, Windows: g.headSigner.storer.closed,
	}
	if tip := g.headSigner.tip(); tip != nil {
		s.Signers = tip.Signers()
	}
	for _, h := range g.headSigner.synced[max(0, len(g.headSigner.synced)-message.MaxSynced):] {
		s.Synced = append(s.Synced, summarize(h))
	}
	return s
}

// sendPulse encloses votes whenever the pulse may end a recovery.
func (g *gossip) sendPulse(p *remote, s message.Pulse, full, announces bool) {
	speaker, own := g, g.StandsFor
	// A stand-in echoes only with its operator's slice and votes. It tells other peers its own, to get the decision that it lacks.
	if own == nil || p.pulse.Recovering || p.pulse.Next > own.next() {
		if own != nil && own.next() >= g.next() {
			speaker = own.gossip
		}
		s.Echo, s.Next = p.pulse.Stamp, speaker.next()
	}
	s.Lag, s.Load = p.lag, g.peers.load.For[p.number]
	if p.pulse.Recovering || full && g.peers.isUp(p) {
		for _, raw := range speaker.missedBy(p) {
			s.Enclosed = append(s.Enclosed, &message.Message{Raw: raw})
		}
		s.Enclosed = s.Enclosed[max(0, len(s.Enclosed)-message.MaxEnclosed):]
	}
	switch raw := frame(message.SlicePulse, &s); {
	case announces:
		g.send(only(p.number), raw)
	case len(s.Enclosed) > 0:
		g.relay(only(p.number), raw)
	default:
		g.mention(only(p.number), raw)
	}
}

// missedBy returns the last decision, or the agreement so far, if a peer has had the time to get it and has not.
func (g *gossip) missedBy(p *remote) (messages [][]byte) {
	v, s := g.voter, p.pulse
	// It made its pulse after all that this operator sent up to that round had reached it, or been lost.
	saw := func(round uint64) bool { return s.Recovering || s.Echo.Boot == g.Boot && s.Echo.Serial > round }
	if s.Next+1 == g.next() && v.last != nil && saw(g.headSigner.changed) {
		messages = append(messages, frame(message.SliceVotes, v.last))
	}
	if !v.active || s.Next > g.next() || !saw(v.began+1) {
		return messages
	}
	proposals, votes := v.agreement.Gossip(p.number)
	for _, proposal := range proposals {
		messages = append(messages, frame(message.SliceProposal, proposal))
	}
	for _, some := range votes {
		messages = append(messages, frame(message.SliceVotes, some))
	}
	return messages
}

func (g *gossip) serve(p *remote, names message.Want) {
	names = names[:min(len(names), maxNames-p.names)]
	p.names += len(names)
	for _, name := range names {
		if p.copied >= maxCopied {
			return
		}
		if raw := g.named(name); raw != nil {
			p.copied += len(raw)
			g.relay(only(p.number), raw)
		} else {
			g.sendStored(p.number, name)
		}
	}
}

// named returns the message of that name, if it is in memory.
func (g *gossip) named(name mtc.Hash) []byte {
	if h := g.pool.byName[name]; h != nil && h.parcel != nil {
		return frame(message.SliceParcel, h.parcel)
	}
	if c := g.voter.candidates[name]; c != nil && c.body != nil {
		return frame(message.SliceBody, c.body)
	}
	if g.amender.offered != nil && name == g.amender.offerName() {
		return frame(message.SliceOffer, g.amender.offered)
	}
	// A signature of this operator's alone may have come back from a peer. It leaves only after the recovery, as a new one would.
	if s := g.headSigner.named(name); s != nil && (g.peers.recovered || s.Signers() != only(g.Self)) {
		return frame(message.SliceSigned, s)
	}
	return nil
}

func (g *gossip) serveRecall(p *remote, r *message.Recall) {
	if !p.recalling && p.recalls < maxRecalls && p.recalled < maxRecalled {
		p.recalling = true
		p.recalls++
		g.start(&Recall{policy: g.newest, peer: p.number, asked: *r})
	}
}

func (g *gossip) recalled(t *Recall) {
	if p := g.peers.find(t.peer); p != nil {
		if p.recalling = false; t.answer != nil {
			p.recalled += len(t.answer)
			g.mention(only(t.peer), t.answer)
		}
	}
}
