package mirror

import (
	"context"
	"fmt"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
)

// copyEdge fetches the log's edge before a batch of format 3. It takes the outline to check that.
// A window alone cannot show that it extends the last one's tree, and its edge does.
func (f *Follower) copyEdge(ctx context.Context, g logstore.Gap) error {
	w, err := f.store.AwaitingWindow(g.Number)
	if err != nil {
		return err
	}
	return f.sources.ask(ctx, need{number: g.Number}, func(ctx context.Context, s *source) error {
		batch, err := s.client.Batch(ctx, g.Number, g.Head)
		if err != nil {
			return err
		}
		before, err := s.client.Edge(ctx, w.Window, batch.Outline)
		if err != nil {
			return err
		}
		if last, err := f.store.AwaitingWindow(g.Number - 1); err == nil && last.Root != before.Root() {
			return &logclient.WrongError{Path: api.EdgePath(g.Number), Err: fmt.Errorf("the log of window %d does not extend that of window %d", g.Number, last.Number)}
		}
		return local(f.store.KeepEdge(g.Number, before))
	})
}

// takeCosignatures fetches those that a tip lists and the store lacks. They come with an update.
func (f *Follower) takeCosignatures(ctx context.Context, s *source, tip *api.Tip) error {
	if !f.store.LacksCosignatures(tip) {
		return nil
	}
	return f.sources.try(ctx, s, 0, func(ctx context.Context, s *source) error {
		view, err := s.client.News(ctx, nil)
		if err != nil {
			return blameMissing(err)
		}
		return local(f.store.TakeCosignatures(view))
	})
}
