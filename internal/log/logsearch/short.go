package logsearch

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// Short searches live batches of a verified view for the entries of which fewer
// than a quorum of validators have signed the batch. It reports each batch in
// order, with the ascending indexes of those entries.
func (l *Log) Short(ctx context.Context, view window.View, batches []uint64, report func(batch uint64, indexes []uint64) error) error {
	find := func(b *logclient.Batch, i int, c *bundle.Contents) (indexes []uint64, _ error) {
		signers := view.Signers(b.Number) & view.Newest(l.policy).At(b.Number).Members()
		for j, data := range c.Entries {
			if e, err := mtc.ParseEntry(data); err != nil || (policy.Set(e.Validators)&signers).Len() < l.policy.Quorum {
				indexes = append(indexes, b.Head.Start+uint64(i*bundle.Width+j))
			}
		}
		return indexes, nil
	}
	return scanLive(ctx, l, view, batches, find, report)
}

// scanLive is scan for the whole of some batches that a view lists.
func scanLive[T any](ctx context.Context, l *Log, view window.View, batches []uint64, find finder[T], report func(uint64, []T) error) error {
	// The view is the caller's, and may name operators that this log has not heard of.
	if err := l.heads.Verifier().Update(view); err != nil && !errors.Is(err, verify.ErrRollback) {
		return err
	}
	var places []api.Stretch
	for _, n := range batches {
		places = append(places, api.Stretch{Batch: n})
	}
	return scan(ctx, l, view[0], slices.Values(places), min(runtime.GOMAXPROCS(0), 8), find, report)
}
