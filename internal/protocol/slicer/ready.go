package slicer

import (
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A Ready is the effects of one step. Order matters in one way only: Writes must be synced, as
// one commit, before any later Ready is begun, and before anything else in this one but for what is
// early. No endorsement, vote or use of the signing key then comes before the record of it.
type Ready struct {
	// Err stops the slicer. Nothing else in the Ready may then be done, and the
	// slicer must not be used again.
	Err error

	Writes  []Write
	Sends   []Send
	Answers []Answer
	// Tasks may run at any later time, in any order and on any goroutine. Each
	// then goes to [Machine.Done].
	Tasks []Task

	// Wait is how long the slicer can do without an Advance, if no event comes.
	Wait time.Duration
}

// The causes of Ready.Err, besides that of a task that failed on the disk.
var (
	ErrDiverged = errors.New("a quorum has computed another head than this operator")
	ErrKey      = errors.New("cannot sign")
)

// A Write is a message for the write-ahead log.
type Write struct {
	Until uint64   // the last slice that may need it: see [Prune]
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

// A Stage is how far a request has come.
type Stage uint8

// A request's answers come in this order, but for [Stage.Follows], and end with one that is final. Any before that may be left out.
const (
	Opposed   Stage = 1 + iota // it is an order with too many final noes for a seal, and ends only by its stamp
	Sealed                     // a seal has a quorum's yeses for it
	Included                   // a quorum has signed a head that has its entry: the acknowledgement
	Complete                   // a quorum of an entry's validators have signed, and peers have their signatures
	Granted                    // it is a revocation or an ending, and a quorum has signed a head that has it
	Rejected                   // it has no entry that stands, and this door can get it none
	Stranded                   // its lifetime has ended with only short entries
	Forgotten                  // its lifetime has ended, and this door's index does not reach back to it: it may have an entry
)

// Follows reports whether a stage is news after another. A slice can void a seal, and the next parcel be refused.
func (s Stage) Follows(last Stage) bool { return s > last || s == Opposed && last == Sealed }

// Final reports whether no answer follows.
func (s Stage) Final() bool { return s >= Complete }

func (s Stage) String() string {
	return [...]string{"submitted", "opposed", "sealed", "included", "complete", "granted", "rejected", "stranded", "forgotten"}[s]
}

// An Answer is news of a request that was given to [Machine.Submit].
type Answer struct {
	ID    request.ID
	Stage Stage
	Stamp uint64

	// Entry is set if the request is Included, Complete or Stranded.
	Entry *Entry
	// Signed has the entry or the revocation. If the request is Complete, it makes the standalone certificate.
	Signed *window.SignedSlice
	// Missing are the validators of a Stranded entry that have not signed.
	Missing policy.Set
	// Reasons has each operator's last no to a request that is Opposed or Rejected.
	Reasons []Reason
	// Obstacle says why an ending is Rejected, unless its time ran out. It is [ending.ErrNoRoom], [ending.ErrRefused],
	// or what [ending.Judge] makes of slices that a quorum has signed.
	Obstacle error
}

// A Reason is one operator's no.
type Reason = verdict.Reason

// An Entry is one of a request's entries in the log.
type Entry struct {
	Batch, Index uint64
	Door         int
	Validators   policy.Set
	Revoked      bool
}
