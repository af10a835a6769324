package logclient

import (
	"context"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// Nodes reads the tree of a log of some size from the source's tiles, each once. The caller must check
// what they lead to, and may not use the result from several goroutines.
func (c *Client) Nodes(ctx context.Context, size uint64) mtc.Nodes {
	type place struct {
		level int
		start uint64
	}
	tiles := map[place][]mtc.Hash{}
	return func(height int, index uint64) (_ mtc.Hash, err error) {
		first, end := index<<(height%8), (index+1)<<(height%8)
		at := place{height / 8, first &^ (bundle.Width - 1)}
		tile := tiles[at]
		if at.start+uint64(len(tile)) < end {
			if tile, err = c.hashes(ctx, at.level, at.start, max(end, min(at.start+bundle.Width, size>>(8*at.level)))); err != nil {
				return mtc.Hash{}, err
			}
			tiles[at] = tile
		}
		return mtc.Root(tile[first-at.start : end-at.start]), nil
	}
}
