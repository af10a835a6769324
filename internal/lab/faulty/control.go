// Package faulty builds the operator that `lantern-lab operator` runs: the real
// one, with a clock, disk, validator and peer link that fail or lie on order.
//
// Its supervisor writes [Settings] to its standard input and reads [Notice]s
// from its standard output, both as JSON values. It waits for the first
// Settings before it starts.
package faulty

import (
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/volatile"
	"github.com/lantern-trust/lantern/mtc"
)

// Settings is all that is wrong with the operator. Each replaces the last.
// Batch numbers are those of the policy.
type Settings struct {
	ClockOffset     time.Duration
	ValidationDelay time.Duration
	SyncDelay       time.Duration
	// FullFolders are the folders of the data directory that have no room; "" is all of it.
	FullFolders []string
	// Free, unless it is zero, is the bytes that the operator finds free, on a disk of DiskSize.
	Free uint64
	// PowerCut makes the operator say what it has synced, and die.
	PowerCut bool
	// Breakpoints are where the operator stands still, for as long as they are listed.
	Breakpoints []Breakpoint
	Liars       []scenario.Liar
}

// DiskSize goes with Settings.Free.
const DiskSize = 300e9

// A Breakpoint is one step for one batch.
type Breakpoint struct {
	Step  scenario.Step
	Batch uint64
	// Leader restricts it to the operator that has proposed for the batch.
	Leader bool
	// FirstRound further restricts that to a proposal in round 0. Supervisors on
	// separate machines cannot tell each other that a leader has been struck, and
	// would strike each of its successors too.
	FirstRound bool
}

// A Notice tells the supervisor what happened.
type Notice struct {
	Reached *Breakpoint          `json:",omitempty"`
	At      scenario.Step        `json:",omitempty"` // where it stands: past Reached, if it skipped that step
	Told    map[scenario.Lie]int `json:",omitempty"` // since the last notice
	Led     *uint64              `json:",omitempty"` // a liar has proposed for this batch
	Decided *Decision            `json:",omitempty"`
	Synced  *volatile.Image      `json:",omitempty"` // at a power cut
}

// A Decision is a window that the operator was about to sign. The signature may
// never have left, so no observer could tell.
type Decision struct {
	Batch  uint64
	Window mtc.Hash
}
