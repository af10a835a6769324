package slicedriver

import (
	"errors"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/internal/protocol/slicer"
	"github.com/lantern-trust/lantern/internal/protocol/verdict"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// ErrNotIndexed is what [Origins.Listed], [Origins.FindOld] and [Origins.RequestOf] give while what they need is being fetched.
var ErrNotIndexed = errors.New("part of the log has yet to be indexed")

// Tools are what tasks need. All are safe for concurrent use.
type Tools struct {
	Log     Log
	Origins Origins
	Desk    Desk
	// Endings may be nil if the log has none.
	Endings *ending.Log
	// Vouch says what the operator's records from an earlier release make of an ending that the log could take.
	// It must not block. If it is nil, an ending needs only its owner's signature.
	Vouch func(*ending.Ending) verdict.Fact
	// OrderKeeper may be nil if the Desk says yes to no ACME order.
	OrderKeeper OrderKeeper

	// Sign is [window.SignSlice] with the operator's signing key.
	Sign func(*policy.Policy, *window.Slice, time.Time) (window.Signature, error)
	// TakeCore waits for one of the cores that long computations share, and returns how to give it back. It may be nil.
	TakeCore func() (release func())
	// Read and Prune are those of the write-ahead log.
	Read  func(name mtc.Hash) ([]byte, error)
	Prune func(below uint64) error
	// Keep stores a proof that an operator lied.
	Keep func(evidence []byte)
	// Held returns the stamp that a request has in a batch, if an earlier release held it. It may be nil.
	Held func(id request.ID, batch uint64) (stamp uint64, held bool)
	// OldestOrder returns the batch of the oldest ACME orders that the log has not ended. If it is nil, none outlasts its lifetime.
	OldestOrder func() uint64
	// Judged is told each verdict on such a request. It may be nil.
	Judged func(seal.Item, request.Verdict)
}

// A Log is the operator's public log. A write is synced when it returns, and a repeat is harmless.
type Log interface {
	// Append adds the entries of the steps, none of which closes the batch.
	Append([]slicer.Step) error
	// Close ends the batch, and stores its revocation list. Nobody sees the window yet.
	Close(w *window.Window, before mtc.Edge, revoked *revocation.List) error
	// Cosign keeps a quorum's signatures on a head. If that closes a batch which the log has
	// published, it adds them to the window. Those that no view needs yet may be synced only by
	// the next Publish: the slicer has them on its own disk, and gives them again after a start.
	Cosign(*window.SignedSlice) error
	// Publish serves the window of a closed batch.
	Publish(*window.Signed) error
	// Window returns a published window with all parts of its signatures, or nil.
	Window(batch uint64) (*window.Signed, error)
	// Follow copies the peers' logs up to a window, with every live revocation list, and drops any
	// open batch. It retries until it has.
	Follow(*window.Signed) error
}

// Origins say which request each entry was made for. A write is synced when it returns, and a
// repeat is harmless.
type Origins interface {
	// Append adds each step's change and head, and the opening after one that closes. It may drop
	// the heads and changes of batches below the horizon.
	Append(steps []slicer.Step, horizon uint64) error
	// Follow goes on from a window that [Log.Follow] has reached. It takes the listed keys from
	// the log. The requests of the entries that it passes over are then a gap.
	Follow(w *window.Signed, opening []byte) error
	// Gap and Fill are as in [slicer.Fillable].
	Gap() apply.Gap
	Fill(was, left apply.Gap, page *apply.Page) error

	// Find returns a request's entries, oldest first, or whether it is a revocation that was granted.
	Find(request.ID) (entries []slicer.Entry, granted bool, _ error)
	// FindOld returns all the entries of a request from before Whole. It fails while the gap may have any.
	FindOld(request.ID) ([]slicer.Entry, error)
	// Last returns the newest slice that has been appended.
	Last() uint64
	// Whole returns the first batch of whose requests Find knows all. It never goes down.
	Whole() uint64
	// Parted returns, in order, a list's entries for which RequestOf and Repeats may lead to one that it lacks. It is far quicker
	// than they are. It misses the repeats that only the gap has: peers that know them refuse, and else a sweep follows the copy.
	Parted(*revocation.List) []uint64
	// RequestOf returns the request of an entry, if the index has one. It fails for one that the gap hides.
	RequestOf(index uint64) (_ request.ID, ok bool, _ error)
	// Repeats returns every entry of a request that RequestOf has given, or nil if it has only the one.
	Repeats(request.ID) (*revocation.List, error)
	// Listed reports whether any list has ever had the key with that hash.
	Listed(key mtc.Hash) (bool, error)

	// Head, Change and Opening return nil for what is not kept.
	Head(slice uint64) (*window.Slice, error)
	Change(slice uint64) ([]byte, error)
	// Opening is that of the batch after the given one.
	Opening(closed uint64) ([]byte, error)
	// Tile and Grants are as in [slicer.Archive].
	Tile(number uint64) (before mtc.Hash, _ []apply.Record, _ error)
	Grants(batch, page uint64) (apply.GrantRun, error)
}

// A Desk has the operator's own checks and its ACME orders. What it changes is
// durable only after Sync.
type Desk interface {
	// Stamp returns an order's stamp, which is the given batch if it had none.
	Stamp(order *request.Request, batch uint64) uint64
	// Facts returns an item's Proof, Rules, Account, Pass and Order.
	Facts(*policy.Policy, seal.Item) verdict.Facts
	// Grant is the last word on a yes. It charges the ration, keeps the evidence, and binds an ACME
	// order. It says no if the order is no longer as Facts had it, or the ration is spent.
	Grant(_ seal.Ref, _ seal.Item, was verdict.Order) request.Verdict
	// Sync returns [verdict.ErrUnwritten] if all is on disk but what concerns ACME orders.
	Sync() error
}
