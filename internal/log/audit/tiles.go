package audit

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// A tree checks a source's tiles against the root in one window or checkpoint, as a stock
// tile client would: the partial tiles together give the root, and each full
// tile is a hash in the tile above.
type tree struct {
	exam *exam
	log  mtc.Subtree
	// Evidence rests on these.
	windows    []*window.Signed
	checkpoint []byte // nil if the root is a window's

	mu    sync.Mutex
	upper map[api.Tile][]byte // checked: the partial tiles, and some full ones above level 0
}

func newTree(e *exam, top *window.Signed) *tree {
	return &tree{exam: e, log: mtc.Subtree{End: top.Size, Hash: top.Root}, windows: []*window.Signed{top}}
}

// tile returns the tile of the tree at a level and index, with its width.
func (t *tree) tile(level int, index uint64) api.Tile {
	hashes := t.log.End >> (8 * max(level, 0))
	return api.Tile{Level: level, Index: index, Width: int(min(hashes-min(hashes, index*bundle.Width), bundle.Width))}
}

// partial returns the last tile of a level. Its width may be zero.
func (t *tree) partial(level int) api.Tile { return t.tile(level, t.log.End>>(8*level)/bundle.Width) }

func hashesOf(tile cryptobyte.String) (hashes []mtc.Hash) {
	mtc.ReadHashes(&tile, &hashes, len(tile)/mtc.HashSize)
	return hashes
}

func (t *tree) fetch(ctx context.Context, tile api.Tile, limit int, check func([]byte) error) ([]byte, error) {
	data, err := obtain(ctx, t.exam, func(ctx context.Context) ([]byte, error) { return t.exam.client.Raw(ctx, tile.Path(), limit, check) })
	if err == nil {
		t.exam.tiles.Add(1)
	}
	return data, err
}

func (t *tree) fetchHashes(ctx context.Context, tile api.Tile, check func([]mtc.Hash) error) ([]byte, error) {
	size := tile.Width * mtc.HashSize
	return t.fetch(ctx, tile, size, func(data []byte) error {
		if len(data) != size {
			return fmt.Errorf("%d bytes, want %d", len(data), size)
		}
		return check(hashesOf(data))
	})
}

// A chain is the answers that tie a tile to the root.
type chain map[string][]byte

// rightEdge fetches and checks the partial tiles, if that has not been done,
// and adds them to c. It needs mu.
func (t *tree) rightEdge(ctx context.Context, c chain) (err error) {
	edge, tiles := mtc.Edge{Size: t.log.End}, make(map[api.Tile][]byte)
	var last string
	for level := (bits.Len64(t.log.End) - 1) / 8; level >= 0; level-- {
		tile := t.partial(level)
		if tile.Width == 0 {
			continue
		}
		data := t.upper[tile]
		if data == nil {
			if data, err = t.fetchHashes(ctx, tile, func([]mtc.Hash) error { return nil }); err != nil {
				return err
			}
			last = tile.Path()
		}
		tiles[tile], c[tile.Path()] = data, data
		if last != "" {
			edge.Hashes = append(edge.Hashes, logclient.Peaks(hashesOf(data))...)
		}
	}
	if last != "" && edge.Root() != t.log.Hash {
		return &logclient.WrongError{Path: last, Served: c[last], Err: errors.New("the partial tiles do not give the signed root")}
	}
	const mostKept = 256
	if t.upper == nil || len(t.upper) > mostKept {
		t.upper = tiles
	}
	return nil
}

// descend returns the hashes of a tile, and adds it and those above it to c.
// It needs mu and the right edge.
func (t *tree) descend(ctx context.Context, c chain, tile api.Tile) ([]mtc.Hash, error) {
	data := t.upper[tile]
	if tile.Width == bundle.Width {
		above, err := t.descend(ctx, c, t.tile(tile.Level+1, tile.Index/bundle.Width))
		if err == nil && data == nil {
			data, err = t.fetchFull(ctx, tile, above)
		}
		if err != nil {
			return nil, err
		}
		t.upper[tile], c[tile.Path()] = data, data
	}
	return hashesOf(data), nil
}

func (t *tree) fetchFull(ctx context.Context, tile api.Tile, above []mtc.Hash) ([]byte, error) {
	return t.fetchHashes(ctx, tile, func(hashes []mtc.Hash) error {
		if mtc.Root(hashes) != above[tile.Index%bundle.Width] {
			return errors.New("it does not match the tile above, which leads to the signed root")
		}
		return nil
	})
}

// leaves returns the hashes of a tile of level 0, and adds its chain to c.
// Only the shared tiles above it are fetched under the lock.
func (t *tree) leaves(ctx context.Context, c chain, index uint64) (hashes []mtc.Hash, err error) {
	tile := t.tile(0, index)
	shared := tile
	if tile.Width == bundle.Width {
		shared = t.tile(1, index/bundle.Width)
	}
	t.mu.Lock()
	if err = t.rightEdge(ctx, c); err == nil {
		hashes, err = t.descend(ctx, c, shared)
	}
	t.mu.Unlock()
	if err != nil || shared == tile {
		return hashes, err
	}
	c[tile.Path()], err = t.fetchFull(ctx, tile, hashes)
	return hashesOf(c[tile.Path()]), err
}

// checkEntries checks an entry tile and the tiles above it, and returns them.
func (t *tree) checkEntries(ctx context.Context, index uint64) (chain, error) {
	c := make(chain)
	if t.checkpoint != nil {
		c[api.PathCheckpoint] = t.checkpoint
	}
	leaves, err := t.leaves(ctx, c, index)
	if err == nil {
		tile := t.tile(api.EntryLevel, index)
		c[tile.Path()], err = t.fetch(ctx, tile, bundle.MaxSize, func(plain []byte) error {
			contents, err := new(bundle.Decoder).Split(plain)
			if err == nil && !slices.Equal(contents.Leaves, leaves) {
				return errors.New("its entries do not match the tile of level 0, which leads to the signed root")
			}
			return err
		})
	}
	return c, t.exam.accuse(err, c, t.windows...)
}

// checkBundle checks the tiles of bundle i of w's own batch, and that they
// hold what the batch head does. Otherwise the signers have shown tile clients
// one log and relying parties another.
func (t *tree) checkBundle(ctx context.Context, w *window.Signed, b *logclient.Batch, i int) error {
	index := b.Head.Start/bundle.Width + uint64(i)
	c, err := t.checkEntries(ctx, index)
	if err != nil {
		return err
	}
	path := t.tile(0, index).Path()
	leaves := hashesOf(c[path])
	if count, root := b.Outline.Bundle(i); count > len(leaves) || mtc.Root(leaves[:count]) != root {
		c[api.OutlinePath(b.Number)] = b.Outline.Marshal()
		err := fmt.Errorf("the signed root of the log does not contain the signed head of batch %d", b.Number)
		return t.exam.accuse(&logclient.WrongError{Path: path, Served: c[path], Err: err}, c, t.windows[0], w)
	}
	return nil
}
