package node

import (
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
)

// Revocations returns where the revocations are that may still be taken up, by their parcels' batch.
// It leaves out those that a liar may have made up.
func (n *Node) Revocations() map[uint64][]tally.Outcome {
	found := map[uint64][]tally.Outcome{}
	for _, parcel := range n.lanes.Parcels() {
		if !parcel.HasRevocations() || parcel.Batch+3 <= n.signer.publishedCount() {
			continue
		}
		for i, id := range parcel.IDs {
			if parcel.IsRevocation(i) && n.isProven(parcel, i) {
				found[parcel.Batch] = append(found[parcel.Batch], tally.Outcome{ID: id, Parcel: parcel.Name, Position: i})
			}
		}
	}
	return found
}

// isProven reports whether an honest operator holds a request or has passed it.
func (n *Node) isProven(p *lane.Parcel, position int) bool {
	yes := n.lanes.At(p.Slots[position]).Yes
	return n.lanes.vouched(n.lanes.parcels[p.Name]) || yes.Has(n.Self) || yes.Len() > n.Policy.Faults()
}
