package logstore

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Shown is as much of the open batch as readers may see: the entries from Start up to the
// Size of a slice that a quorum has signed for relying parties.
type Shown struct {
	*window.SignedSlice
	Start  uint64
	Before mtc.Edge // of the log before the batch
}

// Has reports whether an entry is among them. Nil has none.
func (s *Shown) Has(index uint64) bool { return s != nil && s.Start <= index && index < s.Size }

// Bundles returns how many bundles they take.
func (s *Shown) Bundles() int { return int((s.Size - s.Start + bundle.Width - 1) / bundle.Width) }

// Checkpoint returns that of the newest slice that readers see, or else of the newest window, or nil.
func (s *Store) Checkpoint() (note []byte, size uint64) {
	if shown := s.Shown(); shown != nil {
		return shown.Checkpoint(s.Policy()), shown.Size
	}
	if latest := s.Latest(); latest != nil {
		return latest.Checkpoint(s.Policy()), latest.Size
	}
	return nil, 0
}

// PublishSlice takes a quorum's verified signatures on a slice that the store's [Log] has, and that
// closes no batch. It keeps them as [Store.Cosign] and [Store.KeepSlices] do, and from then on readers see the slice if
// its policy is instant. That lasts until the store is opened again, and does not count for [Store.Changed].
func (s *Store) PublishSlice(slice *window.SignedSlice) error {
	signatures := slice.Cosignatures()
	if err := errors.Join(s.KeepSlices(slice), s.Cosign(signatures...)); err != nil || signatures == nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	open := s.growing.Load()
	switch {
	case open == nil || open.number != slice.Batch || !open.has(slice.Size-1), s.shown != nil && s.shown.Number > slice.Number:
		return nil
	case s.shown != nil && s.shown.Number == slice.Number:
		slice = s.shown.Merge(slice.Signatures...)
	}
	s.show(&Shown{slice, open.start(), open.before})
	return nil
}

// show needs mu.
func (s *Store) show(shown *Shown) {
	s.shown = shown
	close(s.grown)
	s.grown = make(chan struct{})
}

// showOnly takes back a slice whose entries the open batch, which may be nil, has lost.
func (s *Store) showOnly(open *openBatch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shown != nil && (open == nil || open.size() < s.shown.Size) {
		s.unshown = new(s.shown.Batch)
		s.show(nil)
	}
	if open != nil {
		s.unshown = new(open.number)
	}
}

// Unshown gives [ErrNotYet] from a restart until the open batch's slice is published again. Meanwhile
// the store cannot say that it has no entries.
func (s *Store) Unshown() error {
	p := s.Policy()
	s.mu.RLock()
	defer s.mu.RUnlock()
	if n := s.unshown; n != nil && s.shown == nil && p.At(*n).Instant && (len(s.view) == 0 || s.view[0].Number < *n) {
		return notYet("the newest slice of batch", *n)
	}
	return nil
}

// Shown returns what readers see beyond the newest window, or nil.
func (s *Store) Shown() *Shown {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.shown == nil || len(s.view) > 0 && s.view[0].Number >= s.shown.Batch {
		return nil
	}
	return s.shown
}

// Grown returns a channel that is closed when [Store.Shown] next has another slice, or more signatures.
func (s *Store) Grown() <-chan struct{} {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.grown
}

// CheckOpen holds what came of a batch while it was open to the batch as it has closed, which ends at
// a size and has the roots that rootAt gives. If they conflict, it keeps the slice as evidence.
func (s *Store) CheckOpen(batch, end uint64, rootAt func(before mtc.Edge, size uint64) (mtc.Hash, error)) error {
	open := s.growing.Load()
	if open == nil || open.number != batch {
		return nil
	}
	held, err := open.root()
	if err != nil {
		return err
	}
	if open.size() <= end && open.start() == s.record(batch).head.Start {
		if closed, err := rootAt(open.before, open.size()); err != nil || closed == held {
			return err
		}
	}
	var signed []byte // After a restart, the signatures are among the cosignatures.
	if shown := s.Shown(); shown != nil {
		signed = shown.Marshal()
	}
	err = fmt.Errorf("%w: batch %d has closed without the entries that a quorum signed while it was open", ErrConflict, batch)
	return errors.Join(err, s.keepFork(batchName(batch, held), signed))
}

// size returns that of the largest log that readers may see.
func (s *Store) size() uint64 {
	if shown := s.Shown(); shown != nil {
		return shown.Size
	}
	if latest := s.Latest(); latest != nil {
		return latest.Size
	}
	return 0
}
