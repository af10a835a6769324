package archive

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

const (
	retryPause = time.Second
	// scrubPause is the time between the checks of two files, so that a week of
	// hourly lists is checked in a day.
	scrubPause = 8 * time.Minute
)

// Run keeps the archive whole until ctx ends, and then returns nil.
func (a *Archive) Run(ctx context.Context) error {
	var loops errgroup.Group
	for _, loop := range []func(context.Context){a.follow, a.fillGaps, a.scrub, a.seekMarks, a.mendMarks} {
		loops.Go(func() error { loop(ctx); return nil })
	}
	return loops.Wait()
}

// follow copies each list from the write-ahead log, and drops each in its time.
func (a *Archive) follow(ctx context.Context) {
	for ctx.Err() == nil {
		changed, again := a.Log.Changed(), (<-chan time.Time)(nil)
		if latest := a.Log.Latest(); latest != nil {
			a.expire(latest.Number)
			if a.copyUpTo(ctx, End(latest.Window)) != nil {
				again = time.After(retryPause)
			}
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
		}
	}
}

// copyUpTo leaves each list before the end either held or a gap.
func (a *Archive) copyUpTo(ctx context.Context, end uint64) error {
	for n := a.next; n < end; n++ { // Only this goroutine changes next.
		held, err := a.copy(ctx, n)
		if err != nil {
			return err
		}
		a.mu.Lock()
		a.next = n + 1
		if !held {
			a.gaps[n] = new(gap)
			pace.Wake(a.toFetch)
		}
		a.mu.Unlock()
	}
	return nil
}

// copy archives list n from the write-ahead log, if that has it all.
func (a *Archive) copy(ctx context.Context, n uint64) (held bool, _ error) {
	if _, err := os.Stat(pathOf(a.Dir, n)); !errors.Is(err, os.ErrNotExist) {
		return err == nil, err
	}
	w, err := a.Log.Window(n)
	if err != nil { // This operator did not publish it, and so five others did.
		return false, ctx.Err()
	}
	j := &job{Archive: a, name: w.Outcomes}
	defer j.close()
	switch err := j.drain(ctx.Err, &working{policy: a.newest(), read: a.Read}); {
	case errors.Is(err, wal.ErrNotFound), errors.Is(err, wal.ErrDamaged):
		return false, nil
	case err != nil:
		return false, err
	}
	return true, j.finish(ctx)
}

// expire moves the floor, and deletes what is below it. It goes by the times in
// signed windows, so a wrong clock here can lose nothing.
func (a *Archive) expire(latest uint64) {
	oldest, dated := a.oldestOwed(latest)
	oldest = min(oldest, latest-min(latest, uint64(a.Policy.WindowLength-1))) // a live entry's account can revoke it
	// An answer needs all the lists from the batch for which the request was made.
	floor := max(apply.FirstKept(a.newest(), oldest), 1) - 1

	a.mu.Lock()
	if a.dated && (!dated || floor <= a.floor) {
		a.mu.Unlock()
		return
	}
	if floor < a.floor || a.next < floor {
		a.next = floor
	}
	a.floor, a.dated = floor, dated
	for n := range a.gaps {
		if n < floor {
			delete(a.gaps, n)
		}
	}
	a.mu.Unlock()
	if !dated {
		return
	}
	batches, _ := batchesIn(a.Dir) // What stays is deleted the next time.
	for _, n := range batches {
		if n < floor {
			_ = os.Remove(pathOf(a.Dir, n) + spareSuffix)
			_ = os.Remove(droppedPath(a.Dir, n))
			_ = os.Remove(pathOf(a.Dir, n))
		}
	}
}

// oldestOwed returns the first batch that may have been published within the
// retention. If a window that it needs is missing, dated is false, and the true
// answer may be lower.
//
// A batch is published before the next is signed. After an outage that is long
// after its close, so the close alone would drop it early.
func (a *Archive) oldestOwed(latest uint64) (oldest uint64, dated bool) {
	cutoff := a.Policy.Close(latest).Add(-Retention)
	for oldest = latest - min(latest, uint64(Retention/a.Policy.Period)+1); oldest > 0; oldest-- {
		if a.dated && oldest <= a.floor { // Only the caller's goroutine changes these.
			break
		}
		w, err := a.Log.Window(oldest)
		if err != nil {
			return oldest, false
		}
		if logstore.SignedAt(a.Policy, w).Before(cutoff) {
			break
		}
	}
	return oldest, true
}

// scrub reads every file now and then, so that damage is repaired while the
// peers' copies are good.
func (a *Archive) scrub(ctx context.Context) {
	for pace.For(ctx, scrubPause) {
		a.mu.Lock()
		floor, count := a.floor, max(a.next-a.floor, 1)
		a.mu.Unlock()
		// By the clock, so that restarts do not begin again at the same file.
		n := floor + uint64(time.Now().UnixNano()/int64(scrubPause))%count
		if a.holds(n) == nil {
			_ = a.failedToRead(n, checkFile(a.Dir, n))
			_ = a.failedToReadMarks(n, checkMarks(a.Dir, n))
		}
	}
}

// Check reads every file in an archive's folder, and names those that are bad. It
// changes nothing, so the operator may be running.
func Check(dir string) error {
	batches, err := batchesIn(dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	errs := make([]error, len(batches))
	var checks errgroup.Group
	checks.SetLimit(4)
	for i, n := range batches {
		checks.Go(func() error {
			if err := cmp.Or(checkFile(dir, n), checkMarks(dir, n)); !errors.Is(err, os.ErrNotExist) { // or it has just expired
				errs[i] = err
			}
			return nil
		})
	}
	return errors.Join(err, checks.Wait(), errors.Join(errs...))
}
