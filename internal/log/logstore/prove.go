package logstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtree"
	"github.com/lantern-trust/lantern/mtc"
)

// Prove returns the entry at the given index of the log, which must lie in the batch, with
// the subtree that its compact certificate leads to, and the inclusion proof. That subtree
// is the batch's head, or in format 3 one of its two. The caller must not change the entry.
func (s *Store) Prove(batch, index uint64) (entry []byte, to mtc.Subtree, proof []mtc.Hash, err error) {
	r := s.record(batch)
	if !r.known {
		return nil, to, nil, notYet("batch", batch)
	}
	if index < r.head.Start || index >= r.head.End {
		return nil, to, nil, fmt.Errorf("entry %d is not in batch %d", index, batch)
	}
	if to = r.head; r.dense() {
		to = r.cover.Of(index)
	}
	entry, nodes, err := s.closedEntry(batch, index)
	if err != nil {
		return nil, to, nil, err
	}
	proof, err = nodes.Path(index, to.Start, to.End)
	return entry, to, proof, err
}

// ProveIn returns an entry of format 3, and its inclusion proof in the log of a given size,
// as a standalone certificate has it. Either may lie in the open batch.
func (s *Store) ProveIn(index, size uint64) (entry []byte, proof []mtc.Hash, err error) {
	if index >= size {
		return nil, nil, fmt.Errorf("entry %d is not in a log of %d", index, size)
	}
	entry, nodes, err := s.entry(index)
	if err != nil {
		return nil, nil, err
	}
	proof, err = nodes.Path(index, 0, size)
	return entry, proof, err
}

// Entry returns an entry of a closed batch, or of the open one even if readers cannot see it yet: see [Store.Shown].
func (s *Store) Entry(index uint64) (*mtc.Entry, error) {
	raw, _, err := s.entry(index)
	if err != nil {
		return nil, err
	}
	return mtc.ParseEntry(raw)
}

// entry returns an entry of a closed or open batch, and the nodes for proofs of it.
func (s *Store) entry(index uint64) ([]byte, mtc.Nodes, error) {
	batch, r, ok := s.batchEnding(index + 1)
	if open := s.growing.Load(); open != nil && open.has(index) && (!ok || r.holding != holdsEntries) {
		o, err := s.openBundleOf(open, index/bundle.Width)
		if err != nil {
			return nil, nil, err
		}
		return o.entries[index%bundle.Width], logtree.Nodes(s.node, o.part, open.part), nil
	}
	switch {
	case !ok, index >= r.head.End: // The last index of all has no successor.
		return nil, nil, notYet("entry", index)
	case index < r.head.Start:
		return nil, nil, fmt.Errorf("entry %d is in no batch", index)
	}
	return s.closedEntry(batch, index)
}

func (s *Store) closedEntry(batch, index uint64) ([]byte, mtc.Nodes, error) {
	o, err := s.closedBundle(batch, index/bundle.Width)
	if err != nil {
		return nil, nil, err
	}
	part, err := s.part(batch)
	if err != nil {
		return nil, nil, err
	}
	return o.entries[index%bundle.Width], logtree.Nodes(s.node, o.part, part), nil
}

// batchEnding returns the batch with which the log reached the given size, if that is known.
func (s *Store) batchEnding(size uint64) (n uint64, r record, ok bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	// As in locate, unknown heads can only lead to an answer that is refused.
	i, _ := slices.BinarySearchFunc(s.records, size, func(r record, size uint64) int { return cmp.Compare(r.head.End, size) })
	if i == len(s.records) {
		return 0, record{}, false
	}
	r = s.records[i]
	return uint64(i), r, size > r.head.Start || r.dense() && size > r.cover.From || i == 0 || s.records[i-1].known
}

// part returns the hashes of batch n from groupHeight up, and the lower ones at its start and on the edge before it.
func (s *Store) part(n uint64) (logtree.Part, error) {
	if part, ok := s.parts.get(n); ok {
		return part, nil
	}
	outline, err := s.Outline(n)
	if err != nil {
		return logtree.Part{}, err
	}
	var part logtree.Part
	if r := s.record(n); !r.dense() {
		part = logtree.OfAligned(r.head.Start, outline.Full)
	} else if before, err := s.Edge(n); err != nil {
		return part, err
	} else {
		part = logtree.OfBatch(before, outline.Full)
	}
	const fixed = 12 << 10
	part = part.Top(groupHeight)
	s.parts.put(n, part, fixed+len(outline.Full)/pageBundles*2*mtc.HashSize)
	return part, nil
}

// A group is a subtree of pageBundles bundles. Its inner hashes are made when they are needed.
const groupHeight = logtree.BundleHeight + 6

// group returns the hashes of the group that begins at an index of batch n.
func (s *Store) group(n uint64, head mtc.Subtree, start uint64) (logtree.Part, error) {
	if part, ok := s.groups.get(start); ok {
		return part, nil
	}
	roots := make([]mtc.Hash, min(pageBundles, (head.End-start)/bundle.Width))
	for i := range roots {
		var err error
		if roots[i], err = s.rootOf(n, int((start-head.Start)/bundle.Width)+i); err != nil {
			return logtree.Part{}, err
		}
	}
	part := logtree.OfAligned(start, roots)
	s.groups.put(start, part, 2*pageBundles*mtc.HashSize)
	return part, nil
}

// Nodes returns the hashes of the whole log, the open batch included. In format 3 a subtree
// needs only the batch in which it ends.
func (s *Store) Nodes() mtc.Nodes { return s.node }

func (s *Store) node(height int, index uint64) (mtc.Hash, error) {
	end := (index + 1) << height
	open := s.growing.Load()
	if height < logtree.BundleHeight {
		return s.lowNode(open, height, index)
	}
	if open != nil {
		if hash, ok := open.part.Node(height, index); ok {
			return hash, nil
		}
	}
	n, r, ok := s.batchEnding(end)
	if !ok {
		return mtc.Hash{}, notYet("entry", end-1)
	}
	if !r.dense() && index<<height < r.head.Start {
		return s.tiledNode(height, index)
	}
	part, err := s.part(n)
	if start := index << height >> groupHeight << groupHeight; err == nil && height < groupHeight && start > r.head.Start {
		part, err = s.group(n, r.head, start)
	}
	if err != nil {
		return mtc.Hash{}, err
	}
	return logtree.Nodes(nil, part)(height, index)
}

// lowNode is node for a subtree within one tile.
func (s *Store) lowNode(open *openBatch, height int, index uint64) (mtc.Hash, error) {
	first := index << height
	tile, last := first/bundle.Width, first+1<<height-1
	batch, r, ok := s.batchEnding(last + 1)
	var o *openedBundle
	var err error
	switch {
	case ok && last >= r.head.Start && last < r.head.End && r.holding == holdsEntries:
		o, err = s.closedBundle(batch, tile)
	case open != nil && open.has(last):
		o, err = s.openBundleOf(open, tile)
	case open != nil && first >= open.before.Size && last < open.start():
		return mtc.NullRoot(height), nil
	case ok || open != nil && last < open.start():
		return s.tiledNode(height, index)
	default:
		err = notYet("entry", last)
	}
	if err != nil {
		return mtc.Hash{}, err
	}
	return logtree.Nodes(nil, o.part)(height, index)
}

// tiledNode computes a subtree's root from the tile that has its descendants.
func (s *Store) tiledNode(height int, index uint64) (mtc.Hash, error) {
	level, count := height/tileHeight, uint64(1)<<(height%tileHeight)
	first := index * count
	from := int(first % bundle.Width)
	hashes, err := s.tileHashes(level, first/bundle.Width, from+int(count))
	if err != nil {
		return mtc.Hash{}, err
	}
	return mtc.Root(hashes[from:]), nil
}

// An openedBundle has the entries of one bundle, and the hashes below its root.
type openedBundle struct {
	entries [][]byte
	part    logtree.Part
}

// closedBundle returns the bundle that is the given entry tile of a batch.
func (s *Store) closedBundle(batch, tile uint64) (*openedBundle, error) {
	return s.cachedBundle(tile, func(d *bundle.Decoder) (*bundle.Contents, error) {
		b, err := s.OpenBatch(batch)
		if err != nil {
			return nil, err
		}
		defer b.Close()
		return b.open(int(tile-b.Head.Start/bundle.Width), d)
	})
}

// cachedBundle returns an entry tile's bundle, which read checks if it is not in memory.
func (s *Store) cachedBundle(tile uint64, read func(*bundle.Decoder) (*bundle.Contents, error)) (*openedBundle, error) {
	if o, ok := s.opened.get(tile); ok {
		return o, nil
	}
	s.opening <- struct{}{}
	defer func() { <-s.opening }()
	if o, ok := s.opened.get(tile); ok {
		return o, nil
	}
	d := s.decoders.Get().(*bundle.Decoder)
	defer s.decoders.Put(d)
	c, err := read(d)
	if err != nil {
		return nil, err
	}
	o := &openedBundle{entries: make([][]byte, len(c.Entries)), part: logtree.OfBundle(tile*bundle.Width, c.Leaves)}
	plain := slices.Clone(c.Plain)
	for j, entry := range c.Entries {
		end := 2 + len(entry)
		o.entries[j], plain = plain[2:end:end], plain[end:]
	}
	const bytesPerEntry = 2*len(mtc.Hash{}) + 24
	s.opened.put(tile, o, len(c.Plain)+len(c.Entries)*bytesPerEntry)
	return o, nil
}
