package judge

import (
	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Claims are what quorums signed for a run's clients before the close, which the published log must bear out.
type Claims struct {
	// Slices are the heads that came with acknowledgements.
	Slices []*window.Slice `json:"slices,omitempty"`
	// Roots are the logs that standalone certificates lead to.
	Roots []mtc.Subtree `json:"roots,omitempty"`
	// Standalone has the last entry, for each batch and set of validators, whose standalone certificate an honest door gave.
	Standalone []api.Entry `json:"standalone,omitempty"`
}

// Add adds the claims of another part of the load.
func (c *Claims) Add(more Claims) {
	c.Slices, c.Roots, c.Standalone = append(c.Slices, more.Slices...), append(c.Roots, more.Roots...), append(c.Standalone, more.Standalone...)
}
