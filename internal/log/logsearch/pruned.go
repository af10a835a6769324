package logsearch

import (
	"context"
	"errors"
	"slices"
	"sort"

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
	return errors.Is(err, logclient.ErrPruned)
}

// firstKept returns the first batch after a pruned one that is live or may be had.
// Sources prune their oldest batches first.
func (l *Log) firstKept(ctx context.Context, latest *window.Signed, pruned uint64, patient bool) uint64 {
	next := pruned + 1
	nothing := func(*logclient.Batch, int, *bundle.Contents) ([]struct{}, error) { return nil, nil }
	return next + uint64(sort.Search(int(latest.First()-next), func(i int) bool {
		_, err := search(ctx, l, latest, api.Stretch{Batch: next + uint64(i), Bundles: []int{0}}, nothing)
		return !isPruned(err, patient)
	}))
}
