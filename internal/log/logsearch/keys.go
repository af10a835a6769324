package logsearch

import (
	"context"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Keys reads live batches of a verified view, and reports each in order, with the hash
// of every entry's key.
func (l *Log) Keys(ctx context.Context, view window.View, batches []uint64, report func(batch uint64, keys []mtc.Hash) error) error {
	find := func(_ *logclient.Batch, _ int, c *bundle.Contents) ([]mtc.Hash, error) {
		keys := make([]mtc.Hash, len(c.Entries))
		for j, data := range c.Entries {
			if e, err := mtc.ParseEntry(data); err == nil {
				keys[j] = e.KeyHash
			}
		}
		return keys, nil
	}
	return scanLive(ctx, l, view, batches, find, report)
}
