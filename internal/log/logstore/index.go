package logstore

import (
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// A batchIndex is what stays in memory once the front of a batch's file has been checked against its
// head: enough to read any one page of roots and slots again, and trust it. That is a byte for 1,000 entries.
type batchIndex struct {
	revision        uint32
	head            mtc.Subtree
	grown, hasSlots bool
	last            []mtc.Hash // as in the outline
	pages           []pageMark
}

type pageMark struct {
	offset   int64  // in a grown file
	checksum uint32 // of its roots
}

// A page has the roots of up to pageBundles bundles, and their slots unless the batch is pruned.
type page struct {
	of    *batchIndex
	roots [pageBundles]mtc.Hash
	slots [pageBundles]slot
}

func checksumOf(roots []mtc.Hash) uint32 { return checksum(0, bundle.Outline{Full: roots}.Marshal()) }

// full returns how many full bundles the batch has.
func (x *batchIndex) full() int { return int(x.head.Size() / bundle.Width) }

// index returns the index of batch n as of its record r.
func (s *Store) index(n uint64, r record) (*batchIndex, error) {
	if x, ok := s.indexes.get(n); ok && x.revision == r.revision {
		return x, nil
	}
	x, _, err := s.loadIndex(n, r)
	return x, err
}

// Outline returns the outline of batch n, which outlives pruning.
func (s *Store) Outline(n uint64) (bundle.Outline, error) {
	r := s.record(n)
	if _, err := s.index(n, r); err != nil {
		return bundle.Outline{}, err
	}
	if outline, ok := s.outlines.get(n); ok {
		return outline, nil
	}
	_, outline, err := s.loadIndex(n, r)
	return outline, err
}

func (s *Store) loadIndex(n uint64, r record) (x *batchIndex, outline bundle.Outline, err error) {
	switch {
	case r.holding == holdsNothing:
		return nil, outline, notYet("batch", n)
	case r.head.Start == r.head.End:
		return &batchIndex{hasSlots: true}, outline, nil
	}
	if x, outline, err = s.readIndex(n, r); err != nil {
		if err = s.batchFailed(n, r, err); s.prunedSince(n, r) {
			return s.loadIndex(n, s.record(n))
		}
		return nil, outline, err
	}
	s.indexes.put(n, x, len(x.pages)*slotSize+len(x.last)*mtc.HashSize)
	s.outlines.put(n, outline, bundle.OutlineSize(r.head))
	return x, outline, nil
}

func (s *Store) prunedSince(n uint64, r record) bool {
	return r.holding == holdsEntries && s.record(n).holding == holdsOutline
}

func (s *Store) readIndex(n uint64, r record) (x *batchIndex, outline bundle.Outline, _ error) {
	f, err := os.Open(s.heldPath(n, r))
	if err != nil {
		return nil, outline, err
	}
	defer f.Close()
	if outline, err = readOutline(f, r.head); err != nil {
		return nil, outline, err
	}
	x = &batchIndex{revision: r.revision, head: r.head, grown: isGrown(f), hasSlots: r.holding == holdsEntries, last: slices.Clone(outline.Last)}
	var slots []slot
	if x.grown || x.hasSlots {
		if slots, err = readSlots(f, r.head); err != nil {
			return nil, outline, err
		}
	}
	for roots := range slices.Chunk(outline.Roots(), pageBundles) {
		mark := pageMark{newPages().end, checksumOf(roots)}
		if before := len(x.pages)*pageBundles - 1; x.grown && before > 0 {
			mark.offset = int64(slots[before].offset) + int64(slots[before].size)
		}
		x.pages = append(x.pages, mark)
	}
	return x, outline, nil
}

// rootOf returns the root of bundle i of batch n.
func (s *Store) rootOf(n uint64, i int) (mtc.Hash, error) {
	r := s.record(n)
	x, err := s.index(n, r)
	if err != nil {
		return mtc.Hash{}, err
	}
	p, err := s.pageOf(n, r, x, i)
	if err == nil {
		return p.roots[i%pageBundles], nil
	}
	if err = s.batchFailed(n, r, err); s.prunedSince(n, r) {
		return s.rootOf(n, i)
	}
	return mtc.Hash{}, err
}

// pageOf returns the page that has bundle i of batch n.
func (s *Store) pageOf(n uint64, r record, x *batchIndex, i int) (*page, error) {
	if p, ok := s.pages.get(x.pageKey(i)); ok && p.of == x {
		return p, nil
	}
	f, err := os.Open(s.heldPath(n, r))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return s.pageIn(f, x, i)
}

// pageIn is pageOf in a file that is open.
func (s *Store) pageIn(f io.ReaderAt, x *batchIndex, i int) (*page, error) {
	if p, ok := s.pages.get(x.pageKey(i)); ok && p.of == x {
		return p, nil
	}
	p, mark, first := &page{of: x}, x.pages[i/pageBundles], i-i%pageBundles
	count := min(pageBundles, bundle.Count(x.head)-first)
	var err error
	if x.grown {
		err = p.readGrown(f, mark.offset)
	} else {
		err = p.readFlat(f, first, count)
	}
	if err != nil {
		return nil, err
	} else if checksumOf(p.roots[:count]) != mark.checksum {
		return nil, fmt.Errorf("%w: the outline has changed", errCorrupt)
	}
	s.pages.put(x.pageKey(i), p, pageSize)
	return p, nil
}

func (x *batchIndex) pageKey(i int) uint64 {
	return x.head.Start/bundle.Width + uint64(i-i%pageBundles)
}

func (p *page) readGrown(f io.ReaderAt, offset int64) error {
	var data [pageSize]byte
	_, err := f.ReadAt(data[:], offset)
	for i := range pageBundles {
		line := data[i*lineSize:]
		p.roots[i], p.slots[i] = mtc.Hash(line), parseSlot(line[mtc.HashSize:])
	}
	return err
}

func (p *page) readFlat(f io.ReaderAt, first, count int) error {
	x, data := p.of, make([]byte, pageBundles*mtc.HashSize)
	full := min(count, x.full()-first)
	_, err := f.ReadAt(data[:full*mtc.HashSize], int64(first*mtc.HashSize))
	for i := range full {
		p.roots[i] = mtc.Hash(data[i*mtc.HashSize:])
	}
	if full < count {
		p.roots[full] = mtc.Root(x.last)
	}
	if err != nil || !x.hasSlots {
		return err
	}
	_, err = f.ReadAt(data[:count*slotSize], slotOffset(x.head, first))
	for i := range count {
		p.slots[i] = parseSlot(data[i*slotSize:])
	}
	return err
}
