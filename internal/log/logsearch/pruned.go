package logsearch

import (
	"context"
	"errors"
	"slices"
	"sort"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/window"
)

// A wait counts the rounds that have ended at an expired batch which some source lacks, since
// entries were last searched. At k it has those in which k or more sources failed in another way.
type wait map[int]int

func (w wait) note(err error) {
	if logclient.IsAbsent(err) {
		for k := range countOthers(err, logclient.IsAbsent) + 1 {
			w[k]++
		}
	}
}

// isGone reports whether a failure of ask says that a batch is gone. Every source must say that it is
// pruned, since one that is out of reach may have it, or else we must have waited for as many that are.
func (w wait) isGone(err error, patience int) bool {
	return isPruned(err) && countOthers(err, isPruned) == 0 || logclient.IsAbsent(err) && w[countOthers(err, logclient.IsAbsent)] >= patience
}

// countOthers returns for how many sources a failure of ask is not of some kind.
func countOthers(err error, kind func(error) bool) int {
	var each interface{ Unwrap() []error }
	if !errors.As(err, &each) {
		return 0
	}
	return len(slices.DeleteFunc(slices.Clone(each.Unwrap()), kind))
}

func isPruned(err error) bool { return errors.Is(err, logclient.ErrPruned) }

// skip moves the watch on to a later batch. Those between are tried again from the newest, as a mirror copies them.
func (w *Watch) skip(to uint64) {
	var skipped []uint64
	for n := to; n > *w.From; n-- {
		skipped = append(skipped, n-1)
	}
	w.From, w.Skipped = &to, append(skipped, w.Skipped...)
}

// A retry is the outcome of one more try at a skipped batch.
type retry struct {
	batch uint64
	found []Sighting
	err   error
}

// retrySkipped has some of the skipped batches asked for, once a period: no answer proves that one is gone
// for good. That goes on beside a watch that follows, and each call reports what has come.
func (l *Log) retrySkipped(ctx context.Context, w *Watch, latest *window.Signed) error {
	due := time.Since(w.triedAt) >= l.policy.Period*3/4 // The watch wakes at each close, give or take.
	late := time.Since(l.policy.Close(*w.From))         // A batch that has just closed comes first.
	if w.retried == nil && len(w.Skipped) > 0 && due && (late < 0 || late >= l.policy.Period/4) {
		w.triedAt, w.retried = time.Now(), make(chan retry, len(w.Skipped))
		go l.retry(ctx, latest, slices.Clone(w.Skipped), w.matcher, w.retried)
	}
	for w.retried != nil {
		var r retry
		var more bool
		select {
		case r, more = <-w.retried:
		default:
			if w.Follow {
				return nil
			}
			r, more = <-w.retried
		}
		if !more {
			w.retried = nil
		} else if err := w.takeRetry(latest, r); err != nil {
			return err
		}
	}
	return nil
}

// retry begins no batch after a quarter of a period.
func (l *Log) retry(ctx context.Context, latest *window.Signed, batches []uint64, m *matcher, outcomes chan<- retry) {
	const mostMisses = 256
	defer close(outcomes)
	began, misses := time.Now(), 0
	for _, n := range batches {
		found, err := search(ctx, l, latest, api.Stretch{Batch: n}, isBusy, m.find)
		if outcomes <- (retry{n, found, err}); err != nil {
			misses++
		}
		if misses == mostMisses || time.Since(began) > l.policy.Period/4 || ctx.Err() != nil {
			return
		}
	}
}

func (w *Watch) takeRetry(latest *window.Signed, r retry) error {
	w.Skipped = slices.DeleteFunc(slices.Clone(w.Skipped), func(n uint64) bool { return n == r.batch })
	if r.err == nil {
		return w.report(latest, r.batch, r.found)
	}
	w.Skipped = append(w.Skipped, r.batch)
	return nil
}

// firstKept returns the first batch after a pruned one that is live or may be had.
// An archive can have holes, so it tries each. If that takes too long, as it does beside a source
// that hangs, it takes the rest to have been pruned oldest first.
func (l *Log) firstKept(ctx context.Context, latest *window.Signed, pruned uint64, waited wait) uint64 {
	const stepping = 10 * time.Minute
	next := pruned + 1
	nothing := func(*logclient.Batch, int, *bundle.Contents) ([]struct{}, error) { return nil, nil }
	isKept := func(i int) bool {
		_, err := search(ctx, l, latest, api.Stretch{Batch: next + uint64(i), Bundles: []int{0}}, isBusy, nothing)
		return !waited.isGone(err, l.patience)
	}
	for began := time.Now(); next < latest.First() && time.Since(began) < stepping; next++ {
		if isKept(0) {
			return next
		}
	}
	return next + uint64(sort.Search(int(latest.First()-next), isKept))
}
