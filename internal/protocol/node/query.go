package node

import (
	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/request"
)

// Recovering reports whether the node has yet to catch up after its start. Until
// it has, it must not answer clients.
func (n *Node) Recovering() bool { return n.recovering }

// Outcomes returns the outcome lists of the published batches that are still
// kept. Any goroutine may use them.
func (n *Node) Outcomes() tally.History {
	h := n.history
	for len(h) > 0 && h.Last().Batch >= n.served {
		h = h[:len(h)-1]
	}
	return h
}

// Pending returns what the node knows of a request beyond its Outcomes: where it
// is, and the verdicts so far.
func (n *Node) Pending(id request.ID) (tally.Outcome, bool) {
	if slot, ok := n.pool.Find(id); ok && n.pool.At(slot).Parcel != nil {
		r := n.pool.At(slot)
		found := tally.Finding{Yes: r.Yes, No: n.pool.Objections(slot)}
		return tally.Outcome{ID: id, Parcel: r.Parcel.Name, Position: int(r.Position), Finding: found}, true
	}
	for _, o := range n.history.Find(id) {
		o.State = tally.Waiting
		return o, true
	}
	return tally.Outcome{}, false
}

// Barrier returns a mark of the present. Once Confirmed has reached it, the node
// knows of every request that had a receipt before now.
func (n *Node) Barrier() uint64 { return n.serial + 1 }

// Confirmed returns the last Barrier that has been passed.
func (n *Node) Confirmed() uint64 { return n.confirmed }

// Health returns the node's account of itself and its peers.
func (n *Node) Health() api.Health {
	h := api.Health{
		Operator: n.Self, Policy: n.Policy.Hash(), Recovering: n.recovering,
		Published: n.served, Round: n.height.agreement.Round(), Backlog: n.backlog.total,
	}
	for _, p := range n.peers {
		peer := api.Peer{
			Operator: p.number, Up: n.isUp(p), Recovering: p.standing.Recovering, Published: p.standing.Published,
			Verdicts: n.scores[p.number].Verdicts, Disagreements: n.scores[p.number].Disagreements,
		}
		if p.standing.Echo.Boot == n.Boot {
			peer.ClockOffset = (p.lag - p.standing.Lag) / 2 // the two trips cancel
		}
		h.Peers = append(h.Peers, peer)
	}
	return h
}
