package node

import (
	"errors"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A Ready is the effects of one step. Order matters in one way only: Writes must
// be synced before anything else in it is begun, but for what is early. No hold, report,
// vote, receipt or use of the signing key then comes before the record of it.
type Ready struct {
	// Err stops the node. Nothing else in the Ready may then be done, and the
	// node must not be used again.
	Err error

	Writes  []Write
	Sends   []Send
	Answers []Answer
	// Checks are for the validator, whose verdicts go to [Node.Verdict].
	Checks []*Check
	// Tasks may run at any later time, in any order and on any goroutine. Each
	// then goes to [Node.Done].
	Tasks []Task

	// Wait is how long the node can do without an Advance, if no event comes.
	Wait time.Duration
}

// The causes of Ready.Err, besides that of a task that failed on the disk.
var (
	ErrDiverged = errors.New("a quorum has computed another window than this operator")
	ErrFork     = errors.New("refusing to sign a window that contradicts the last")
	ErrKey      = errors.New("cannot sign")
)

// A Write is a message for the write-ahead log.
type Write struct {
	Batch uint64   // decides when it may be dropped
	Name  mtc.Hash // by which it is read back; zero if it is only replayed
	Raw   []byte
}

// A Send is a message for some peers. Delivery is best effort.
type Send struct {
	To  policy.Set
	Raw []byte
	// Stored stands in for Raw: the write of that name, if there is one.
	Stored mtc.Hash
	// Early says that it rests on none of the Writes, and need not wait for them.
	Early bool
}

// An Answer ends an offer, with a quorum's holds for one batch or a refusal.
type Answer struct {
	Parcel  mtc.Hash
	Holds   []request.Hold
	Refusal *Refusal
}

// A Refusal says why requests get no receipt now, and when to come back.
type Refusal struct {
	Reason string
	After  time.Duration
}
