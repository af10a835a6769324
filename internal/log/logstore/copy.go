package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
)

// A Copy is a batch on its way in from elsewhere. Bundles may be added in any
// order, concurrently. What has been added outlives the process: nothing is
// synced before Commit, but all that is found later is checked by hash again.
type Copy struct {
	store   *Store
	number  uint64
	head    mtc.Subtree
	outline bundle.Outline
	file    disk.File

	mu   sync.Mutex
	have []bool
	end  int64 // where the next bundle goes
}

// BeginCopy starts or resumes the copy of the batch that g lacks, whose outline
// the caller has checked against g.Head. There must be only one Copy of a
// batch at a time. The caller closes it.
func (s *Store) BeginCopy(g Gap, outline bundle.Outline) (*Copy, error) {
	if err := s.reclaim(g); err != nil {
		return nil, err
	}
	var f disk.File
	err := s.inIncoming(func() (err error) {
		f, err = s.config.Disk.Open(s.copyPath(g.Number, g.Head.Hash), os.O_RDWR|os.O_CREATE, 0o644)
		return err
	})
	if err != nil {
		return nil, err
	}
	count := bundle.Count(g.Head)
	c := &Copy{
		store: s, number: g.Number, head: g.Head, outline: outline, file: f,
		have: make([]bool, count), end: slotOffset(g.Head, count),
	}
	if err = c.resume(); err == nil {
		err = c.takeOpen()
	}
	if err != nil {
		f.Close()
		return nil, err
	}
	return c, nil
}

// reclaim makes a batch's own file its unfinished copy, if that has turned up since it was
// found missing, as when its volume was away.
func (s *Store) reclaim(g Gap) error {
	defer s.lockWriter(g.Number)()
	path := s.batchPath(g.Number, g.Head.Hash)
	if s.hasFile(g.Number, g.Head.Hash) || !mayExist(path) {
		return nil
	}
	return s.inIncoming(func() error { return os.Rename(path, s.copyPath(g.Number, g.Head.Hash)) })
}

// HasCopy reports whether the disk may have some of the batch that g lacks.
func (s *Store) HasCopy(g Gap) bool {
	return mayExist(s.copyPath(g.Number, g.Head.Hash)) || mayExist(s.batchPath(g.Number, g.Head.Hash))
}

func mayExist(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// Salvage finishes the copy of a batch if it lacks no bundle, as when only a file's outline
// was damaged. It reports whether it did.
func (s *Store) Salvage(g Gap, outline bundle.Outline) (bool, error) {
	if !s.HasCopy(g) {
		return false, nil
	}
	c, err := s.BeginCopy(g, outline)
	if err != nil {
		return false, err
	}
	defer c.Close()
	if slices.Contains(c.have, false) {
		return false, nil
	}
	return true, c.Commit()
}

// resume keeps the good bundles of an earlier attempt, or of a damaged file. It cuts nothing off: what
// cannot be read now may be the last copy of some entries, and may be read the next time.
func (c *Copy) resume() error {
	info, err := c.file.Stat()
	if err != nil {
		return err
	}
	c.end = max(c.end, info.Size())
	slots, err := readSlots(c.file, c.head)
	if err != nil && !isDamage(err) {
		return err
	}
	d := c.store.decoders.Get().(*bundle.Decoder)
	defer c.store.decoders.Put(d)
	for i, sl := range slots {
		_, root := c.outline.Bundle(i)
		data, err := sl.read(c.file, root, nil)
		if err != nil && !isDamage(err) {
			return err
		}
		if err == nil {
			_, err = d.Open(c.outline, i, data)
		}
		c.have[i] = err == nil
	}
	if isGrown(c.file) {
		return c.flatten(slots)
	}
	_, err = c.file.WriteAt(c.outline.Marshal(), 0)
	return err
}

// takeOpen adds the full bundles that the store got while the batch was open, and can still read.
func (c *Copy) takeOpen() error {
	open := c.store.growing.Load()
	if open == nil || open.number != c.number {
		return nil
	}
	for i, want := range c.outline.Full[:min(len(c.outline.Full), len(open.pages.slots))] {
		if c.have[i] {
			continue
		}
		if data, root, err := c.store.readPage(open, open.start()/bundle.Width+uint64(i)); err == nil && root == want {
			if err := c.Add(i, data); err != nil {
				return err
			}
		}
	}
	return nil
}

// Has reports whether bundle i is in the copy.
func (c *Copy) Has(i int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.have[i]
}

// Add writes bundle i, which the caller has checked against the outline.
func (c *Copy) Add(i int, data []byte) error {
	_, root := c.outline.Bundle(i)
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, err := c.file.WriteAt(data, c.end); err != nil {
		return err
	}
	if _, err := c.file.WriteAt(newSlot(c.end, root, data).append(nil), slotOffset(c.head, i)); err != nil {
		return err
	}
	c.have[i] = true
	c.end += int64(len(data))
	return nil
}

// Commit makes the finished batch durable, and then visible.
func (c *Copy) Commit() error {
	for i := range c.have {
		if !c.Has(i) {
			return fmt.Errorf("copy of batch %d lacks bundle %d", c.number, i)
		}
	}
	s, path := c.store, c.store.batchPath(c.number, c.head.Hash)
	defer s.lockWriter(c.number)()
	if s.hasFile(c.number, c.head.Hash) {
		s.remove(c.file.Name())
		return nil
	}
	if err := s.inIncoming(func() error { return s.config.Disk.Install(c.file, path) }); err != nil {
		// After a failed sync, what reads back may not be what is on the disk. So the
		// file is kept for another try only if every source may have pruned the batch.
		if !s.Expired(c.number) {
			s.remove(c.file.Name())
		}
		return err
	}
	s.remove(path + outlineSuffix)
	return s.installed(c.number, c.head.Hash, holdsEntries)
}

// Close releases the copy's file, and keeps it if it is unfinished.
func (c *Copy) Close() { c.file.Close() }
