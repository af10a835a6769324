package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/lantern-trust/lantern/bundle"
)

// Prune drops the entries of the batches that the retention setting no longer
// covers. Their windows and outlines stay, so the tree can still be checked.
func (s *Store) Prune() error {
	retainedFrom := s.Progress().RetainedFrom
	for n := range retainedFrom {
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
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			err = s.cutToOutline(n, r)
		}
		if err != nil {
			return fmt.Errorf("pruning batch %d: %w", n, err)
		}
	}
	return s.removeCopiesBefore(retainedFrom)
}

// cutToOutline needs no free space, since it works within the batch's file.
func (s *Store) cutToOutline(n uint64, r record) error {
	defer s.lockWriter(n)()
	if s.record(n).revision != r.revision {
		return nil
	}
	path := s.batchPath(n, r.head.Hash)
	// With another name, it is somebody's copy too.
	if info, err := os.Stat(path); err == nil && info.Sys().(*syscall.Stat_t).Nlink > 1 || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := os.Rename(path, path+outlineSuffix); err != nil {
		return err
	}
	if err := errors.Join(s.installed(n, r.head.Hash, holdsOutline), s.config.Disk.SyncDir(filepath.Dir(path))); err != nil {
		return err
	}
	f, err := s.config.Disk.Open(path+outlineSuffix, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(cutFile(f, r.head), f.Close())
}

func (s *Store) removeCopiesBefore(batch uint64) error {
	files, err := os.ReadDir(filepath.Join(s.dir, incomingDir))
	for _, f := range files {
		if n, _, ok := parseBatchName(f.Name()); ok && n < batch {
			s.remove(filepath.Join(s.dir, incomingDir, f.Name()))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// KeepOutline stores the outline of a batch, which the caller has checked against g.Head,
// in place of its entries. An unfinished copy stays, and so does the batch's file while its entries are
// wanted: either may have the last of some.
func (s *Store) KeepOutline(g Gap, outline bundle.Outline) error {
	defer s.lockWriter(g.Number)()
	path := s.batchPath(g.Number, g.Head.Hash)
	if err := s.writeFile(path+outlineSuffix, outline.Marshal()); err != nil {
		return err
	}
	if err := s.installed(g.Number, g.Head.Hash, holdsOutline); err != nil {
		return err
	}
	if gap, _ := s.Gap(g.Number); !gap.Entries {
		s.remove(path)
	}
	return nil
}

// Scrub reads window n, its batch and its list from disk, past every cache, and checks
// each entry by hash. Damage becomes a gap and is not an error. Scrub tells
// pace of each stretch of bytes that it has read, and stops if pace fails.
func (s *Store) Scrub(n uint64, pace func(bytes int) error) error {
	err := errors.Join(s.scrubRecords(n), s.scrubWindow(n, pace), s.scrubEdge(n), s.scrubBatch(n, pace), s.scrubList(n, pace))
	if errors.Is(err, ErrNotYet) {
		return nil
	}
	return err
}

// ScrubHeld is the part of [Store.Scrub] for the amendments and live lists. They are served
// from memory, so no reader finds their damage, but a snapshot stops short of it.
func (s *Store) ScrubHeld(pace func(bytes int) error) (err error) {
	latest := s.Latest()
	for n := uint64(0); latest != nil && n <= latest.Number; n++ {
		if err = errors.Join(err, s.scrubRecords(n)); n >= latest.First() {
			err = errors.Join(err, s.scrubList(n, pace))
		}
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
	fresh, _, err := s.readIndex(n, r)
	if err != nil || !fresh.hasSlots {
		return s.batchFailed(n, r, err)
	}
	b, err := s.openFile(n, r, fresh)
	if err != nil {
		return err
	}
	defer b.Close()
	var d bundle.Decoder
	for i := range bundle.Count(r.head) {
		if _, err := b.open(i, &d); err != nil {
			return err
		}
		if err := pace(b.Size(i)); err != nil {
			return err
		}
	}
	return nil
}
