package audit

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

const (
	parallelBatches = 4
	parallelTiles   = 8  // of one batch: each waits for two round trips
	runLength       = 64 // bundles in one bulk read
	everyBundle     = -1
)

// plan returns the batches to check, and for each how many of its bundles.
func (e *exam) plan() map[uint64]int {
	plan := make(map[uint64]int)
	for _, w := range e.known.windows {
		if w.Number <= e.top.Number {
			plan[w.Number] = 0
		}
	}
	switch {
	case e.subject != nil:
		if e.subject.batch <= e.top.Number {
			plan[e.subject.batch] = 1
		}
	case e.Sample > 0:
		// The newest batch, then live batches and all history by turns.
		plan[e.top.Number] = 1
		for i := range e.Sample - 1 {
			first := e.top.First() * uint64(1-i%2)
			plan[first+rand.N(e.top.Number+1-first)]++
		}
	default:
		for n := range e.top.Number + 1 {
			plan[n] = everyBundle
		}
	}
	return plan
}

// checkLog walks the planned windows from the newest, and checks their batches.
func (e *exam) checkLog(ctx context.Context) error {
	plan, tree := e.plan(), newTree(e, e.top)
	var done atomic.Int64
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(1 + parallelBatches)
	checks.Go(func() error {
		newer := e.top
		for _, n := range slices.Backward(slices.Sorted(maps.Keys(plan))) {
			w, err := e.checkWindow(ctx, n, newer)
			if err != nil {
				if err = e.note(err); err != nil {
					return err
				}
				continue
			}
			newer = w
			checks.Go(func() error {
				if e.Progress != nil {
					defer func() { e.Progress(e.client.URL(), int(done.Add(1)), len(plan)) }()
				}
				return e.note(e.checkBatch(ctx, tree, w, plan[n]))
			})
		}
		return nil
	})
	return checks.Wait()
}

func (e *exam) fetchWindow(ctx context.Context, n uint64) (*window.Signed, error) {
	return obtain(ctx, e, func(ctx context.Context) (*window.Signed, error) { return e.client.Window(ctx, n) })
}

func (e *exam) checkWindow(ctx context.Context, n uint64, newer *window.Signed) (*window.Signed, error) {
	w, err := e.fetchWindow(ctx, n)
	if err != nil {
		return nil, err
	}
	e.windows.Add(1)
	if err := e.compare(w, newer, e.top); err != nil || n < e.top.First() {
		return w, err
	}
	return w, e.note(e.checkSigners(ctx, w))
}

// checkSigners holds a live window to the references' copies: a standalone certificate needs its signatures.
func (e *exam) checkSigners(ctx context.Context, w *window.Signed) error {
	owed := e.known.owed(e.Policy, e.client.URL(), func(other *respondent) policy.Set { return other.signersOf(w.Number) })
	if owed&^w.Signers() == 0 {
		return nil
	}
	// A tip is not signed, so the respondents must show what they claim.
	owed = e.known.owed(e.Policy, e.client.URL(), func(other *respondent) policy.Set { return other.shows(ctx, w, e.Timeout) })
	return e.ask(ctx, func(ctx context.Context) error {
		again, err := e.client.Window(ctx, w.Number)
		if err != nil {
			return err
		}
		return withheld(w.Number, owed, again.Signers())
	})
}

// checkBatch checks what there is of w's own batch, with so many of its bundles.
func (e *exam) checkBatch(ctx context.Context, tree *tree, w *window.Signed, count int) error {
	wanted := e.subject != nil && e.subject.batch == w.Number
	if wanted {
		if err := e.subject.checkPlace(w); err != nil {
			return err
		}
	}
	if w.Number < e.top.First() { // the live lists have been checked
		if err := e.note(e.checkList(ctx, w, w.Number)); err != nil {
			return err
		}
	}
	if count == 0 {
		return nil
	}
	b, err := e.checkOutline(ctx, w)
	if err != nil {
		return err
	}
	if err := e.note(e.checkEdge(ctx, w, b)); err != nil {
		return err
	}
	if err := e.note(e.checkNotHeld(ctx, b)); err != nil {
		return err
	}
	if err := e.checkEntries(ctx, tree, w, b, count, wanted); err != nil || count != everyBundle || e.SkipTiles || b.Head.Size() == 0 {
		return err
	}
	if err := e.checkOtherTiles(ctx, tree, w, b); !errors.Is(err, logclient.ErrPruned) || !e.expired(ctx, w.Number) {
		return err
	}
	return nil
}

// checkEntries checks so many bundles of a batch, or the subject's, in bulk and as tiles.
func (e *exam) checkEntries(ctx context.Context, tree *tree, w *window.Signed, b *logclient.Batch, count int, wanted bool) (err error) {
	pruned := w.Number < e.retainedFrom && !wanted && b.Head.Size() > 0 // by the source's word, which excuses only what it does not serve
	checkRun := func(first, end int) error {
		if pruned {
			return e.checkRemains(ctx, tree, w, b, first, end)
		}
		if err := e.checkBundles(ctx, w, b, first, end); err != nil {
			return err
		}
		return e.checkTiles(ctx, tree, w, b, first, end)
	}
	total := bundle.Count(b.Head)
	switch {
	case wanted:
		i := int((e.subject.index - b.Head.Start) / bundle.Width)
		return checkRun(i, i+1)
	case count == everyBundle:
		for first := 0; first < total && err == nil; first += runLength {
			err = checkRun(first, min(first+runLength, total))
		}
		if err == nil {
			err = e.checkPadding(ctx, tree, w, pruned)
		}
	default:
		for _, i := range rand.Perm(total)[:min(count, total)] {
			if err == nil {
				err = checkRun(i, i+1)
			}
		}
	}
	if pruned && isGone(err) || errors.Is(err, logclient.ErrPruned) && e.expired(ctx, w.Number) {
		return nil
	}
	return err
}

// checkNotHeld calls a source stale if it lacks entries that it has not pruned, and a reference serves them.
// It tries only the newest such batch, which is the last that others prune.
func (e *exam) checkNotHeld(ctx context.Context, b *logclient.Batch) error {
	if e.result.NotHeld == 0 || b.Number+1 != e.retainedFrom || b.Head.Size() == 0 || e.serves(ctx, b, 0) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	fetch := func(ctx context.Context, c *logclient.Client) error {
		return new(logclient.Reader).Bundles(ctx, c, b, 0, 1, func(int, []byte, *bundle.Contents) error { return nil })
	}
	for c, err := range pace.Hedge(ctx, e.references, e.Timeout/15, fetch) {
		if err == nil {
			return stalef("the entries of batch %d are not held, and %s serves them", b.Number, c.URL())
		}
	}
	return nil
}

// checkRemains checks whichever of some bundles a source still serves, in either form, of a batch that it calls pruned.
func (e *exam) checkRemains(ctx context.Context, tree *tree, w *window.Signed, b *logclient.Batch, first, end int) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(parallelTiles)
	for i := first; i < end; i++ {
		checks.Go(func() (err error) {
			if e.serves(ctx, b, i) {
				err = e.checkBundles(ctx, w, b, i, i+1)
			}
			if (err == nil || isGone(err)) && !e.SkipTiles && e.servesTile(ctx, tree.tile(api.EntryLevel, b.Head.Start/bundle.Width+uint64(i))) {
				err = tree.checkBundle(ctx, w, b, i)
			}
			if isGone(err) {
				return nil
			}
			return err
		})
	}
	return checks.Wait()
}

// serves reports whether the source answers for a bundle, rightly or not.
func (e *exam) serves(ctx context.Context, b *logclient.Batch, i int) bool {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	err := new(logclient.Reader).Bundles(ctx, e.client, b, i, i+1, func(int, []byte, *bundle.Contents) error { return nil })
	return !isGone(err)
}

// servesTile is serves for a tile.
func (e *exam) servesTile(ctx context.Context, tile api.Tile) bool {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	_, err := e.client.Raw(ctx, tile.Path(), bundle.MaxSize, func([]byte) error { return nil })
	return !isGone(err)
}

// isGone is logclient.IsAbsent, unless the source says that it ought to have it.
func isGone(err error) bool { return logclient.IsAbsent(err) && !errors.Is(err, logclient.ErrNotYet) }

// expired reports whether batch n has left the source's window, as it may
// have since the audit began.
func (e *exam) expired(ctx context.Context, n uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, e.Timeout)
	defer cancel()
	view, err := e.client.OrNewest(ctx, e.client.Windows)
	return err == nil && n < view[0].First()
}

func (e *exam) checkOutline(ctx context.Context, w *window.Signed) (*logclient.Batch, error) {
	b, err := obtain(ctx, e, func(ctx context.Context) (*logclient.Batch, error) { return e.client.Batch(ctx, w.Number, w.Head()) })
	return b, e.accuse(err, nil, w)
}

func (e *exam) checkTiles(ctx context.Context, tree *tree, w *window.Signed, b *logclient.Batch, first, end int) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(parallelTiles)
	for i := first; i < end && !e.SkipTiles; i++ {
		checks.Go(func() error { return tree.checkBundle(ctx, w, b, i) })
	}
	return checks.Wait()
}

func (e *exam) checkBundles(ctx context.Context, w *window.Signed, b *logclient.Batch, first, end int) error {
	var reader logclient.Reader
	err := e.ask(ctx, func(ctx context.Context) error {
		return reader.Bundles(ctx, e.client, b, first, end, func(i int, _ []byte, c *bundle.Contents) error {
			first = i + 1
			e.entries.Add(uint64(len(c.Entries)))
			return e.subject.checkEntry(b.Head.Start+uint64(i)*bundle.Width, c)
		})
	})
	if err != nil {
		return e.accuse(err, map[string][]byte{api.OutlinePath(b.Number): b.Outline.Marshal()}, w)
	}
	return nil
}

// checkPadding checks the tiles of null entries before w's own batch.
func (e *exam) checkPadding(ctx context.Context, tree *tree, w *window.Signed, pruned bool) error {
	head, _ := w.Batch(w.Number)
	before, ok := w.Batch(w.Number - 1)
	if !ok && w.Number > 0 || e.SkipTiles {
		return nil
	}
	for index := (before.End + bundle.Width - 1) / bundle.Width; index*bundle.Width < head.Start; index++ {
		if pruned && !e.servesTile(ctx, tree.tile(api.EntryLevel, index)) {
			continue
		}
		if _, err := tree.checkEntries(ctx, index); err != nil {
			return err
		}
	}
	return nil
}
