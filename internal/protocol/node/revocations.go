package node

import "github.com/lantern-trust/lantern/internal/protocol/tally"

// Revocations returns where the revocations are that may still be taken up, by their parcels' batch.
func (n *Node) Revocations() map[uint64][]tally.Outcome {
	found := map[uint64][]tally.Outcome{}
	for _, parcel := range n.lanes.Parcels() {
		if !parcel.HasRevocations() || parcel.Batch+3 <= n.signer.publishedCount() {
			continue
		}
		for i, id := range parcel.IDs {
			if parcel.IsRevocation(i) {
				found[parcel.Batch] = append(found[parcel.Batch], tally.Outcome{ID: id, Parcel: parcel.Name, Position: i})
			}
		}
	}
	return found
}
