package slicer

import (
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A Task is slow work, done beside the slicer. What it writes must be synced before it goes
// to [Machine.Done]. No two Appends run at once, nor two Publishes, nor a Follow beside either.
type Task interface{ isTask() }

type task struct{}

func (task) isTask() {}

// IsEarly reports whether a task rests on none of its Ready's Writes. On a slow disk, each
// that waited for them would delay a certificate by a sync.
func IsEarly(t Task) bool {
	switch t := t.(type) {
	case *Prepare, *Examine, *Publish, *Recall, *Compare, *Backfill, *CopyEndings:
		return true
	case *Inherit: // A parcel that it reads may be among them.
		return !slices.ContainsFunc(t.Items, func(it Inheriting) bool { return it.Place != Place{} }) && len(t.Copies) == 0
	case *Append:
		return !t.voted
	case *Sign:
		return t.recorded
	}
	return false
}

// Prepare comes before each packing. It stamps orders, and looks requests up in all that has been appended.
type Prepare struct {
	task
	Policy *policy.Policy
	Batch  uint64 // the open one
	// Endings is how many the appended slices have.
	Endings uint64
	Items   []Preparing
	// Slice is a result: the last that the index had once all were looked up. After a start
	// that can be ahead of the slicer.
	Slice uint64
	// Unstamped is a result: the orders' stamps could not be written, so none of them may be packed.
	Unstamped bool
	// OldestOrder is a result: the batch of the oldest ACME orders that have not expired.
	OldestOrder uint64

	tickets []*ticket
	epoch   int
}

// Preparing is one request of a [Prepare].
type Preparing struct {
	Request *request.Request
	ID      request.ID

	// Stamp comes as the task's Batch, or as the log has it for another door's order. For an ACME
	// order the host syncs that, unless the order has a stamp already, which it then puts here.
	Stamp uint64
	// OnlyHeld says that the batch's time is up for the request, unless it was held. If not, it gets no stamp and no results.
	OnlyHeld bool
	// Held is a result, as in [seal.Item].
	Held bool
	// Entries and Granted are as in [verdict.Facts].
	Entries []Entry
	Granted bool
	// Signer is a result, as in [seal.Item], and so is Obstacle, as in [verdict.Facts].
	Signer   string
	Obstacle error
	// Partial says that the index lacks a batch which may have the request, as it can after a [Follow]
	// or past the horizon. Unless an earlier answer was whole, the request is then [Forgotten].
	Partial bool
	// Copying says that the request is an order which may yet be mended, and that the index will tell once a [Backfill] has come to it.
	Copying bool
}

// Examine decides each request of some parcels of one door, with [verdict.Decide]. For each
// yes the host binds the order, charges the ration and syncs its evidence.
type Examine struct {
	task
	Policy *policy.Policy
	Clock  time.Time
	// Slice has been appended. The facts must have all that the log had by then.
	Slice   uint64
	Endings uint64 // how many it had
	Parcels []*seal.Parcel
	// OnlyHeld says that the batch is overdue, and takes no request that was not held.
	OnlyHeld bool
	// Verdicts is the result, by parcel and item. It comes filled with "not yet".
	Verdicts [][]request.Verdict

	synced synced
	date   time.Time // of its endorsements
}

// Entries returns the [verdict.Facts.Entries] of a request that has these.
func (t *Examine) Entries(entries []Entry) (facts []verdict.Entry) {
	for _, e := range entries {
		_, missing := t.synced.best(t.Policy, e)
		facts = append(facts, verdict.Entry{Index: e.Index, Door: e.Door, Complete: isComplete(t.Policy, e, missing), Revoked: e.Revoked})
	}
	return facts
}

// Append puts decided slices in the log, the index of requests and the table of endings. It skips what they
// have already, since a start repeats the last slices.
type Append struct {
	task
	// Steps are consecutive, and only the last can close a batch.
	Steps []Step
	// Horizon is the oldest batch whose heads, changes and opening the [Archive] must keep.
	Horizon uint64
	// voted says that its Ready may write a precommit that a step rests on. Nothing is decided until that is synced.
	voted bool
}

// A Step is one slice.
type Step struct {
	Before, After *apply.State
	Change        *apply.Change
}

// Closes reports whether the slice ends its batch. Its list is then Before.Revocations().
func (s Step) Closes() bool { return s.After.Batch() > s.Before.Batch() }

// Sign is a call of [window.SignSlice]. It starts after the head's decision, which has its entries, is synced.
type Sign struct {
	task
	Policy    *policy.Policy
	Head      *window.Slice
	At        time.Time
	Signature window.Signature // the result

	recorded bool // an earlier Ready has written the decision
}

// Publish has the log keep and serve signatures on heads whose entries it has. A head comes
// again when it has more signers, and after a start. Nothing is appended after a close
// until its window has been published.
type Publish struct {
	task
	Heads []Head        // ascending; each has a quorum's signatures
	Chain *window.Chain // the amendments behind them, as far as the slicer can prove them
}

// A Head is a signed slice. One that closes a batch comes with its Window, unless the log has that already.
type Head struct {
	*window.SignedSlice
	Window *window.Window
}

// Follow brings the log up to a window that is far ahead, with every live revocation list, from
// the peers' public logs. The open batch is given up, and the next [Append] begins after the window.
// It leaves a gap in the index of requests, for [Backfill].
type Follow struct {
	task
	Signed  *window.Signed
	Opening []byte // for the [Archive]
	Chain   *window.Chain

	state *apply.State
}

// Prune drops from the write-ahead log what has an Until of less than Below.
type Prune struct {
	task
	Below uint64
}

// Accuse keeps two messages that contradict each other.
type Accuse struct {
	task
	First, Second []byte
}
