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
// than a quorum of validators have signed a head that has them. It reports each batch in
// order, with the ascending indexes of those entries.
func (l *Log) Short(ctx context.Context, view window.View, batches []uint64, report func(batch uint64, indexes []uint64) error) error {
	find := func(b *logclient.Batch, i int, c *bundle.Contents) (indexes []uint64, _ error) {
		members, ofBatch := view.Newest(l.policy).At(b.Number).Members(), view.Signers(b.Number)
		var parser mtc.EntryParser
		for j, data := range c.Entries {
			index := b.Head.Start + uint64(i*bundle.Width+j)
			e, err := parser.Parse(data)
			short := func(signers policy.Set) bool {
				return (policy.Set(e.Validators) & signers & members).Len() < l.policy.Quorum
			}
			if err != nil || short(ofBatch) && short(view.SignersOf(l.policy, index)) { // The first is quicker.
				indexes = append(indexes, index)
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
