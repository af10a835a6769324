package window

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// SliceSize is the size of an encoded Slice.
const SliceSize = 1 + 4*8 + 9*mtc.HashSize

// A Slice is the head of one step by which a batch of format 3 grows. Operators agree
// on it and sign it as they do a window. The slice that closes a batch is its window:
// the two have one hash, and a signature on one is a signature on the other.
type Slice struct {
	// Policy is the hash of the founding policy.
	Policy mtc.Hash `json:"policy"`
	Batch  uint64   `json:"batch"`
	// Number counts slices from 1, across batches.
	Number uint64 `json:"number"`
	// Time is in Unix milliseconds. It is within the batch, or from its close on if
	// the slice closes it.
	Time int64 `json:"time"`
	// Size and Root are those of the whole log.
	Size uint64   `json:"size"`
	Root mtc.Hash `json:"root"`
	// InForce and Amendment are as in a Window. Only a closing slice records an
	// amendment: the others repeat one that the last window recorded.
	InForce   mtc.Hash `json:"in_force"`
	Amendment mtc.Hash `json:"amendment,omitzero"`
	// Previous is the hash of the head before. In slice 1 it is that of the last
	// window of an earlier format, or zero if there is none.
	Previous mtc.Hash `json:"previous"`
	// These are as in Contents.
	Proposal    mtc.Hash `json:"proposal"`
	Requests    mtc.Hash `json:"requests"`
	Revocations mtc.Hash `json:"revocations"`
	// Window is zero unless the slice closes its batch. Then it is the hash of what
	// the window has beyond these fields.
	Window mtc.Hash `json:"window,omitzero"`
}

// Contents is what a slice says that the log and the policy do not determine. The
// hashes are opaque to a relying party.
type Contents struct {
	// Time is in Unix milliseconds.
	Time int64 `json:"time"`
	// Proposal is the hash of what the slice was computed from.
	Proposal mtc.Hash `json:"proposal"`
	// Requests is the hash of the requests that its entries answer.
	Requests mtc.Hash `json:"requests"`
	// Revocations is the hash of the batch's revocations so far.
	Revocations mtc.Hash `json:"revocations"`
}

// NextSlice returns the head of a slice that leaves the open batch at f. prev is the
// last window, of any format, or nil at the founding. last is the open batch's last
// head, or nil if it has none.
func NextSlice(p *policy.Policy, prev *Window, last *Slice, f mtc.Frontier, c Contents) *Slice {
	s := &Slice{
		Policy: p.Hash(), Number: 1, Time: c.Time, Size: f.Size(), Root: f.Root(),
		Proposal: c.Proposal, Requests: c.Requests, Revocations: c.Revocations,
	}
	if prev != nil {
		s.Batch, s.Number, s.Previous = prev.Number+1, prev.Closing.Number+1, prev.Hash()
	}
	if last != nil {
		s.Number, s.Previous = last.Number+1, last.Hash()
	}
	s.InForce, s.Amendment = p.At(s.Batch).RevisionHash(), pendingHash(p.At(s.Batch+1), s.Batch)
	return s
}

// Closes reports whether s is the last slice of its batch.
func (s *Slice) Closes() bool { return s.Window != mtc.Hash{} }

// Log returns the whole log as of s, which is the subtree that its signers sign.
func (s *Slice) Log() mtc.Subtree { return mtc.Subtree{End: s.Size, Hash: s.Root} }

// Under returns the policy in force for s, to a reader that holds p.
func (s *Slice) Under(p *policy.Policy) *policy.Policy { return p.At(s.Batch) }

// Hash identifies the head. It is what operators agree on and sign.
func (s *Slice) Hash() mtc.Hash { return sha256.Sum256(policy.Message(s.Policy, "slice", s.Marshal())) }

// Marshal returns the head's one encoding.
func (s *Slice) Marshal() []byte {
	return append(s.appendFields(append(make([]byte, 0, SliceSize), sliceV1)), s.Window[:]...)
}

// appendFields appends all but Window.
func (s *Slice) appendFields(b []byte) []byte {
	b = append(b, s.Policy[:]...)
	for _, n := range []uint64{s.Batch, s.Number, uint64(s.Time), s.Size} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return mtc.AppendHashes(b, []mtc.Hash{s.Root, s.InForce, s.Amendment, s.Previous, s.Proposal, s.Requests, s.Revocations})
}

func (s *Slice) readFields(b *cryptobyte.String) bool {
	var ms uint64
	ok := b.CopyBytes(s.Policy[:]) && b.ReadUint64(&s.Batch) && b.ReadUint64(&s.Number) && b.ReadUint64(&ms) && b.ReadUint64(&s.Size)
	for _, h := range []*mtc.Hash{&s.Root, &s.InForce, &s.Amendment, &s.Previous, &s.Proposal, &s.Requests, &s.Revocations} {
		ok = ok && b.CopyBytes(h[:])
	}
	s.Time = int64(ms)
	return ok
}

// ParseSlice parses a head of exactly SliceSize bytes, and checks it against p. If p
// lacks the policy in force for it, the error is ErrUnknownPolicy.
func ParseSlice(p *policy.Policy, b []byte) (*Slice, error) {
	rest, s := cryptobyte.String(b), new(Slice)
	if _, err := readVersion(&rest, "slice", sliceV1); err != nil {
		return nil, err
	}
	if !s.readFields(&rest) || !rest.CopyBytes(s.Window[:]) || !rest.Empty() {
		return nil, errors.New("slice has the wrong length")
	}
	if err := s.check(p); err != nil {
		return nil, err
	}
	return s, nil
}

// check reports whether NextSlice or Close could have made s under p.
func (s *Slice) check(p *policy.Policy) error {
	if s.Policy != p.Hash() {
		return fmt.Errorf("%w: %s, not %s", ErrOtherPolicy, s.Policy, p.Hash())
	}
	known := p
	if !s.Closes() && p.At(s.Batch+1) != p.At(s.Batch+policy.Delay) {
		known = p.At(s.Batch + 1) // the batch's own window recorded the next amendment
	}
	if err := s.naming().check(known); err != nil {
		return err
	}
	at := time.UnixMilli(s.Time)
	open := p.OpenBatch(at)
	switch {
	case s.Number == 0 || s.Size < mtc.BundleSize || s.Size > mtc.MaxLogSize:
		return fmt.Errorf("no slice has number %d and a log of %d entries", s.Number, s.Size)
	case at.Before(p.Start) || open < s.Batch || s.Closes() != (open > s.Batch):
		return fmt.Errorf("slice %d of batch %d cannot have the time %s", s.Number, s.Batch, at.UTC().Format(time.RFC3339Nano))
	}
	return nil
}

func (s *Slice) naming() naming { return naming{"batch", s.Batch, s.InForce, s.Amendment} }

// nextBatch returns the batch of the slice after s.
func (s *Slice) nextBatch() uint64 {
	if s.Closes() {
		return s.Batch + 1
	}
	return s.Batch
}

// Extends returns an error unless s comes after older and agrees with it in everything
// that the two alone can show.
func (s *Slice) Extends(older *Slice) error {
	switch {
	case s.Policy != older.Policy:
		return ErrOtherPolicy
	case s.Number <= older.Number:
		return fmt.Errorf("slice %d does not come after slice %d", s.Number, older.Number)
	case s.Batch < older.nextBatch() || s.Batch-older.nextBatch() >= s.Number-older.Number:
		return fmt.Errorf("slice %d of batch %d cannot follow slice %d of batch %d", s.Number, s.Batch, older.Number, older.Batch)
	case s.Time < older.Time:
		return fmt.Errorf("the time goes back from slice %d to slice %d", older.Number, s.Number)
	case s.Size < older.Size, s.Batch > older.Batch && s.Size < mtc.DenseStart(older.Size):
		return fmt.Errorf("the log cannot go from %d entries in slice %d to %d in slice %d", older.Size, older.Number, s.Size, s.Number)
	case s.Size == older.Size && s.Root != older.Root:
		return fmt.Errorf("slices %d and %d have different roots for a log of %d entries", older.Number, s.Number, s.Size)
	case !s.followsPolicyOf(older):
		return fmt.Errorf("slices %d and %d differ on how the policy changes", older.Number, s.Number)
	case s.Number == older.Number+1 && s.Previous != older.Hash():
		return fmt.Errorf("slice %d follows another slice %d", s.Number, older.Number)
	}
	return nil
}

func (s *Slice) followsPolicyOf(older *Slice) bool {
	switch pending := older.Amendment != (mtc.Hash{}); {
	case s.Batch == older.Batch:
		return s.InForce == older.InForce && (s.Amendment == older.Amendment || s.Closes() && !pending)
	case older.Closes():
		return s.naming().follows(older.naming())
	case pending: // it is in force from the next batch, and another can be two batches later
		return s.InForce == older.Amendment || s.Batch-older.Batch > policy.Delay
	}
	return s.InForce == older.InForce || s.Batch-older.Batch >= policy.Delay
}

// Agrees returns an error if no one log has both heads, in whichever order.
func (s *Slice) Agrees(t *Slice) error {
	switch {
	case s.Number > t.Number:
		return s.Extends(t)
	case s.Number < t.Number:
		return t.Extends(s)
	case *s != *t:
		return fmt.Errorf("there are two slices %d", s.Number)
	}
	return nil
}

// AgreesWith is Agrees for a window of any format.
func (s *Slice) AgreesWith(w *Window) error {
	batch, listed := w.Batch(s.Batch)
	switch {
	case s.Policy != w.Policy:
		return ErrOtherPolicy
	case s.Batch <= w.Number && w.FormatOf(s.Batch) != Format3:
		return fmt.Errorf("slice %d and window %d differ on where format 3 begins", s.Number, w.Number)
	case listed && (s.Size < batch.Start || s.Size > batch.End || s.Closes() && s.Size != batch.End):
		return fmt.Errorf("slice %d and window %d differ on the range of batch %d", s.Number, w.Number, s.Batch)
	case s.Closes() && s.Batch+1 == w.Number && w.Previous != s.Hash():
		return fmt.Errorf("window %d follows another window %d", w.Number, s.Batch)
	case w.Format == Format3:
		return s.Agrees(w.Slice())
	case s.Size < mtc.DenseStart(w.Size):
		return fmt.Errorf("the log cannot go from %d entries in window %d to %d in slice %d", w.Size, w.Number, s.Size, s.Number)
	case w.Format == Format2 && !s.naming().follows(w.naming()):
		return fmt.Errorf("window %d and slice %d differ on how the policy changes", w.Number, s.Number)
	case s.Number == 1 && s.Batch == w.Number+1 && s.Previous != w.Hash():
		return fmt.Errorf("slice 1 follows another window %d", w.Number)
	}
	return nil
}
