package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// openPause is the time between two looks at the open batch. A slice's signatures are as large as
// a thousand entries, so a mirror takes few of them.
const openPause = 15 * time.Second

// syncBytes is how much of the open batch may share one sync.
const syncBytes = 1 << 20

// An openCopy is the open batch, as far as the store has it.
type openCopy struct {
	*Follower
	writing sync.Mutex // held while into is extended or closed
	into    *logstore.Log
	known   *logclient.Open // the last that was published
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
	f.open.Store(c)
	defer f.open.Store(nil)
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
	if !c.store.Policy().At(batch).Instant || c.store.Count() > batch || c.store.Progress().Forks > 0 { // Closed batches go first, and evidence stays.
		return nil
	}
	size := mtc.DenseStart(before.End)
	if c.known != nil && c.known.Number == batch {
		size = c.known.Head.End
	} else {
		c.known = nil
	}
	query := logclient.SliceQuery{Policy: c.store.Policy(), Batch: batch, Size: size, Failed: c.sources.blame} // The next round makes up for one that lags.
	slice, _, err := query.Newest(ctx, c.sources.awake())
	if slice == nil {
		return err
	}
	if err = c.copySlice(ctx, slice, before); errors.Is(err, logstore.ErrConflict) {
		c.log.Error("a quorum has signed two logs within the open batch", "batch", batch, "slice", slice.Number, "error", err)
		return local(c.store.KeepRival(slice))
	}
	return err
}

func (c *openCopy) copySlice(ctx context.Context, slice *window.SignedSlice, before mtc.Subtree) error {
	if batch, log, ok := c.into.Head(); ok && batch == slice.Batch && slice.Size <= log.End {
		if held, err := c.store.Nodes().Subtree(0, slice.Size); err == nil && held.Hash != slice.Root {
			return logstore.ErrConflict
		}
	}
	var open *logclient.Open
	err := c.sources.ask(ctx, need{open: true}, func(ctx context.Context, s *source) (err error) {
		open, err = s.client.Open(ctx, slice, before, c.known)
		if c.known != nil && errors.As(err, new(*logclient.WrongError)) { // What is known may be of a fork's other side.
			open, err = s.client.Open(ctx, slice, before, nil)
		}
		return err
	})
	if err == nil {
		c.writing.Lock()
		err = c.extend(ctx, open.Batch, open.Before, need{open: true})
		c.writing.Unlock()
	}
	if err != nil {
		return err
	}
	c.known = open
	return local(c.store.PublishSlice(slice))
}

// copied returns how many of a batch's entries the open batch has.
func (c *openCopy) copied(b *logclient.Batch) uint64 {
	if batch, log, ok := c.into.Head(); ok && batch == b.Number {
		return min(log.End, b.Head.End) - b.Head.Start
	}
	return 0
}

// finish closes a batch in place, if most of it came while it was open, and reports whether it has. Otherwise
// the batch must be copied into a new file. c may be nil.
func (c *openCopy) finish(ctx context.Context, b *logclient.Batch) bool {
	if c == nil || c.copied(b) <= b.Head.Size()/2 || !c.writing.TryLock() { // A source that stalls may be holding that.
		return false
	}
	defer c.writing.Unlock()
	w, unheld := c.store.AwaitingWindow(b.Number)
	before, err := c.store.Edge(b.Number)
	if unheld != nil || err != nil || c.extend(ctx, b, before, need{number: b.Number, entries: true}) != nil || c.into.Close(w.Window, before) != nil {
		return false
	}
	g, _ := c.store.Gap(b.Number)
	return !g.Entries && !g.Outline
}

// checkOpen keeps a closed batch from taking the place of other entries that were copied while it was open.
func (f *Follower) checkOpen(ctx context.Context, b *logclient.Batch) error {
	if !f.options.Open || f.store.Expired(b.Number) { // The entries of that may never come.
		return nil
	}
	return f.store.CheckOpen(b.Number, b.Head.End, func(before mtc.Edge, size uint64) (mtc.Hash, error) {
		leaves, i := b.Outline.Last, int((size-b.Head.Start)/bundle.Width)
		if size%bundle.Width > 0 && i < len(b.Outline.Full) {
			err := f.sources.ask(ctx, need{number: b.Number, entries: true}, func(ctx context.Context, s *source) error {
				return f.read(ctx, s, b, i, i+1, func(_ int, _ []byte, c *bundle.Contents) error { leaves = slices.Clone(c.Leaves); return nil })
			})
			if err != nil {
				return mtc.Hash{}, err
			}
		}
		return b.Frontier(before, size, leaves).Root(), nil
	})
}

// extend stores the bundles that the store lacks, in order.
func (c *openCopy) extend(ctx context.Context, b *logclient.Batch, before mtc.Edge, n need) (err error) {
	held := c.copied(b)
	a := &appender{openCopy: c, batch: b, next: int(held / bundle.Width), begun: held%bundle.Width > 0}
	a.after = before.Open().AppendBundles(b.Outline.Full[:a.next]...)
	for err == nil && a.next < bundle.Count(b.Head) {
		err = c.sources.ask(ctx, n, a.run)
	}
	return err
}

// An appender adds the bundles of a batch to the open one.
type appender struct {
	*openCopy
	batch   *logclient.Batch
	next    int          // bundle
	begun   bool         // the store has some of its entries
	after   mtc.Frontier // with those before it
	waiting []bundle.Bundle
	bytes   int // of those that wait
}

// run stores the next run of bundles from s, or what comes of it.
func (a *appender) run(ctx context.Context, s *source) error {
	err := a.read(ctx, s, a.batch, a.next, min(a.next+a.sources.runLength(s), bundle.Count(a.batch.Head)), a.add)
	return cmp.Or(a.flush(), err)
}

// add gives the store only entries that it must join to others, since it compresses those again.
func (a *appender) add(i int, data []byte, c *bundle.Contents) error {
	if a.next++; a.begun || len(c.Entries) < bundle.Width {
		if err := a.flush(); err != nil {
			return err
		}
		a.begun, a.after = false, a.after.Append(c.Leaves...)
		return local(a.into.Append(a.batch.Number, a.after, c.Entries))
	}
	root := a.batch.Outline.Full[i]
	a.after, a.waiting = a.after.AppendBundles(root), append(a.waiting, bundle.Bundle{Count: bundle.Width, Hash: root, Data: bytes.Clone(data)})
	if a.bytes += len(data); a.bytes < syncBytes {
		return nil
	}
	return a.flush()
}

func (a *appender) flush() error {
	bundles := a.waiting
	a.waiting, a.bytes = nil, 0
	return local(a.into.AppendBundles(a.batch.Number, a.after, bundles))
}
