package logclient

import (
	"context"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtree"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Edge fetches the log's edge before w's own batch, which is of format 3 and has the given
// outline. It checks that the two make the root and the subtrees that w has.
func (c *Client) Edge(ctx context.Context, w *window.Window, outline bundle.Outline) (mtc.Edge, error) {

	return fetch(ctx, c, api.EdgePath(w.Number), mtc.MaxEdgeSize, func(data []byte) (mtc.Edge, error) {
		before, err := mtc.ParseEdge(data)
		if err == nil {
			_, err = w.Append(before, outline.Full, outline.Last)
		}
		return before, err
	})
}

// Frontier returns the log as of a size within the batch, given the edge before that. If the size
// ends no bundle, it needs the leaves of the one that it lies in.
func (b *Batch) Frontier(before mtc.Edge, size uint64, leaves []mtc.Hash) mtc.Frontier {
	count := size - b.Head.Start
	return before.Open().AppendBundles(b.Outline.Full[:count/bundle.Width]...).Append(leaves[:count%bundle.Width]...)
}

// Prove returns the inclusion proof of an entry of a format 3 batch in a subtree that ends
// within the batch: one of its window's two, or the whole log. The leaves are those of the
// entry's bundle.
func (b *Batch) Prove(before mtc.Edge, to mtc.Subtree, index uint64, leaves []mtc.Hash) ([]mtc.Hash, error) {
	return logtree.Nodes(nil,
		logtree.OfBundle(index&^(bundle.Width-1), leaves),
		logtree.OfBundle(b.Head.End&^(bundle.Width-1), b.Outline.Last),
		logtree.OfBatch(before, b.Outline.Full),
	).Path(index, to.Start, to.End)
}
