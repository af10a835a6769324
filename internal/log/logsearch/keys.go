package logsearch

import (
	"context"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Keys reads live batches of a verified view, and reports each in order. Before that it calls visit, from
// many goroutines, with the hashes of the keys of each run of entries, and the first one's place in its batch.
func (l *Log) Keys(ctx context.Context, view window.View, batches []uint64, visit func(batch uint64, first int, keys []mtc.Hash), report func(batch uint64) error) error {
	find := func(b *logclient.Batch, i int, c *bundle.Contents) ([]struct{}, error) {
		keys := make([]mtc.Hash, len(c.Entries))
		var parser mtc.EntryParser
		for j, data := range c.Entries {
			if e, err := parser.Parse(data); err == nil {
				keys[j] = e.KeyHash
			}
		}
		visit(b.Number, i*bundle.Width, keys)
		return nil, nil
	}
	return scanLive(ctx, l, view, batches, find, func(batch uint64, _ []struct{}) error { return report(batch) })
}
