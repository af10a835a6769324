package mtctls

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
)

// maxBundles is for how many bundles a Builder keeps the leaves, at 8 KiB each.
const maxBundles = 1024

// path returns the proof of an entry of format 3 in a subtree that ends within its batch, whose
// window g has. The two forms of such a certificate share only part of a path, so the rest is read from the log.
func (b *Builder) path(ctx context.Context, g *gathered, index uint64, to mtc.Subtree) ([]mtc.Hash, error) {
	if g.batch == nil {
		type outline struct {
			batch  *logclient.Batch
			before mtc.Edge
		}
		w := g.signed.Window
		o, err := fromAny(ctx, b.sources, func(ctx context.Context, source *logclient.Client) (o outline, err error) {
			if o.batch, err = source.Batch(ctx, w.Number, w.Head()); err == nil {
				o.before, err = source.Edge(ctx, w, o.batch.Outline)
			}
			return o, err
		})
		if err != nil {
			return nil, fmt.Errorf("%w the outline of batch %d:\n%w", ErrNoSource, w.Number, err)
		}
		g.batch, g.before = o.batch, o.before
	}
	leaves, err := b.leavesAt(ctx, g.batch, index)
	if err != nil {
		return nil, fmt.Errorf("%w entry %d:\n%w", ErrNoSource, index, err)
	}
	return g.batch.Prove(g.before, to, index, leaves)
}

// leavesAt returns those of the bundle that has an entry of a batch.
func (b *Builder) leavesAt(ctx context.Context, batch *logclient.Batch, index uint64) ([]mtc.Hash, error) {
	if leaves, ok := b.leaves.Get(index / bundle.Width); ok {
		return leaves, nil
	}
	i := int(index-batch.Head.Start) / bundle.Width
	leaves, err := fromAny(ctx, b.sources, func(ctx context.Context, source *logclient.Client) (leaves []mtc.Hash, err error) {
		err = new(logclient.Reader).Bundles(ctx, source, batch, i, i+1, func(_ int, _ []byte, c *bundle.Contents) error {
			leaves = slices.Clone(c.Leaves)
			return nil
		})
		return leaves, err
	})
	if err == nil {
		b.leaves.Add(index/bundle.Width, leaves)
	}
	return leaves, err
}

// fromAny returns what the first source to succeed gives.
func fromAny[T any](ctx context.Context, sources *sourceList, read func(context.Context, *logclient.Client) (T, error)) (none T, _ error) {
	var failures []error
	for value, err := range fromEach(ctx, sources, read) {
		if err == nil {
			return value, nil
		}
		failures = append(failures, err)
	}
	return none, errors.Join(failures...)
}
