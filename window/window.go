// Package window defines what operators sign: the validity window, which lists
// the head of every batch that is still valid, and the head of each slice of a batch.
// It also defines their signatures, the log's checkpoint, and the view that a relying
// party fetches.
//
// Values are immutable once built, and may be shared between goroutines.
package window

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// ErrOtherPolicy is the error for a window that another consortium made, or
// that was made under another policy file.
var ErrOtherPolicy = errors.New("window belongs to another policy")

// maxNumber keeps sums and times that are reckoned from a window's number from overflowing.
const maxNumber = 1<<48 - 1

// Window is the state of the CA after one batch.
type Window struct {
	Format Format `json:"format"`
	// Policy is the hash of the founding policy, which is the consortium's identity.
	Policy mtc.Hash `json:"policy"`
	// Number is that of the newest batch.
	Number uint64 `json:"number"`
	// Batches holds the live batches, oldest first. The last is batch Number.
	Batches []mtc.Subtree `json:"batches"`
	// Size and Root are those of the whole log.
	Size uint64   `json:"size"`
	Root mtc.Hash `json:"root"`
	// Previous is the hash of the window before, or zero in window 0.
	Previous mtc.Hash `json:"previous"`
	// Cut is the hash of the reports that the batch was computed from, before format 3.
	Cut mtc.Hash `json:"cut"`
	// Outcomes is the hash of the batch's outcome list, before format 3.
	Outcomes mtc.Hash `json:"outcomes"`

	// The rest is zero in format 1.

	// InForce is the RevisionHash of the policy in force.
	InForce mtc.Hash `json:"in_force,omitzero"`
	// Amendment is that of the policy which is on its way, or zero. The window that
	// records an amendment has it, and so has the next.
	Amendment mtc.Hash `json:"amendment,omitzero"`
	// Boundary is the number of the log's first batch that is not in format 1.
	Boundary uint64 `json:"boundary,omitzero"`
	// Revocations has, for each of Batches, the hash of the revocations that were
	// decided in it, or zero if there are none.
	Revocations []mtc.Hash `json:"revocations,omitempty"`

	// The rest is zero before format 3.

	// Boundary3 is the number of the log's first batch in format 3.
	Boundary3 uint64 `json:"boundary3,omitzero"`
	// Covers has, for each of Batches, the two subtrees that its compact certificates
	// lead to, or zero if it is of an earlier format.
	Covers  []mtc.Cover `json:"covers,omitempty"`
	Closing Closing     `json:"closing,omitzero"`

	chain        *Chain        // nil if it is empty, or if the reader has not attached it
	carried      *carried      // likewise
	cosignatures []Cosignature // likewise
}

// liveCount returns how many batches w must list.
func (w *Window) liveCount(p *policy.Policy) int {
	return int(min(w.Number, uint64(p.WindowLength-1))) + 1
}

// check reports whether Format.Next or Close could have made w under p.
func (w *Window) check(p *policy.Policy) error {
	if w.Policy != p.Hash() {
		return fmt.Errorf("%w: %s, not %s", ErrOtherPolicy, w.Policy, p.Hash())
	}
	if err := w.naming().check(w.chain.Newest(p)); err != nil {
		return err
	}
	if w.Number > maxNumber {
		return fmt.Errorf("no window has number %d", w.Number)
	}
	if len(w.Batches) != w.liveCount(p) {
		return fmt.Errorf("window %d lists %d batches, want %d", w.Number, len(w.Batches), w.liveCount(p))
	}
	if w.Format >= Format2 {
		if err := w.checkFormat2(); err != nil {
			return err
		}
	}
	if w.Format == Format3 {
		if err := w.checkFormat3(w.chain.Newest(p)); err != nil {
			return err
		}
	}
	return w.checkRanges()
}

func (w *Window) checkFormat2() error {
	isSet := func(h mtc.Hash) bool { return h != mtc.Hash{} }
	switch {
	case w.Boundary > w.Number || len(w.Revocations) != len(w.Batches):
		return fmt.Errorf("window %d is of format 2, and its batches are not", w.Number)
	case slices.ContainsFunc(w.Revocations[:max(w.Boundary, w.First())-w.First()], isSet):
		return fmt.Errorf("window %d has revocations in a batch of format 1", w.Number)
	}
	return nil
}

func (w *Window) checkRanges() error {
	var end uint64
	for i, b := range w.Batches {
		n := w.First() + uint64(i)
		if b.End < b.Start || b.End > mtc.MaxLogSize || !w.placed(n, end) || b.Size() == 0 && b.Hash != mtc.Root(nil) {
			return fmt.Errorf("window %d: batch %d cannot be [%d, %d) with head %s", w.Number, n, b.Start, b.End, b.Hash)
		}
		end = b.End
	}
	if w.Size != end {
		return fmt.Errorf("window %d: the log has size %d, but its last batch ends at %d", w.Number, w.Size, end)
	}
	return nil
}

// placed reports whether batch n starts where its format puts it, if the batch before
// ends at end. The oldest batch may follow one that w does not list.
func (w *Window) placed(n, end uint64) bool {
	b, _ := w.Batch(n)
	unlisted := n == w.First() && n > 0
	if w.FormatOf(n) == Format3 {
		c := w.coverOf(n)
		return (unlisted || c.From == end) && c.From < b.Start && b.Start == mtc.DenseStart(c.From) && c == hashed(c, b.End)
	}
	if w.FormatOf(n) == Format2 {
		end++ // the null entry
	}
	if unlisted {
		end = max(end, b.Start)
	}
	return b.Start == mtc.BatchStart(end, b.Size())
}

// Hash identifies the window. It is what operators agree on and sign.
func (w *Window) Hash() mtc.Hash {
	if w.Format == Format3 {
		return w.Slice().Hash()
	}
	return sha256.Sum256(policy.Message(w.Policy, "window", w.Marshal()))
}

func (w *Window) log() mtc.Subtree { return mtc.Subtree{End: w.Size, Hash: w.Root} }

// First returns the number of the oldest batch that w lists.
func (w *Window) First() uint64 { return w.Number + 1 - uint64(len(w.Batches)) }

// Head returns the range and head of w's own batch, the newest.
func (w *Window) Head() mtc.Subtree { return w.Batches[len(w.Batches)-1] }

// Batch returns the range and head of batch n, if w lists it.
func (w *Window) Batch(n uint64) (mtc.Subtree, bool) {
	if n < w.First() || n > w.Number {
		return mtc.Subtree{}, false
	}
	return w.Batches[n-w.First()], true
}

// listsAs reports whether both windows list batch n, with the same heads.
func (w *Window) listsAs(other *Window, n uint64) bool {
	ours, listed := w.Batch(n)
	theirs, both := other.Batch(n)
	return listed && both && ours == theirs && w.coverOf(n) == other.coverOf(n)
}

// Extends returns an error unless w comes after older and agrees with it in
// everything that the two alone can show.
func (w *Window) Extends(older *Window) error {
	switch {
	case w.Policy != older.Policy:
		return ErrOtherPolicy
	case w.Number <= older.Number:
		return fmt.Errorf("window %d does not come after window %d", w.Number, older.Number)
	case w.FormatOf(older.Number) != older.FormatOf(older.Number), older.Format >= Format2 && w.Boundary != older.Boundary,
		older.Format == Format3 && w.Boundary3 != older.Boundary3:
		return fmt.Errorf("windows %d and %d differ on where format %d begins", older.Number, w.Number, max(w.Format, older.Format))
	case !w.followsPolicyOf(older):
		return fmt.Errorf("windows %d and %d differ on how the policy changes", older.Number, w.Number)
	}
	for n := max(w.First(), older.First()); n <= older.Number; n++ {
		if !w.listsAs(older, n) || older.RevocationsOf(n) != w.RevocationsOf(n) {
			return fmt.Errorf("windows %d and %d have different heads for batch %d", older.Number, w.Number, n)
		}
	}
	switch {
	case w.Size < older.Size:
		return fmt.Errorf("the log shrinks from window %d to window %d", older.Number, w.Number)
	case w.Size == older.Size && w.Root != older.Root:
		return fmt.Errorf("windows %d and %d have different roots for a log of %d entries", older.Number, w.Number, w.Size)
	case w.Number == older.Number+1 && w.Previous != older.Hash():
		return fmt.Errorf("window %d follows another window %d", w.Number, older.Number)
	case w.Format == Format3:
		return w.Slice().AgreesWith(older)
	}
	return nil
}
