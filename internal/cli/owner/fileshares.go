package owner

import (
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/files"
)

const (
	parallelSites = 32  // that are read or written at once, so that they share syncs
	filesPerSite  = 4   // that one of those may have open, with its lock or a hook's pipes
	spareFiles    = 512 // that locks must leave, or half of a limit that is under twice this
)

// fileShares divides a renewal's open files. Of those that locks and hooks leave, half are for a
// standalone server, a quarter for the sites being worked on, and a quarter for calls.
type fileShares struct {
	locks    int // that may be held at once
	hooks    int // that may run side by side
	spare    int
	parallel int // sites
}

func newFileShares(limit files.Limit) fileShares {
	spare := min(spareFiles, int(limit)/2)
	hooks := min(spare/2/filesPerSite, client.MaxParallelHooks)
	return fileShares{locks: int(limit) - spare - hooks*filesPerSite, hooks: hooks, spare: spare, parallel: min(max(spare/4/filesPerSite, 1), parallelSites)}
}

// connections returns how many a standalone server may have. It gets the locks that no site needs.
func (b fileShares) connections(sites int) int { return b.spare/2 + max(b.locks-sites, 0) }
