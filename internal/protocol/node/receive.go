package node

import (
	"slices"

	"github.com/lantern-trust/lantern/internal/protocol/agree"
	"github.com/lantern-trust/lantern/internal/protocol/evidence"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/window"
)

// maxEarly is how many of a peer's messages are kept for the next height.
const maxEarly = 32

// Receive takes a message from a peer.
func (n *Node) Receive(from int, m *message.Message) {
	n.suspect = true
	switch b := m.Body.(type) {
	case *message.Unpacked:
		n.receiveParcel(from, b, m.Raw)
	case *lane.Record:
		n.receiveRecord(b, m.Raw)
	case message.Asking:
		n.receiveAsking(from, b)
	case *lane.Report:
		if n.isCurrent(from, m, b.Batch) {
			n.receiveReport(b, m.Raw)
		}
	case lane.Cut:
		if n.isCurrent(from, m, b.Batch()) {
			n.receiveCut(from, b)
		}
	case *agree.Proposal:
		if n.isCurrent(from, m, b.Batch) {
			n.receiveProposal(b, m.Raw)
		}
	case agree.Votes:
		if n.isCurrent(from, m, b[0].Batch) {
			n.receiveVotes(b, m.Raw)
		}
	case *message.Cosignature:
		if n.isCurrent(from, m, b.Number+1) && n.head != nil {
			n.receiveCosignature(from, b.Signature)
		}
	case *window.Signed:
		n.receiveWindow(b)
	case *tally.Header:
		n.receiveHeader(b, m.Raw)
	case *tally.Page:
		n.receivePage(b, m.Raw)
	case message.Fetching:
		n.serve(n.peer(from), b)
	case *message.Standing:
		n.receiveStanding(n.peer(from), b)
	}
}

// isCurrent reports whether a message is for this height. One for the next
// height comes from a peer that is a moment ahead, and is kept until then.
func (n *Node) isCurrent(from int, m *message.Message, batch uint64) bool {
	if p := n.peer(from); p != nil && batch == n.height.number+1 && len(p.early) < maxEarly {
		p.early = append(p.early, m)
	}
	return batch == n.height.number
}

// replayEarly receives again what came before the height changed.
func (n *Node) replayEarly() {
	for _, p := range n.peers {
		early := p.early
		p.early = nil
		for _, m := range early {
			n.Receive(p.number, m)
		}
	}
}

func (n *Node) receiveRecord(c *lane.Record, raw []byte) {
	if c.Batch < n.floor() || c.Batch > n.height.number+1 || n.pool.Has(c.Name) {
		return
	}
	n.countHolds(&c.Head)
	// A liar can fill its lane with one fork and report another. From the close,
	// what a report names is therefore taken in any case; each chain has a cap of its own.
	wanted := n.arrived(c.Name)
	needed := wanted.reported && n.passed(n.Policy.Close(n.height.number))
	if !n.restoring && !needed && !n.pool.HasRoom(c) {
		if wanted.asked != nil {
			n.wants[c.Name] = new(wanted) // or the next pass would fetch it again at once
		}
		return
	}
	if wanted.above = wanted.above.Plus(c.Load()); c.Seq > 0 && wanted.above.Fits(n.Policy) {
		n.expect(c.Parent, wanted)
	}
	if rival, forked := n.pool.Rival(c); forked {
		n.accuse(c.Operator, message.Record, func(s Store) ([]byte, error) { return s.Read(rival) }, raw)
	}
	n.store(c.Batch, c.Name, raw)
	n.completed(n.pool.AddRecord(c))
}

// completed acts on records whose ancestors and parcels are all here.
func (n *Node) completed(links []*lane.Link) {
	for _, link := range links {
		for _, parcel := range link.Parcels {
			if link.Operator == n.Self {
				n.noteOwnHold(link.Batch, n.parcels[parcel.Name])
			}
		}
		for _, slot := range link.Yes {
			n.review(slot)
		}
		for _, no := range link.No {
			n.review(no.Slot)
		}
	}
}

// accuse keeps two messages that conflict: one pair of a kind for each
// operator and height.
func (n *Node) accuse(operator int, kind message.Kind, first func(Store) ([]byte, error), second []byte) {
	accused := n.height.accused
	if n.restoring || slices.Contains(accused[operator], kind) {
		return
	}
	accused[operator] = append(accused[operator], kind)
	n.onDisk(false, func(s Store) error {
		raw, err := first(s)
		if err == nil {
			s.Keep(evidence.New(raw, second))
		}
		return ignoreNotFound(err)
	}, nothing)
}

// accuseOf is accuse for two bodies that are at hand.
func (n *Node) accuseOf(operator int, kind message.Kind, first, second []byte) {
	n.accuse(operator, kind, func(Store) ([]byte, error) { return message.Join(kind, first), nil }, message.Join(kind, second))
}
