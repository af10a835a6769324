package logstore

import (
	"fmt"
	"os"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// A batchIndex is the checked front of a batch file.
type batchIndex struct {
	revision uint32
	outline  bundle.Outline
	roots    []mtc.Hash
	slots    []slot // nil if the batch is pruned
}

// index returns the index of batch n as of its record r.
func (s *Store) index(n uint64, r record) (*batchIndex, error) {
	switch {
	case r.holding == holdsNothing:
		return nil, notYet("batch", n)
	case r.head.Start == r.head.End:
		return &batchIndex{}, nil
	}
	if x, ok := s.indexes.get(n); ok && x.revision == r.revision {
		return x, nil
	}
	x, err := s.readIndex(n, r)
	if err != nil {
		err = s.batchFailed(n, r, err)
		if now := s.record(n); now.holding == holdsOutline && r.holding == holdsEntries { // it was pruned meanwhile
			return s.index(n, now)
		}
		return nil, err
	}
	const bytesPerHash = 2*len(mtc.Hash{}) + slotSize
	s.indexes.put(n, x, (len(x.roots)+len(x.outline.Last))*bytesPerHash)
	return x, nil
}

func (s *Store) readIndex(n uint64, r record) (*batchIndex, error) {
	f, err := os.Open(s.heldPath(n, r))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	x := &batchIndex{revision: r.revision}
	if x.outline, err = readOutline(f, r.head); err != nil {
		return nil, err
	}
	x.roots = x.outline.Roots()
	if r.holding == holdsEntries {
		x.slots, err = readSlots(f, r.head)
	}
	return x, err
}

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

// Outline returns the outline of batch n, which outlives pruning.
func (s *Store) Outline(n uint64) (bundle.Outline, error) {
	x, err := s.index(n, s.record(n))
	if err != nil {
		return bundle.Outline{}, err
	}
	return x.outline, nil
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
	if x.slots == nil && r.head.Size() > 0 {
		return nil, s.noEntries(n)
	}
	return s.openFile(n, r, x)
}

func (s *Store) openFile(n uint64, r record, x *batchIndex) (b *Batch, err error) {
	b = &Batch{Head: r.head, store: s, number: n, record: r, index: x}
	if len(x.slots) > 0 {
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

// Size returns the length of bundle i.
func (b *Batch) Size(i int) int { return int(b.index.slots[i].size) }

// Append appends bundle i to dst, checked against its checksum.
func (b *Batch) Append(dst []byte, i int) ([]byte, error) {
	data, err := b.index.slots[i].read(b.file, b.index.roots[i], dst)
	if err != nil {
		return nil, b.store.batchFailed(b.number, b.record, fmt.Errorf("bundle %d: %w", i, err))
	}
	return data, nil
}

// open returns the contents of bundle i, checked against the batch head.
func (b *Batch) open(i int, d *bundle.Decoder) (*bundle.Contents, error) {
	data, err := b.Append(nil, i)
	if err != nil {
		return nil, err
	}
	c, err := d.Open(b.index.outline, i, data)
	if err != nil {
		return nil, b.store.batchFailed(b.number, b.record, fmt.Errorf("%w: bundle %d: %w", errCorrupt, i, err))
	}
	return c, nil
}
