package origins

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/mtc"
)

const (
	looseBits = 11
	// filterMemory is enough for 52 million ACME orders. A segment beyond that costs each look-up a read.
	filterMemory = 160 << 20
)

// segments are what is in memory of the index. Its methods need mu.
type segments struct {
	sealed []segment // in order
	// loose has the open batch's entries after those, and cells are its buckets.
	loose segment
	cells [1 << looseBits][]uint64
}

// from returns the sealed segments of a batch and later ones.
func (x *segments) from(batch uint64) []segment {
	i, _ := slices.BinarySearchFunc(x.sealed, batch, func(s segment, batch uint64) int { return cmp.Compare(s.batch, batch) })
	return x.sealed[i:]
}

func (x *segments) ending(end uint64) (int, bool) {
	return slices.BinarySearchFunc(x.sealed, end, func(s segment, end uint64) int { return cmp.Compare(s.end, end) })
}

func (x *segments) add(s segment) {
	if i, replaces := x.ending(s.end); replaces {
		x.sealed[i] = s
	} else {
		x.sealed = slices.Insert(x.sealed, i, s)
	}
}

// take adds what a commit has stored.
func (x *segments) take(c *commit) {
	for _, s := range c.sealed {
		x.add(s)
	}
	if c.loose.first != x.loose.first {
		clear(x.cells[:])
	}
	x.loose = c.loose
	for _, cell := range c.cells {
		bucket := &x.cells[cell>>(64-looseBits)]
		*bucket = append(*bucket, cell)
	}
}

// trim keeps only the newest filters, of batches from whole on.
func (x *segments) trim(whole uint64) {
	room := filterMemory
	for i := len(x.sealed) - 1; i >= 0 && x.sealed[i].filter != nil; i-- {
		if room -= len(x.sealed[i].filter); room < 0 || x.sealed[i].batch < whole {
			x.sealed[i].filter = nil
		}
	}
}

// addCells indexes consecutive entries of one tile. It comes before the chain has them.
func (c *commit) addCells(records []apply.Record) {
	if c.loose.first == c.loose.end {
		c.loose = segment{batch: c.batch, first: records[0].Index, opens: c.chain == mtc.Hash{}, salt: c.loose.salt}
	}
	c.cells = c.loose.appendCells(c.cells, c.o.policy, records)
	if c.loose.end = records[len(records)-1].Index + 1; c.loose.end%segmentSize == 0 {
		c.sealLoose()
	}
}

func (c *commit) sealLoose() {
	if c.loose.first == c.loose.end {
		return
	}
	if len(c.sealed) == 0 {
		c.cells = slices.Concat(append(c.o.cells[:], c.cells)...)
	}
	c.seal(c.loose, c.cells)
	c.loose.first, c.cells = c.loose.end, nil
}

// restoreIndex makes the loose segment again from its records. A release without segments leaves it more to make.
func (o *Origins) restoreIndex() error {
	_, _ = rand.Read(o.loose.salt[:]) // never fails
	size, err := o.openSize()
	if err != nil {
		return err
	}
	// A crash between the two commits leaves segments of slices that are not stored.
	o.sealed = slices.DeleteFunc(o.from(min(o.whole, o.oldest(o.open))), func(s segment) bool {
		return s.batch >= o.open && (s.end > size || s.end%segmentSize != 0)
	})
	for batch, end := range o.ends {
		if batch >= o.oldest(o.open) && batch < o.open && !o.lacks(batch, batch) {
			if err := o.tabulate(batch, 0, end); err != nil {
				return err
			}
		}
	}
	if size%segmentSize != 0 {
		c := o.begin()
		if c.loose, c.cells, err = o.readSegment(o.open, size); err != nil {
			return err
		}
		if o.take(c); c.loose.opens {
			size = 0
		}
	}
	return cmp.Or(o.tabulate(o.open, 0, size-size%segmentSize), o.loadFilters())
}

// openSize returns the log's size, or zero if the open batch has no entry.
func (o *Origins) openSize() (uint64, error) {
	for slice := o.last; o.chain != (mtc.Hash{}); slice-- {
		encoded, err := o.Change(slice)
		if err != nil {
			return 0, err
		}
		change, err := apply.ParseChange(o.policy, encoded) // A head would need the newest policy.
		if err != nil {
			return 0, damaged(err)
		}
		for _, r := range slices.Backward(change.Records) {
			if r.Revoked == nil {
				return r.Index + 1, nil
			}
		}
	}
	return 0, nil
}

func (o *Origins) loadFilters() (err error) {
	recent := o.from(o.whole)
	for i, room := len(recent)-1, filterMemory; i >= 0 && room > 0 && err == nil; i-- {
		recent[i].filter, err = read(o.requests, kindFilter.at(recent[i].end))
		room -= len(recent[i].filter)
	}
	return err
}

// tabulate stores the segments of a batch that are missing between two indexes, the second of which ends one.
func (o *Origins) tabulate(batch, from, end uint64) error {
	for s := (segment{first: end}); s.first > 0 && !s.opens && (s.first-1)/segmentSize*segmentSize >= from; {
		o.mu.RLock()
		i, stored := o.ending(s.first)
		if stored {
			s = o.sealed[i]
		}
		o.mu.RUnlock()
		if stored {
			continue
		}
		made, cells, err := o.readSegment(batch, s.first)
		if err != nil {
			return err
		}
		c := &commit{batch: batch}
		c.seal(made, cells)
		if err := o.requests.Commit(c.requests); err != nil {
			return err
		}
		s, s.filter = c.sealed[0], nil
		o.mu.Lock()
		o.add(s)
		o.mu.Unlock()
	}
	return nil
}

// readSegment reads the records of the segment that ends at an index.
func (o *Origins) readSegment(batch, end uint64) (s segment, cells []uint64, _ error) {
	o.mu.RLock()
	s = segment{batch: batch, first: end, end: end, salt: o.loose.salt}
	o.mu.RUnlock()
	for !s.opens && (s.first == end || s.first%segmentSize != 0) {
		before, records, err := o.tileUpTo(s.first)
		if err != nil {
			return s, nil, err
		}
		if len(records) == 0 || records[0].Index%bundle.Width != 0 {
			return s, nil, damaged(fmt.Errorf("the requests before entry %d are missing", s.first))
		}
		s.first, s.opens, cells = records[0].Index, before == mtc.Hash{}, s.appendCells(cells, o.policy, records)
	}
	return s, cells, nil
}
