package node

import (
	"errors"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/window"
)

// Receive takes a message from a peer, whose signatures have been checked.
func (n *Node) Receive(from int, m *message.Message) {
	if from != 0 && n.peers.find(from) == nil || !n.isInForce(m) {
		return
	}
	n.fetcher.suspect = true
	if cut, ok := m.Body.(lane.Cut); ok { // of any batch
		n.repairer.sawOther(cut.Name(n.Policy))
	}
	if batch, ok := closeOf(m); ok && batch != n.signer.next() {
		if batch == n.signer.next()+1 {
			n.peers.keepEarly(from, m) // The peer is a moment ahead.
		}
		return
	}
	switch b := m.Body.(type) {
	case *message.Unpacked:
		n.repairer.saw(b.Ref())
		n.follower.receiveParcel(from, b, m.Raw)
	case *lane.Record:
		n.repairer.sawOther(b.Name)
		n.follower.receiveRecord(from, b, m.Raw)
	case message.Asking:
		n.follower.receiveReminder(from, b)
	case *lane.Report:
		n.closer.receiveReport(b, m.Raw)
	case lane.Cut:
		n.closer.receiveCut(from, b)
	case *agree.Proposal:
		n.closer.receiveProposal(b, m.Raw)
	case agree.Votes:
		n.closer.receiveVotes(b, m.Raw)
	case *message.Cosignature:
		n.signer.receiveSignature(from, b.Signature)
	case *window.Signed:
		n.catchup.receiveWindow(b)
	case *tally.Header:
		n.repairer.sawOther(b.Name)
		n.catchup.receiveHeader(from, b, m.Raw)
	case *tally.Page:
		n.repairer.sawOther(b.Name)
		n.catchup.receivePage(from, b, m.Raw)
	case message.ChainRecord:
		n.receiveChainRecord(n.peers.find(from), b)
	case message.Fetching:
		n.repairer.serve(n.peers.find(from), b)
	case *message.Heartbeat:
		n.receiveHeartbeat(n.peers.find(from), b)
	}
}

// isInForce reports whether a message was checked against the keys that this node
// knows for its batch. The node may have learned of an amendment since the check.
func (n *Node) isInForce(m *message.Message) bool {
	batch, signed := closeOf(m)
	switch b := m.Body.(type) {
	case *message.Cosignature:
		return true // It is checked later.
	case *message.Unpacked:
		// A restart may know no more than the last decision does, and must read the parcel.
		return n.newest.At(n.signer.next() + 1).Everyone().Has(b.Sender)
	case *lane.Record:
		batch, signed = b.Batch, true
	case *window.Signed:
		err := b.CheckKnown(n.newest)
		return err == nil || errors.Is(err, window.ErrUnknownPolicy) && b.InForce == n.newest.RevisionHash()
	}
	return !signed || m.Revision >= n.newest.At(batch).Revision()
}

// receiveChainRecord checks one record of a peer in a round, since that is slow.
func (n *Node) receiveChainRecord(p *remote, record message.ChainRecord) {
	if p.taught {
		return
	}
	p.taught = true
	if chain, err := n.amender.chain.ExtendEncoded(record); err == nil {
		n.Follow(chain)
	}
}

// closeOf returns the only batch during which a message means anything, if
// there is such a batch. A signature follows its window's decision.
func closeOf(m *message.Message) (batch uint64, ok bool) {
	switch b := m.Body.(type) {
	case *lane.Report:
		return b.Batch, true
	case lane.Cut:
		return b.Batch(), true
	case *agree.Proposal:
		return b.Batch, true
	case agree.Votes:
		return b[0].Batch, true
	case *message.Cosignature:
		return b.Number + 1, true
	}
	return 0, false
}

func (n *Node) receiveHeartbeat(p *remote, s *message.Heartbeat) {
	if last := p.heartbeat.Stamp; s.Stamp.Boot == last.Boot && s.Stamp.Serial < last.Serial {
		return
	}
	for _, m := range s.Enclosed {
		n.Receive(p.number, m)
	}
	s.Enclosed = nil
	n.gossip.hear(p, s)
}
