package node

import (
	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/window"
)

// Receive takes a message from a peer, whose signatures have been checked.
func (n *Node) Receive(from int, m *message.Message) {
	n.fetcher.suspect = true
	if batch, ok := closeOf(m); ok && batch != n.signer.next() {
		if batch == n.signer.next()+1 {
			n.peers.keepEarly(from, m) // The peer is a moment ahead.
		}
		return
	}
	switch b := m.Body.(type) {
	case *message.Unpacked:
		n.follower.receiveParcel(from, b, m.Raw)
	case *lane.Record:
		n.follower.receiveRecord(b, m.Raw)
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
		n.catchup.receiveHeader(b, m.Raw)
	case *tally.Page:
		n.catchup.receivePage(b, m.Raw)
	case message.Fetching:
		n.repairer.serve(n.peers.find(from), b)
	case *message.Standing:
		n.receiveHeartbeat(n.peers.find(from), b)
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

func (n *Node) receiveHeartbeat(p *remote, s *message.Standing) {
	if last := p.heartbeat.Stamp; s.Stamp.Boot == last.Boot && s.Stamp.Serial < last.Serial {
		return
	}
	for _, m := range s.Enclosed {
		n.Receive(p.number, m)
	}
	s.Enclosed = nil
	n.gossip.hear(p, s)
}
