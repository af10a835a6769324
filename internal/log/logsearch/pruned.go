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

// retrySkipped asks for some of the skipped batches, once a period: no answer proves that one is gone
// for good. A batch that has just closed comes first. A late one waits for a quarter of a period at most, and for the call under way.
func (l *Log) retrySkipped(ctx context.Context, w *Watch, latest *window.Signed) error {
	const mostMisses = 256
	if len(w.Skipped) == 0 || time.Since(w.triedAt) < l.policy.Period*3/4 { // The watch wakes at each close, give or take.
		return nil
	}
	if late := time.Since(l.policy.Close(*w.From)); late >= 0 && late < l.policy.Period/4 {
		return nil
	}
	w.triedAt = time.Now()
	for misses := min(len(w.Skipped), mostMisses); misses > 0 && len(w.Skipped) > 0 && ctx.Err() == nil; {
		n := w.Skipped[0]
		w.Skipped = w.Skipped[1:]
		if found, err := search(ctx, l, latest, api.Stretch{Batch: n}, isBusy, w.matcher.find); err != nil {
			w.Skipped, misses = append(w.Skipped, n), misses-1
		} else if err := w.report(latest, n, found); err != nil {
			return err
		}
		if time.Since(w.triedAt) > l.policy.Period/4 {
			break
		}
	}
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
