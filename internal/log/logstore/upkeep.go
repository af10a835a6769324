package logstore

import (
	"errors"
	"fmt"

	"github.com/lantern-trust/lantern/bundle"
)

// Prune drops the entries of the batches that the retention setting no longer
// covers. Their windows and outlines stay, so the tree can still be checked.
func (s *Store) Prune() error {
	for n := range s.Progress().RetainedFrom {
		r := s.record(n)
		if r.holding != holdsEntries || r.head.Start == r.head.End {
			continue
		}
		outline, err := s.Outline(n)
		if errors.Is(err, ErrNotYet) {
			continue
		}
		if err == nil {
			err = s.KeepOutline(Gap{Number: n, Head: r.head}, outline)
		}
		if err != nil {
			return fmt.Errorf("pruning batch %d: %w", n, err)
		}
	}
	return nil
}

// KeepOutline stores the outline of a batch, which the caller has checked
// against g.Head, in place of its entries.
func (s *Store) KeepOutline(g Gap, outline bundle.Outline) error {
	defer s.lockWriter(g.Number)()
	path := s.batchPath(g.Number, g.Head.Hash)
	if err := s.writeFile(path+outlineSuffix, outline.Marshal()); err != nil {
		return err
	}
	if err := s.installed(g.Number, g.Head.Hash, holdsOutline); err != nil {
		return err
	}
	s.remove(path)
	s.remove(s.copyPath(g.Number, g.Head.Hash))
	return nil
}

// Scrub reads window n, its batch and its list from disk, past every cache, and checks
// each entry by hash. Damage becomes a gap and is not an error. Scrub tells
// pace of each stretch of bytes that it has read, and stops if pace fails.
func (s *Store) Scrub(n uint64, pace func(bytes int) error) error {
	err := errors.Join(s.scrubWindow(n, pace), s.scrubBatch(n, pace), s.scrubList(n, pace))
	if errors.Is(err, ErrNotYet) {
		return nil
	}
	return err
}

func (s *Store) scrubWindow(n uint64, pace func(int) error) error {
	if !s.record(n).hasWindow {
		return nil
	}
	w, err := s.checkedWindow(n)
	if err != nil {
		return err
	}
	return pace(len(w.Marshal()))
}

func (s *Store) scrubBatch(n uint64, pace func(int) error) error {
	r := s.record(n)
	if r.holding == holdsNothing || r.head.Start == r.head.End {
		return nil
	}
	fresh, err := s.readIndex(n, r)
	if err != nil {
		return s.batchFailed(n, r, err)
	}
	b, err := s.openFile(n, r, fresh)
	if err != nil {
		return err
	}
	defer b.Close()
	var d bundle.Decoder
	for i := range fresh.slots {
		if _, err := b.open(i, &d); err != nil {
			return err
		}
		if err := pace(b.Size(i)); err != nil {
			return err
		}
	}
	return nil
}
