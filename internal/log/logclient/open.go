package logclient

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// parallelTiles are read at once. The outline of five million entries takes 77.
const parallelTiles = 8

// Open is the open batch as of a slice that a quorum has signed.
type Open struct {
	*Batch
	Slice  *window.SignedSlice
	Before mtc.Edge
}

// Open makes the outline of the open batch from tiles, and checks it against a verified slice that
// has entries. The log was last at before. known is nil, or an earlier result for the batch.
func (c *Client) Open(ctx context.Context, s *window.SignedSlice, before mtc.Subtree, known *Open) (_ *Open, err error) {
	o, start := &Open{Batch: &Batch{Number: s.Batch, open: true}, Slice: s}, mtc.DenseStart(before.End)
	if known != nil {
		o.Before, o.Outline.Full = known.Before, known.Outline.Full
	} else if o.Before, err = c.edgeBefore(ctx, s.Batch, before); err != nil {
		return nil, err
	}
	roots, err := c.hashes(ctx, 1, start/bundle.Width+uint64(len(o.Outline.Full)), s.Size/bundle.Width)
	if err != nil {
		return nil, err
	}
	if o.Outline.Last, err = c.hashes(ctx, 0, s.Size&^(bundle.Width-1), s.Size); err != nil {
		return nil, err
	}
	o.Outline.Full = slices.Concat(o.Outline.Full, roots)
	after := o.Before.Open().AppendBundles(o.Outline.Full...).Append(o.Outline.Last...)
	if after.Root() != s.Root {
		return nil, &WrongError{Path: api.PathTiles, Err: fmt.Errorf("they do not lead from the last window to slice %d", s.Number)}
	}
	o.Head = after.Batch()
	return o, nil
}

// edgeBefore returns the right edge of the log before an open batch. The upper tiles are made from
// every batch there has been, so a source that is still copying those is asked for the edge itself.
func (c *Client) edgeBefore(ctx context.Context, batch uint64, log mtc.Subtree) (mtc.Edge, error) {
	if edge, err := c.edgeAt(ctx, log); !errors.Is(err, ErrNotYet) {
		return edge, err
	}
	return fetch(ctx, c, api.EdgePath(batch), mtc.MaxEdgeSize, func(data []byte) (mtc.Edge, error) {
		edge, err := mtc.ParseEdge(data)
		if err == nil && (edge.Size != log.End || edge.Root() != log.Hash) {
			err = errors.New("it does not give the signed root")
		}
		return edge, err
	})
}

// edgeAt reads the right edge of a log from its partial tiles.
func (c *Client) edgeAt(ctx context.Context, log mtc.Subtree) (mtc.Edge, error) {
	edge := mtc.Edge{Size: log.End}
	if log.End == 0 {
		return edge, nil
	}
	for level := (bits.Len64(log.End) - 1) / 8; level >= 0; level-- {
		end := log.End >> (8 * level)
		hashes, err := c.hashes(ctx, level, end&^(bundle.Width-1), end)
		if err != nil {
			return edge, err
		}
		edge.Hashes = append(edge.Hashes, Peaks(hashes)...)
	}
	if edge.Root() != log.Hash {
		return edge, &WrongError{Path: api.PathTiles, Err: errors.New("the partial tiles do not give the signed root")}
	}
	return edge, nil
}

// Peaks returns the roots of the largest full subtrees that cover a partial tile, from left to right.
func Peaks(hashes []mtc.Hash) (roots []mtc.Hash) {
	for len(hashes) > 0 {
		subtree := 1 << (bits.Len(uint(len(hashes))) - 1)
		roots, hashes = append(roots, mtc.Root(hashes[:subtree])), hashes[subtree:]
	}
	return roots
}

// hashes returns those of one level of tiles from first to end-1, unchecked.
func (c *Client) hashes(ctx context.Context, level int, first, end uint64) ([]mtc.Hash, error) {
	all := make([]mtc.Hash, max(first, end)-first)
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(parallelTiles)
	for next := first; next < end; next = next&^(bundle.Width-1) + bundle.Width {
		start, into := next&^(bundle.Width-1), all[next-first:]
		tile, skip := api.Tile{Level: level, Index: start / bundle.Width, Width: int(min(end-start, bundle.Width))}, int(next-start)
		calls.Go(func() error {
			size := tile.Width * mtc.HashSize
			_, err := c.Raw(ctx, tile.Path(), size, func(data []byte) error {
				if len(data) < size {
					return fmt.Errorf("%d bytes, want %d", len(data), size)
				}
				for i := range tile.Width - skip {
					into[i] = mtc.Hash(data[(skip+i)*mtc.HashSize:])
				}
				return nil
			})
			return err
		})
	}
	return all, calls.Wait()
}

// Before returns the number of the batch after a window, which may be nil, and the log before that batch.
func Before(w *window.Signed) (batch uint64, log mtc.Subtree) {
	if w == nil {
		return 0, log
	}
	return w.Number + 1, mtc.Subtree{End: w.Size, Hash: w.Root}
}
