package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/mtc"
)

// mendOpen fetches each bundle of the open batch that a reader has found damaged.
func (f *Follower) mendOpen(ctx context.Context) {
	for pace.For(ctx, time.Second) {
		for tile, root := range f.store.DamagedTiles() {
			err := f.sources.ask(ctx, need{open: true}, func(ctx context.Context, s *source) error { return f.mendTile(ctx, s, tile, root) })
			if isLocal(err) {
				f.cannotStore("a damaged bundle again", err)
			}
		}
	}
}

func (f *Follower) mendTile(ctx context.Context, s *source, tile uint64, root mtc.Hash) error {
	var c *bundle.Contents
	_, err := s.client.Raw(ctx, api.Tile{Level: api.EntryLevel, Index: tile, Width: bundle.Width}.Path(), bundle.MaxSize, func(plain []byte) (err error) {
		if c, err = new(bundle.Decoder).Split(plain); err == nil && (len(c.Leaves) != bundle.Width || mtc.Root(c.Leaves) != root) {
			return errors.New("its entries are not those of the open batch")
		}
		return err
	})
	if err != nil {
		return err
	}
	return local(f.store.MendTile(tile, c.Entries))
}
