package logstore

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
)

// retentionFile has Config.RetainBatches, unless that is zero. It is on disk so that a snapshot knows what was pruned.
const retentionFile = "retention"

func (s *Store) savedRetention() uint64 {
	data, err := readChecked(filepath.Join(s.dir, retentionFile))
	if err != nil || len(data) != 8 {
		return 0 // Then nothing is called pruned.
	}
	return binary.BigEndian.Uint64(data)
}

// saveRetention only logs a failure, since a store must open on a full disk to prune it.
func (s *Store) saveRetention() {
	path := filepath.Join(s.dir, retentionFile)
	if s.retention == s.savedRetention() {
		return
	}
	if s.remove(path); s.retention == 0 {
		return
	}
	if err := s.writeChecked(path, binary.BigEndian.AppendUint64(nil, s.retention)); err != nil {
		s.log.Warn("cannot save the retention setting, so an export will not call anything pruned", "error", err)
	}
}

// prunedBefore returns the first batch that the store's own setting keeps. It needs mu.
func (s *Store) prunedBefore() uint64 { return s.firstOf(s.retention) }

// firstOf returns the first of so many newest batches, or of all for 0. It counts back from the newest
// window that is served, so that no batch which that window lists is ever pruned. It needs mu.
func (s *Store) firstOf(newest uint64) uint64 {
	if newest == 0 || len(s.view) == 0 {
		return 0
	}
	served := s.view[0].Number + 1
	return served - min(served, newest)
}

// noEntries returns the error for a batch of which only the outline is held.
func (s *Store) noEntries(n uint64) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.isNotHeld(n) {
		return fmt.Errorf("batch %d: %w", n, ErrNotHeld)
	}
	return fmt.Errorf("batch %d: %w", n, ErrPruned)
}

// isNotHeld reports whether an outline stands for entries that were not pruned here. It needs mu.
func (s *Store) isNotHeld(n uint64) bool { return n >= s.prunedBefore() && !s.records[n].prunedSince }

// NotHeld returns the expired batches whose entries the store lacks, though it has not pruned them.
func (s *Store) NotHeld() []uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.notHeld()
}

func (s *Store) notHeld() (batches []uint64) {
	for n := s.prunedBefore(); n < s.count(); n++ {
		if r := &s.records[n]; r.holding == holdsOutline && r.head.Size() > 0 && s.isNotHeld(n) {
			batches = append(batches, n)
		}
	}
	return batches
}

// SetObtainable says whether some source may have the entries that the store lacks of batch n. Until it is told, one may.
func (s *Store) SetObtainable(n uint64, obtainable bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n < s.count() {
		s.records[n].unobtainable = !obtainable
	}
}
