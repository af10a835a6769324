package mirror

import (
	"bytes"
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/choose"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
)

// openPause is the time between two looks at the open batch. A slice's signatures are as large as
// a thousand entries, so a mirror takes few of them.
const openPause = 15 * time.Second

// An openCopy is the open batch, as far as the store has it.
type openCopy struct {
	*Follower
	into  *logstore.Log
	known *logclient.Open // the last that was published
}

// followOpen copies the open batch whenever that is instant.
func (f *Follower) followOpen(ctx context.Context) {
	pause := min(f.store.Policy().Period/4, openPause)
	for ; ctx.Err() == nil; pace.For(ctx, min(pause, maxPause)) {
		if err := f.copyOpen(ctx, pause); err != nil {
			f.cannotStore("the open batch", err)
		}
	}
}

// copyOpen works until ctx ends or a write fails, after which the open batch must be opened again.
func (f *Follower) copyOpen(ctx context.Context, pause time.Duration) error {
	into, err := f.store.OpenLog()
	if err != nil {
		return err
	}
	c := &openCopy{Follower: f, into: into}
	for ; ctx.Err() == nil; pace.For(ctx, pause) {
		if err := c.catchUp(ctx); isLocal(err) {
			return errors.Join(err, into.Release())
		} else if err != nil && ctx.Err() == nil {
			f.log.Debug("cannot copy the open batch", "error", err) // A source's failure shows in its state.
		}
	}
	return into.Release()
}

func (c *openCopy) catchUp(ctx context.Context) error {
	batch, before := logclient.Before(c.store.Latest())
	if !c.store.Policy().At(batch).Instant || c.store.Count() > batch { // Closed batches go first.
		return nil
	}
	size := mtc.DenseStart(before.End)
	if c.known != nil && c.known.Number == batch {
		size = c.known.Head.End
	} else {
		c.known = nil
	}
	slice, _, err := logclient.NewestSlice(ctx, choose.Order(c.clients(), nil), c.store.Policy(), batch, size)
	if slice == nil {
		return err
	}
	var open *logclient.Open
	err = c.sources.ask(ctx, need{open: true}, func(ctx context.Context, s *source) (err error) {
		open, err = s.client.Open(ctx, slice, before, c.known)
		return err
	})
	if err == nil {
		err = c.extend(ctx, open)
	}
	if err != nil {
		return err
	}
	c.known = open
	return local(c.store.PublishSlice(slice))
}

// extend stores the bundles that the store lacks, in order.
func (c *openCopy) extend(ctx context.Context, open *logclient.Open) error {
	var next int
	if batch, log, ok := c.into.Head(); ok && batch == open.Number {
		next = int((min(log.End, open.Head.End) - open.Head.Start) / bundle.Width)
	}
	var decoder bundle.Decoder
	after := open.Before.Open().AppendBundles(open.Outline.Full[:next]...)
	for count := bundle.Count(open.Head); next < count; next += parallelRuns {
		fetched, err := c.fetch(ctx, open.Batch, next, min(next+parallelRuns, count))
		if err != nil {
			return err
		}
		for _, data := range fetched {
			contents, err := decoder.Decode(data)
			if err == nil {
				after = after.Append(contents.Leaves...)
				err = c.into.Append(open.Number, after, contents.Entries)
			}
			if err != nil {
				return local(err)
			}
		}
	}
	return nil
}

// fetch gets bundles first to end-1 at once, checked.
func (c *openCopy) fetch(ctx context.Context, b *logclient.Batch, first, end int) ([][]byte, error) {
	fetched := make([][]byte, end-first)
	var calls errgroup.Group
	for i := range fetched {
		calls.Go(func() error {
			r := c.readers.Get().(*logclient.Reader)
			defer c.readers.Put(r)
			return c.sources.ask(ctx, need{open: true}, func(ctx context.Context, s *source) error {
				start := time.Now()
				return r.Bundles(ctx, s.client, b, first+i, first+i+1, func(_ int, data []byte, _ *bundle.Contents) error {
					fetched[i] = bytes.Clone(data)
					c.sources.measure(s, start, 1, len(data))
					return nil
				})
			})
		})
	}
	return fetched, calls.Wait()
}
