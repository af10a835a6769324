package slicer

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Receive takes a message from a peer, as [message.DecodeSliced] gave it.
func (c *Machine) Receive(from int, m *message.Message) {
	p := c.peers.find(from)
	if p == nil || !c.isInForce(m) {
		return
	}
	if slice, ok := c.momentOf(m); ok && slice != c.next() {
		if slice > c.next() {
			p.keepEarly(m)
		} else {
			c.voter.receiveLate(m)
		}
		return
	}
	switch b := m.Body.(type) {
	case *seal.Parcel:
		c.endorser.receive(from, b)
	case *message.Reply:
		c.sealer.receiveReply(from, b)
	case *seal.Seal:
		c.pool.receiveSeal(from, b)
	case *apply.Proposal:
		c.voter.receiveBody(p, b)
	case *agree.Proposal, agree.Votes:
		c.receiveAgreement(m)
	case *window.SignedSlice:
		c.receiveSigned(from, b)
	case *message.Pulse:
		c.receivePulse(p, b)
	case message.Want:
		c.gossip.serve(p, b)
	case *message.Recall:
		c.gossip.serveRecall(p, b)
	case message.Heads:
		c.catchup.receiveHeads(b)
	case message.Changes:
		c.catchup.pages.add(page{from, b, m.Revision})
		c.replayPages()
	case *message.Opening:
		c.catchup.receiveOpening(b)
	case *message.Records:
		c.backfill.receive(from, b)
	case *message.Endings:
		c.copier.receive(from, b)
	case message.ChainRecord:
		if !p.taught { // Checking one is slow.
			p.taught = true
			c.amender.receiveRecord(b)
		}
	case *policy.Amendment:
		if !p.offered && c.amender.offered == nil {
			p.offered = true
			_ = c.amender.offer(b) // One that is refused here is another's to record.
		}
	}
}

// isInForce reports whether a message was checked against the keys that the slicer knows
// for its batch. It may have learned of an amendment since the check.
func (c *Machine) isInForce(m *message.Message) bool {
	var batch uint64
	switch b := m.Body.(type) {
	case *seal.Parcel:
		batch = b.Batch
	case *seal.Seal:
		batch = b.Parcel.Batch
	case *message.Reply, *apply.Proposal:
		batch = c.state.Batch()
	case *agree.Proposal:
		batch = b.Batch
	case agree.Votes:
		batch = b[0].Batch
	case *window.SignedSlice:
		batch = b.Batch
	case *message.Opening:
		batch = b.Signed.Number
	}
	return m.Revision >= c.newest.At(batch).Revision()
}

// momentOf returns the slice that must be the next for a message to be of use, if there is
// such a slice. A few signatures are of use only after their head's decision.
func (c *Machine) momentOf(m *message.Message) (slice uint64, ok bool) {
	switch b := m.Body.(type) {
	case *apply.Proposal:
		return b.Number, true
	case *agree.Proposal:
		return b.Slice, true
	case agree.Votes:
		return b[0].Slice, true
	case *window.SignedSlice:
		return b.Number + 1, b.Number >= c.next() && len(b.Signatures) < c.newest.Quorum
	}
	return 0, false
}

// receiveAgreement takes a proposal or votes. Any other batch than the open one could choose other keys.
func (c *Machine) receiveAgreement(m *message.Message) {
	switch b := m.Body.(type) {
	case *agree.Proposal:
		if b.Batch == c.state.Batch() {
			c.voter.receiveProposal(b, m.Raw)
		}
	case agree.Votes:
		if b[0].Batch == c.state.Batch() {
			c.voter.receiveVotes(b, m.Raw)
		}
	}
}

func (c *Machine) receiveSigned(from int, s *window.SignedSlice) {
	if s.Number >= c.next() {
		c.catchup.receiveSigned(s)
	} else {
		c.headSigner.receive(s)
		c.comparer.receive(from, s)
	}
}

func (c *Machine) receivePulse(p *remote, s *message.Pulse) {
	if last := p.pulse.Stamp; s.Stamp.Boot == last.Boot && s.Stamp.Serial < last.Serial {
		return
	}
	for _, m := range s.Enclosed {
		c.Receive(p.number, m)
	}
	s.Enclosed = nil
	if !slices.Equal(s.Synced, p.pulse.Synced) {
		c.door.stir()
	}
	c.peers.hear(p, s)
}

// replayPages takes the pages of the past that have been reached, unless the last is still on its way to the disk.
func (c *Machine) replayPages() {
	for {
		reached := c.next()
		if len(c.storer.queue) >= maxUnstored {
			reached--
		}
		p, ok := c.catchup.pages.take(reached)
		if !ok {
			return
		}
		c.receiveChanges(p.links, p.revision)
	}
}

func (c *Machine) receiveChanges(links message.Changes, revision int) {
	full := len(c.storer.queue) >= maxUnstored
	for _, link := range links {
		if full && link.Change.Number >= c.next() {
			return
		}
		if state := c.catchup.replay(link); state != nil {
			c.catchup.pages.measure(link.Change)
			c.decide(state, &message.Outcome{Change: link.Change, Head: state.Head().Hash()})
		}
		if s := link.Signed; s != nil && s.Number < c.next() && revision >= c.newest.At(s.Batch).Revision() {
			c.headSigner.receive(s)
		}
	}
}
