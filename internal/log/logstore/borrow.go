package logstore

import (
	"errors"

	"github.com/lantern-trust/lantern/bundle"
)

// Lacking returns the batch for want of which a read has failed, if it failed so.
func Lacking(err error) (batch uint64, ok bool) {
	if e, is := errors.AsType[*notYetError](err); is && e.what == "batch" {
		return e.n, true
	}
	return 0, false
}

// Borrow gives a snapshot the batch that g lacks, in a file under scratch, which must last as long as
// the snapshot is used. The caller checks the outline against g.Head, and each bundle against the outline.
func (s *Store) Borrow(scratch string, g Gap, outline bundle.Outline, read func(i int) ([]byte, error)) error {
	if !s.readOnly {
		return errors.New("only a snapshot can borrow a batch")
	}
	spare, err := Open(scratch, s.policy, Config{}, s.log)
	if err != nil {
		return err
	}
	c, err := spare.BeginCopy(g, outline)
	if err != nil {
		return err
	}
	defer c.Close()
	for i := range bundle.Count(g.Head) {
		data, err := read(i)
		if err != nil {
			return err
		}
		if err := c.Add(i, data); err != nil {
			return err
		}
	}
	if err := c.Commit(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records[g.Number].borrowed = spare.batchPath(g.Number, g.Head.Hash)
	s.setHolding(g.Number, holdsEntries)
	return nil
}
