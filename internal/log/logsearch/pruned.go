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

// isPruned reports whether a failure of ask says that a batch is gone. While we are
// patient every source must say so, since one that is out of reach may have it.
func isPruned(err error, patient bool) bool {
	var each interface{ Unwrap() []error }
	if patient && errors.As(err, &each) {
		return !slices.ContainsFunc(each.Unwrap(), func(err error) bool { return !errors.Is(err, logclient.ErrPruned) })
	}
	return errors.Is(err, logclient.ErrPruned) || !patient && isAbsent(err)
}

// isAbsent reports whether some source lacks a batch. An export cannot say that it has pruned one.
func isAbsent(err error) bool {
	return errors.Is(err, logclient.ErrPruned) || errors.Is(err, logclient.ErrMissing) || errors.Is(err, logclient.ErrForbidden)
}

// firstKept returns the first batch after a pruned one that is live or may be had.
// An archive can have holes, so it tries each. If that takes too long, as it does beside a source
// that hangs, it takes the rest to have been pruned oldest first.
func (l *Log) firstKept(ctx context.Context, latest *window.Signed, pruned uint64, patient bool) uint64 {
	const stepping = 10 * time.Minute
	next := pruned + 1
	nothing := func(*logclient.Batch, int, *bundle.Contents) ([]struct{}, error) { return nil, nil }
	isKept := func(i int) bool {
		_, err := search(ctx, l, latest, api.Stretch{Batch: next + uint64(i), Bundles: []int{0}}, nothing)
		return !isPruned(err, patient)
	}
	for began := time.Now(); next < latest.First() && time.Since(began) < stepping; next++ {
		if isKept(0) {
			return next
		}
	}
	return next + uint64(sort.Search(int(latest.First()-next), isKept))
}
