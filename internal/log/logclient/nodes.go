package logclient

import (
	"context"

	"github.com/lantern-trust/lantern/mtc"
)

// Nodes reads the log's tree from the source's tiles. The caller must check what they lead to.
func (c *Client) Nodes(ctx context.Context) mtc.Nodes {
	return func(height int, index uint64) (mtc.Hash, error) {
		hashes, err := c.hashes(ctx, height/8, index<<(height%8), (index+1)<<(height%8))
		return mtc.Root(hashes), err
	}
}
