package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
)

// parallelRuns is how many runs of one batch are fetched at once.
const parallelRuns = 4

// copyBatch fetches the outline of a batch and, if they are wanted, its entries.
func (f *Follower) copyBatch(ctx context.Context, g logstore.Gap) error {
	var batch *logclient.Batch
	err := f.sources.ask(ctx, need{number: g.Number}, func(ctx context.Context, s *source) (err error) {
		batch, err = s.client.Batch(ctx, g.Number, g.Head)
		return err
	})
	if err != nil {
		return err
	}
	// Old entries may never come, whatever a source claims to have. The outline at
	// least completes the tree, and the gap stays open for them.
	expired := f.store.Expired(g.Number)
	if !g.Entries {
		return f.store.KeepOutline(g, batch.Outline)
	}
	if g.Outline && expired && f.withheld.Load() {
		if whole, err := f.store.Salvage(g, batch.Outline); whole || err != nil {
			return err
		}
		f.noteClaims(g.Number)
		return f.store.KeepOutline(g, batch.Outline)
	}
	if f.open.Load().finish(ctx, batch) {
		return nil
	}
	if err := f.checkOpen(ctx, batch); err != nil {
		return err
	}
	err = f.copyEntries(ctx, g, batch)
	// An outline alone is served as not held, and one fault can fail all the copies under way.
	if expired && err == nil {
		f.refusals.Store(0)
	} else if expired && errors.Is(err, errNoSource) && f.refusals.Add(1) > parallelGaps+1 {
		f.withheld.Store(true)
	}
	return err
}

// A transfer shares out the bundles of one batch among parallel runs.
type transfer struct {
	*Follower
	batch *logclient.Batch
	copy  *logstore.Copy

	mu      sync.Mutex
	claimed []bool // stored, or part of a run in progress
}

func (f *Follower) copyEntries(ctx context.Context, g logstore.Gap, batch *logclient.Batch) error {
	c, err := f.store.BeginCopy(g, batch.Outline)
	if err != nil {
		return err
	}
	defer c.Close()
	t := &transfer{Follower: f, batch: batch, copy: c, claimed: make([]bool, bundle.Count(g.Head))}
	t.release(0, len(t.claimed))
	var runs errgroup.Group
	for range min(parallelRuns, len(t.claimed)) {
		runs.Go(func() error { return t.work(ctx) })
	}
	// A worker that ran out of sources does not matter if the others finished.
	if err := runs.Wait(); err != nil && t.unclaimed() {
		return err
	}
	return c.Commit()
}

func (t *transfer) work(ctx context.Context) error {
	for t.unclaimed() {
		if err := t.sources.ask(ctx, need{number: t.batch.Number, entries: true}, t.run); err != nil {
			return err
		}
	}
	return nil
}

// run fetches the next run of bundles from s. What arrives before a failure is kept.
func (t *transfer) run(ctx context.Context, s *source) error {
	first, end := t.claim(t.sources.runLength(s))
	if first == end {
		return nil
	}
	defer t.release(first, end)
	return t.read(ctx, s, t.batch, first, end, func(i int, data []byte, _ *bundle.Contents) error { return local(t.copy.Add(i, data)) })
}

// read visits a run of bundles from s, and measures it.
func (f *Follower) read(ctx context.Context, s *source, b *logclient.Batch, first, end int, visit logclient.Visit) error {
	r := f.readers.Get().(*logclient.Reader)
	defer f.readers.Put(r)
	start, bundles, bytes := time.Now(), 0, 0
	err := r.Bundles(ctx, s.client, b, first, end, func(i int, data []byte, c *bundle.Contents) error {
		bundles, bytes = bundles+1, bytes+len(data)
		return visit(i, data, c)
	})
	if bundles > 0 {
		f.sources.measure(s, start, bundles, bytes)
	}
	// A source that a crowd has slowed since the run was sized has not failed.
	if errors.Is(err, context.DeadlineExceeded) && bundles >= probeLength {
		return nil
	}
	return err
}

// claim takes the first stretch of at most limit free bundles.
func (t *transfer) claim(limit int) (first, end int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for first < len(t.claimed) && t.claimed[first] {
		first++
	}
	for end = first; end < min(first+limit, len(t.claimed)) && !t.claimed[end]; end++ {
		t.claimed[end] = true
	}
	return first, end
}

// release frees the bundles of a stretch that are not stored.
func (t *transfer) release(first, end int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := first; i < end; i++ {
		t.claimed[i] = t.copy.Has(i)
	}
}

func (t *transfer) unclaimed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Contains(t.claimed, false)
}
