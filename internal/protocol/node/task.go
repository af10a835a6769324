package node

import (
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// A Task is slow work, done beside the node. What it writes must be synced
// before it goes to [Node.Done].
type Task interface {
	// Urgent tasks stand between a close and its publication.
	Urgent() bool
}

// IsEarly reports whether a task of a close rests on none of its Ready's Writes. On a slow
// disk, each that waited for them would delay the signature by a sync.
func IsEarly(t Task) bool {
	switch t.(type) {
	case *Tally, *StageBatch, *StageOutcomes:
		return true
	}
	return false
}

type (
	urgent  struct{}
	relaxed struct{}
)

func (urgent) Urgent() bool  { return true }
func (relaxed) Urgent() bool { return false }

// Prove checks that a parcel's requests were made by their owners, and leaves
// nil in the place of each that was not.
type Prove struct {
	relaxed
	Policy *policy.Policy
	Parcel mtc.Hash
	IDs    []request.ID
	// Requests is nil if they are to be read from the stored parcel, and stays
	// so if that has been pruned.
	Requests []*request.Request
	// Only, if not nil, has the positions to check. All other requests become nil.
	Only []int

	door *vetting // whose turn it takes, if any
	cost int
}

// Rehearse is a call of [tally.Rehearse].
type Rehearse struct {
	Input *tally.Input
	Cache *tally.Cache
	Last  bool // before the close
}

func (t *Rehearse) Urgent() bool { return t.Last }

// Tally is a call of [tally.Run].
type Tally struct {
	urgent
	Input  *tally.Input
	Cache  *tally.Cache
	Result *tally.Result
}

// StageBatch puts a batch in the public log, where nobody sees it yet.
type StageBatch struct {
	urgent
	Window      *window.Window
	Bundles     []bundle.Bundle
	Revocations *revocation.List
}

// StageOutcomes puts the [ListWrites] of a cut's outcomes in the write-ahead log.
type StageOutcomes struct {
	urgent
	Cut  mtc.Hash
	List *tally.List
}

// Index is a call of [tally.List.Index], ahead of its need.
type Index struct {
	relaxed
	List *tally.List
}

// Sign signs the window that the node has decided. It starts after
// the writes before it are synced: the decision among them.
type Sign struct {
	urgent
	Policy    *policy.Policy
	Window    *window.Window
	At        time.Time
	Signature window.Signature // the result
}

// Publish has the public log serve a window that a quorum has signed.
type Publish struct {
	urgent
	Signed *window.Signed
	Chain  *window.Chain // the amendments behind it, as far as the node can prove them
}

// Settle is a call of Run. It also drops from the write-ahead log what belongs
// to batches below PruneBelow.
type Settle struct {
	relaxed
	Policy     *policy.Policy
	History    tally.History // ends with the published list. Run abridges it.
	Signers    policy.Set
	PruneBelow uint64

	left *leftover
}

// Accuse keeps two messages of one operator that contradict each other.
type Accuse struct {
	relaxed
	First, Second []byte
	// Stored stands in for First: the write of that name, if there is one.
	Stored mtc.Hash
}

// ListWrites returns an outcome list as it is stored.
func ListWrites(l *tally.List) []Write {
	writes := []Write{{l.Batch, l.Name, message.Join(message.Header, l.Marshal())}}
	for _, page := range l.Pages {
		writes = append(writes, Write{l.Batch, page.Name, message.Join(message.Page, page.Body)})
	}
	return writes
}
