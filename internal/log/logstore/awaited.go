package logstore

import (
	"fmt"
	"os"

	"github.com/lantern-trust/lantern/api"
)

// awaitedSuffix ends the name of an empty file in incomingDir. It is on disk so that a snapshot knows too.
const awaitedSuffix = ".awaited"

// SetAwaited says how far away the entries that g lacks are, as in [api.TipAwaited], or with 0 that they are not to
// be had. While they are awaited, a batch of which only the outline is held gives [ErrNotYet] and not [ErrPruned].
// claimed says that some source has them by its own word, which may be too little for that.
func (s *Store) SetAwaited(g Gap, hops uint8, claimed bool) error {
	path := s.copyPath(g.Number, g.Head.Hash) + awaitedSuffix
	switch marked := mayExist(path); {
	case hops == 0 && marked:
		s.remove(path)
	case hops > 0 && !marked:
		if err := s.inIncoming(func() error { return os.WriteFile(path, nil, 0o644) }); err != nil {
			return err
		}
	}
	s.setHops(g.Number, hops, claimed)
	return nil
}

func (s *Store) setHops(n uint64, hops uint8, claimed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n >= s.count() {
		return
	}
	if s.records[n].claimed = claimed; s.records[n].hops != hops {
		s.records[n].hops = hops
		s.notify()
	}
}

// awaited returns the tip's list of that name. It needs mu.
func (s *Store) awaited() (list []api.TipAwaited) {
	for n := max(s.complete, s.retainedFrom()); n < s.count(); n++ {
		if r := &s.records[n]; r.holding == holdsOutline && r.hops > 0 && (list == nil || r.hops < list[len(list)-1].Hops) {
			list = append(list, api.TipAwaited{From: n, Hops: r.hops})
		}
	}
	return list
}

// Awaited reports whether SetAwaited last said that the entries of a gap are to be had.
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
