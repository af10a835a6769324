package logsearch

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

const (
	// openPause is the longest that a watch which follows leaves the open batch alone.
	openPause = 30 * time.Second
	// openReaders share the open batch, since each of its bundles takes a call.
	openReaders = 8
)

// readsOpen reports whether w searches the batch after a window, which may be nil.
func (l *Log) readsOpen(w *Watch, latest *window.Signed) bool {
	batch, _ := logclient.Before(latest)
	return w.ReportOpen != nil && latest.Newest(l.policy).At(batch).Instant && (w.From == nil || *w.From <= batch)
}

// searchOpen reports what the open batch has gained since the last call.
func (l *Log) searchOpen(ctx context.Context, w *Watch, m *matcher, latest *window.Signed) error {
	if !l.readsOpen(w, latest) {
		return nil
	}
	batch, before := logclient.Before(latest)
	from := max(w.openEnd, mtc.DenseStart(before.End))
	slice, err := logclient.NewestSlice(ctx, l.shuffled(), latest.Newest(l.policy), batch, from)
	var found []Sighting
	if slice != nil {
		found, err = l.readOpen(ctx, m, slice, before, from)
	}
	if err != nil {
		return fmt.Errorf("reading the open batch, %d: %w", batch, err)
	} else if slice == nil {
		return nil
	}
	if w.Follow && len(found) > 0 {
		w.rereadHoldings()
	}
	if err := w.ReportOpen(batch, w.sift(latest, batch, found)); err != nil {
		return reportError{err}
	}
	w.openBatch, w.openEnd = batch, slice.Size
	return nil
}

// readOpen searches the bundles of the open batch that have entries from an index on.
func (l *Log) readOpen(ctx context.Context, m *matcher, slice *window.SignedSlice, before mtc.Subtree, from uint64) ([]Sighting, error) {
	var open *logclient.Open
	err := l.ask(ctx, mayPass, func(ctx context.Context, c *logclient.Client) (err error) {
		open, err = c.Open(ctx, slice, before, nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	first := int((from - open.Head.Start) / bundle.Width)
	count, found := bundle.Count(open.Head)-first, make([][]Sighting, openReaders)
	readers, ctx := errgroup.WithContext(ctx)
	for i := range found {
		readers.Go(func() (err error) {
			found[i], err = searchBundles(ctx, l, open.Batch, first+count*i/openReaders, first+count*(i+1)/openReaders, api.Stretch{}, mayPass, m.find)
			return err
		})
	}
	err = readers.Wait()
	return slices.Concat(found...), err
}
