package logstore

import (
	"iter"

	"github.com/lantern-trust/lantern/mtc"
)

// A Gap is a number for which the store lacks something that it should hold.
type Gap struct {
	Number uint64
	Window bool // the window is missing

	// What is missing of the batch. None is set until some window has told
	// its Head.
	Outline, Entries bool
	Edge             bool // the one before a batch of format 3
	Head             mtc.Subtree
}

func (g Gap) open() bool { return g.Window || g.Outline || g.Entries || g.Edge }

// Gap returns what is missing for number n, and whether anything is.
func (s *Store) Gap(n uint64) (Gap, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if n >= s.count() {
		return Gap{}, false
	}
	g := s.gap(n)
	return g, g.open()
}

// Gaps yields the gaps, newest first. The store may change meanwhile.
func (s *Store) Gaps() iter.Seq[Gap] {
	return func(yield func(Gap) bool) {
		g, ok := s.gapBelow(^uint64(0))
		for ok && yield(g) {
			g, ok = s.gapBelow(g.Number)
		}
	}
}

func (s *Store) gapBelow(end uint64) (Gap, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for n := min(end, s.count()); n > s.complete; n-- {
		if g := s.gap(n - 1); g.open() {
			return g, true
		}
	}
	return Gap{}, false
}

// Progress says how much of the log a store holds.
type Progress struct {
	Windows        uint64 // how many are known to exist, served here yet or not
	Gaps           uint64
	MissingEntries uint64 // in the gaps whose heads are known
	RetainedFrom   uint64 // older batches do not keep their entries
	Forks          int    // signed windows that were refused with ErrConflict
}

// Progress returns how much of the log the store holds.
func (s *Store) Progress() Progress {
	s.mu.RLock()
	defer s.mu.RUnlock()
	p := Progress{Windows: s.count(), RetainedFrom: s.retainedFrom(), Forks: len(s.forks)}
	for n := s.complete; n < s.count(); n++ {
		g := s.gap(n)
		if g.open() {
			p.Gaps++
		}
		if g.Entries {
			p.MissingEntries += g.Head.End - g.Head.Start
		}
	}
	for n := range s.lists.missing {
		if !s.gap(n).open() {
			p.Gaps++
		}
	}
	return p
}

// LiveGaps returns how many live batches lack their window, their entries or their revocation list.
func (s *Store) LiveGaps() (count int) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for n := s.count() - min(s.count(), uint64(s.policy.WindowLength)); n < s.count(); n++ {
		if s.lists.missing[n] || s.gap(n).open() {
			count++
		}
	}
	return count
}

// LacksHistory reports whether the store has yet to copy something that it keeps for good, or
// entries that it retains and that may still be had.
func (s *Store) LacksHistory() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for n := s.complete; n < s.count(); n++ {
		if g := s.gap(n); g.Window || g.Outline || g.Edge || g.Entries && !s.records[n].unobtainable {
			return true
		}
	}
	return len(s.lists.missing) > 0
}

// Expired reports whether batch n is older than all that the newest known
// window lists.
func (s *Store) Expired(n uint64) bool { return n+uint64(s.policy.WindowLength) < s.Count() }

// Count returns how many windows are known to exist, served here yet or not.
func (s *Store) Count() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.count()
}

// The methods below need mu.

func (s *Store) gap(n uint64) Gap {
	r := &s.records[n]
	return Gap{
		Number:  n,
		Window:  !r.hasWindow,
		Outline: r.known && r.holding == holdsNothing,
		Entries: r.known && r.holding != holdsEntries && n >= s.retainedFrom(),
		Edge:    r.lacksEdge,
		Head:    r.head,
	}
}

// retainedFrom returns the first batch whose entries are wanted. A snapshot wants all.
func (s *Store) retainedFrom() uint64 { return s.firstOf(s.config.RetainBatches) }
