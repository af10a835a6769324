package logstore

import (
	"fmt"
	"os"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

func (s *Store) heldPath(n uint64, r record) string {
	if r.borrowed != "" {
		return r.borrowed
	}
	if r.holding == holdsOutline {
		return s.batchPath(n, r.head.Hash) + outlineSuffix
	}
	return s.batchPath(n, r.head.Hash)
}

// batchFailed handles an error in reading batch n as of its record r. A
// damaged file becomes an unfinished copy, whose good bundles the follower keeps.
func (s *Store) batchFailed(n uint64, r record, err error) error {
	if !isDamage(err) {
		return err
	}
	defer s.lockWriter(n)()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.readOnly && r.holding == holdsEntries && s.isPruned(n, r) {
		s.setHolding(n, holdsOutline)
		s.records[n].prunedSince = true
		return fmt.Errorf("batch %d: %w", n, ErrPruned)
	}
	if s.records[n].revision == r.revision {
		s.log.Error("stored batch is damaged, and will be fetched again", "batch", n, "error", err)
		if !s.readOnly && r.holding == holdsEntries {
			// Should this fail, the copy takes the file when it begins.
			_ = os.Rename(s.heldPath(n, r), s.copyPath(n, r.head.Hash))
		} else {
			s.remove(s.heldPath(n, r))
		}
		s.setHolding(n, holdsNothing)
		s.notify()
	}
	return notYet("batch", n)
}

// isPruned reports whether the store's writer has pruned a batch since a snapshot listed it.
func (s *Store) isPruned(n uint64, r record) bool {
	_, err := os.Stat(s.batchPath(n, r.head.Hash) + outlineSuffix)
	return err == nil
}

// A Batch reads the bundles of one batch.
type Batch struct {
	Head mtc.Subtree

	store  *Store
	number uint64
	record record
	index  *batchIndex
	file   *os.File // nil if the batch is empty
}

// OpenBatch opens batch n for reading. The caller closes it.
func (s *Store) OpenBatch(n uint64) (*Batch, error) {
	r := s.record(n)
	if r.holding == holdsOutline {
		return nil, s.noEntries(n)
	}
	x, err := s.index(n, r)
	if err != nil {
		return nil, err
	}
	if !x.hasSlots {
		return nil, s.noEntries(n)
	}
	return s.openFile(n, r, x)
}

func (s *Store) openFile(n uint64, r record, x *batchIndex) (b *Batch, err error) {
	b = &Batch{Head: r.head, store: s, number: n, record: r, index: x}
	if x.hasSlots && r.head.Size() > 0 {
		if b.file, err = os.Open(s.heldPath(n, r)); err != nil {
			return nil, s.batchFailed(n, r, err)
		}
	}
	return b, nil
}

// Close releases the batch's file.
func (b *Batch) Close() {
	if b.file != nil {
		b.file.Close()
	}
}

// Size returns the length of bundle i, or zero if that cannot be read.
func (b *Batch) Size(i int) int {
	p, err := b.store.pageIn(b.file, b.index, i)
	if err != nil {
		return 0
	}
	return int(p.slots[i%pageBundles].size)
}

func (b *Batch) read(dst []byte, i int) (_ []byte, root mtc.Hash, _ error) {
	p, err := b.store.pageIn(b.file, b.index, i)
	if err == nil {
		root = p.roots[i%pageBundles]
		dst, err = p.slots[i%pageBundles].read(b.file, root, dst)
	}
	return dst, root, err
}

// Append appends bundle i to dst, checked against its checksum.
func (b *Batch) Append(dst []byte, i int) ([]byte, error) {
	data, _, err := b.read(dst, i)
	if err != nil {
		return nil, b.store.batchFailed(b.number, b.record, fmt.Errorf("bundle %d: %w", i, err))
	}
	return data, nil
}

// open returns the contents of bundle i, checked against the batch head.
func (b *Batch) open(i int, d *bundle.Decoder) (c *bundle.Contents, _ error) {
	data, root, err := b.read(nil, i)
	if err == nil {
		c, err = decode(d, data, root)
	}
	if err != nil {
		return nil, b.store.batchFailed(b.number, b.record, fmt.Errorf("bundle %d: %w", i, err))
	}
	return c, nil
}

func decode(d *bundle.Decoder, data []byte, root mtc.Hash) (*bundle.Contents, error) {
	c, err := d.Decode(data)
	if err != nil || mtc.Root(c.Leaves) != root {
		return nil, fmt.Errorf("%w: the bundle has other entries", errCorrupt)
	}
	return c, nil
}
