package audit

import (
	"context"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/window"
)

// checkOtherTiles checks the tiles of w's own batch to which no entry tile of the newest tree leads.
func (e *exam) checkOtherTiles(ctx context.Context, tree *tree, w *window.Signed, b *logclient.Batch) error {
	const span = bundle.Width * bundle.Width
	for index := b.Head.Start / span; w.Number < e.retainedFrom && index*span < b.Head.End; index++ { // Pruning leaves these.
		if err := tree.checkHashes(ctx, tree.tile(1, index)); err != nil {
			return err
		}
	}
	if w.Size == e.top.Size {
		return nil
	}
	own := newTree(e, w)
	if err := e.checkLastTile(ctx, own, w, b); err != nil {
		return err
	}
	for level := 0; w.Size>>(8*level) > 0; level++ {
		if tile := own.partial(level); tile.Width > 0 && !e.servesTile(ctx, tile) {
			return nil // It is pruned, or no export was made at that size.
		}
	}
	return own.checkHashes(ctx, own.partial(0))
}

// checkLastTile checks the partial entry tile that ends a batch, if the source serves one.
func (e *exam) checkLastTile(ctx context.Context, own *tree, w *window.Signed, b *logclient.Batch) error {
	tile := own.tile(api.EntryLevel, w.Size/bundle.Width)
	if tile.Width == 0 || !e.servesTile(ctx, tile) {
		return nil
	}
	_, err := own.fetch(ctx, tile, bundle.MaxSize, func(plain []byte) error {
		contents, err := new(bundle.Decoder).Split(plain)
		if err != nil {
			return err
		}
		return b.Outline.Check(bundle.Count(b.Head)-1, contents)
	})
	return e.accuse(err, chain{api.OutlinePath(b.Number): b.Outline.Marshal()}, w)
}

// checkHashes checks the tree's partial tiles, and one more with those above it.
func (t *tree) checkHashes(ctx context.Context, tile api.Tile) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := make(chain)
	err := t.rightEdge(ctx, c)
	if err == nil {
		_, err = t.descend(ctx, c, tile)
	}
	return t.exam.accuse(err, c, t.windows...)
}
