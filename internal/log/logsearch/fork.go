package logsearch

import (
	"fmt"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
)

// A watch passes over the entries that it has searched while their batch was open. So it checks that they are still there.

// searchedHash is what a [Place] keeps of a batch's entries before an index. The leaves are as for [logclient.Batch.Frontier].
func searchedHash(b *logclient.Batch, end uint64, leaves []mtc.Hash) mtc.Hash {
	return b.Frontier(mtc.Edge{}, end, leaves).Batch().Hash
}

// finder returns the matcher's, which also notes if the batch of the place has other entries by now.
func (w *Watch) finder() finder[Sighting] {
	at := w.Place
	return func(b *logclient.Batch, i int, c *bundle.Contents) ([]Sighting, error) {
		first := b.Head.Start + uint64(i)*bundle.Width
		if b.Number == at.OpenBatch && at.OpenHash != (mtc.Hash{}) && first <= at.OpenEnd && at.OpenEnd <= first+uint64(len(c.Leaves)) &&
			searchedHash(b, at.OpenEnd, c.Leaves) != at.OpenHash {
			w.forked.Store(true)
		}
		return w.matcher.find(b, i, c)
	}
}

// checkFork comes before a batch that ends at an index is reported. After its error, the place is that batch's start.
func (w *Watch) checkFork(batch, end uint64) error {
	if batch != w.OpenBatch || !w.forked.Load() && w.OpenEnd <= end {
		return nil
	}
	w.OpenEnd, w.OpenHash = 0, mtc.Hash{}
	if err := w.move(false); err != nil {
		return err
	}
	return reportError{fmt.Errorf("the log has forked: batch %d lacks entries that a quorum signed, and that this watch has searched; the next run searches it again", batch)}
}
