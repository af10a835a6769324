package logstore

import (
	"fmt"
	"os"
)

// awaitedSuffix ends the name of an empty file in incomingDir. It is on disk so that a snapshot knows too.
const awaitedSuffix = ".awaited"

// SetAwaited says whether the entries that g lacks are still to be had. While they are, a batch
// of which only the outline is held gives [ErrNotYet] and not [ErrPruned].
func (s *Store) SetAwaited(g Gap, awaited bool) error {
	path := s.copyPath(g.Number, g.Head.Hash) + awaitedSuffix
	if !awaited {
		s.remove(path)
		return nil
	}
	return s.inIncoming(func() error { return os.WriteFile(path, nil, 0o644) })
}

// Awaited returns what SetAwaited last said of a gap in the entries.
func (s *Store) Awaited(g Gap) bool {
	return g.Entries && mayExist(s.copyPath(g.Number, g.Head.Hash)+awaitedSuffix)
}

// noEntries returns the error for a batch of which only the outline is held.
func (s *Store) noEntries(n uint64) error {
	if g, _ := s.Gap(n); s.Awaited(g) {
		return notYet("batch", n)
	}
	return fmt.Errorf("batch %d: %w", n, ErrPruned)
}
