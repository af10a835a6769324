// Package window defines what operators sign: the validity window, which lists
// the head of every batch that is still valid. It also defines their signatures,
// the log's checkpoint, and the view that a relying party fetches.
//
// Values are immutable once built, and may be shared between goroutines.
package window

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// The first byte of each encoding gives its kind and version.
const (
	windowV1 = 0x11
	signedV1 = 0x21
	viewV1   = 0x31
)

const (
	headerSize = 1 + 2*8 + 5*mtc.HashSize + 2
	batchSize  = 2*8 + mtc.HashSize
)

// ErrOtherPolicy is the error for a window that another consortium made, or
// that was made under another policy file.
var ErrOtherPolicy = errors.New("window belongs to another policy")

// Window is the state of the CA after one batch.
type Window struct {
	// Policy is the hash of the policy in force.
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
	// Cut is the hash of the reports that the batch was computed from.
	Cut mtc.Hash `json:"cut"`
	// Outcomes is the hash of the batch's outcome list.
	Outcomes mtc.Hash `json:"outcomes"`
}

// Next returns the window after prev, which is nil for window 0. The edge is
// that of the log with the batch appended.
func Next(p *policy.Policy, prev *Window, batch mtc.Subtree, edge mtc.Edge, cut, outcomes mtc.Hash) *Window {
	w := &Window{Policy: p.Hash(), Size: edge.Size, Root: edge.Root(), Cut: cut, Outcomes: outcomes}
	var live []mtc.Subtree
	if prev != nil {
		w.Number, w.Previous = prev.Number+1, prev.Hash()
		live = prev.Batches[max(len(prev.Batches)+1-p.WindowLength, 0):]
	}
	w.Batches = slices.Concat(live, []mtc.Subtree{batch})
	return w
}

// Marshal returns the window's one encoding.
func (w *Window) Marshal() []byte {
	b := append(make([]byte, 0, headerSize+len(w.Batches)*batchSize), windowV1)
	b = append(b, w.Policy[:]...)
	b = binary.BigEndian.AppendUint64(b, w.Number)
	b = binary.BigEndian.AppendUint64(b, w.Size)
	for _, h := range []mtc.Hash{w.Root, w.Previous, w.Cut, w.Outcomes} {
		b = append(b, h[:]...)
	}
	b = binary.BigEndian.AppendUint16(b, uint16(len(w.Batches)))
	for _, batch := range w.Batches {
		b = binary.BigEndian.AppendUint64(b, batch.Start)
		b = binary.BigEndian.AppendUint64(b, batch.End)
		b = append(b, batch.Hash[:]...)
	}
	return b
}

// Parse parses a window of policy p and checks its layout. The policy fixes its
// size: 179 bytes, and 48 for each live batch.
func Parse(p *policy.Policy, b []byte) (*Window, error) {
	s := cryptobyte.String(b)
	if err := readVersion(&s, windowV1, "window"); err != nil {
		return nil, err
	}
	w := new(Window)
	var count uint16
	if !s.CopyBytes(w.Policy[:]) || !s.ReadUint64(&w.Number) || !s.ReadUint64(&w.Size) ||
		!s.CopyBytes(w.Root[:]) || !s.CopyBytes(w.Previous[:]) || !s.CopyBytes(w.Cut[:]) || !s.CopyBytes(w.Outcomes[:]) ||
		!s.ReadUint16(&count) || len(s) != int(count)*batchSize {
		return nil, errors.New("window has the wrong length")
	}
	for batch := range slices.Chunk(s, batchSize) {
		w.Batches = append(w.Batches, mtc.Subtree{
			Start: binary.BigEndian.Uint64(batch),
			End:   binary.BigEndian.Uint64(batch[8:]),
			Hash:  mtc.Hash(batch[16:]),
		})
	}
	if err := w.check(p); err != nil {
		return nil, err
	}
	return w, nil
}

func readVersion(s *cryptobyte.String, want uint8, kind string) error {
	var got uint8
	if !s.ReadUint8(&got) {
		return fmt.Errorf("%s is empty", kind)
	}
	if got != want {
		return fmt.Errorf("not a %s that this release reads: it starts with %#02x, want %#02x", kind, got, want)
	}
	return nil
}

// check reports whether Next could have made w under p.
func (w *Window) check(p *policy.Policy) error {
	if w.Policy != p.Hash() {
		return fmt.Errorf("%w: %s, not %s", ErrOtherPolicy, w.Policy, p.Hash())
	}
	if want := min(w.Number, uint64(p.WindowLength-1)) + 1; uint64(len(w.Batches)) != want {
		return fmt.Errorf("window %d lists %d batches, want %d", w.Number, len(w.Batches), want)
	}
	var end uint64
	if w.First() > 0 {
		end = w.Batches[0].Start // the batch before is not listed
	}
	for i, b := range w.Batches {
		if b.End < b.Start || b.End > mtc.MaxLogSize || b.Start != mtc.BatchStart(end, b.Size()) ||
			b.Size() == 0 && b.Hash != mtc.Root(nil) {
			return fmt.Errorf("window %d: batch %d cannot be [%d, %d) with head %s", w.Number, w.First()+uint64(i), b.Start, b.End, b.Hash)
		}
		end = b.End
	}
	if w.Size != end {
		return fmt.Errorf("window %d: the log has size %d, but its last batch ends at %d", w.Number, w.Size, end)
	}
	return nil
}

// Hash identifies the window. It is what operators agree on and sign.
func (w *Window) Hash() mtc.Hash {
	return sha256.Sum256(policy.Message(w.Policy, "window", w.Marshal()))
}

// First returns the number of the oldest batch that w lists.
func (w *Window) First() uint64 { return w.Number + 1 - uint64(len(w.Batches)) }

// Batch returns the range and head of batch n, if w lists it.
func (w *Window) Batch(n uint64) (mtc.Subtree, bool) {
	if n < w.First() || n > w.Number {
		return mtc.Subtree{}, false
	}
	return w.Batches[n-w.First()], true
}

// Extends returns an error unless w comes after older and agrees with it in
// everything that the two alone can show.
func (w *Window) Extends(older *Window) error {
	switch {
	case w.Policy != older.Policy:
		return ErrOtherPolicy
	case w.Number <= older.Number:
		return fmt.Errorf("window %d does not come after window %d", w.Number, older.Number)
	}
	for i, batch := range w.Batches {
		n := w.First() + uint64(i)
		if old, ok := older.Batch(n); ok && old != batch {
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
	}
	return nil
}
