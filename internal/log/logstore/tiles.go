package logstore

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// Tiles are computed, not stored. Batches start on multiples of 256, so entry
// tile N is one bundle of one batch, or padding; level 1 is read from the
// outlines; and the levels above are few enough to remember.

// tileHeight is the number of levels of the tree that one tile spans.
const tileHeight = 8

// A nodeID names a hash in the tiles of one level, counting across tiles.
type nodeID struct {
	level int
	index uint64
}

// A place is where an entry tile lies.
type place struct {
	batch   uint64
	bundle  int
	padding bool // the tile is all null entries, before the batch
}

// locate finds the entry tile with the given index.
func (s *Store) locate(tile uint64) (place, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	// Heads may be unknown in places while the store is filling. Taking those
	// as lying before the tile can only mislead the search towards an answer
	// that the checks below refuse.
	first := tile * bundle.Width
	n, _ := slices.BinarySearchFunc(s.records, first+1, func(r record, end uint64) int {
		return cmp.Compare(r.head.End, end)
	})
	if n < len(s.records) {
		head := s.records[n].head
		if first >= head.Start {
			return place{batch: uint64(n), bundle: int((first - head.Start) / bundle.Width)}, nil
		}
		if n == 0 || s.records[n-1].known {
			return place{padding: true}, nil
		}
	}
	return place{}, notYet("entry tile", tile)
}

// HasTile reports whether the first width hashes of a tile lie within the
// newest tree that readers see. An entry tile is as wide as its tile of level 0.
func (s *Store) HasTile(level int, tile uint64, width int) bool {
	if level < 0 || width < 1 || width > bundle.Width {
		return false
	}
	hashes := s.size() >> (tileHeight * level)
	return tile <= hashes/bundle.Width && tile*bundle.Width+uint64(width) <= hashes
}

// EntryTile returns the first width entries of an entry tile, in gzip.
func (s *Store) EntryTile(tile uint64, width int) ([]byte, error) {
	if !s.HasTile(0, tile, width) {
		return nil, notYet("entry tile", tile)
	}
	if open, first := s.unpublished(), tile*bundle.Width; open != nil && open.before.Size <= first && first < open.size() {
		return s.openEntryTile(open, tile, width)
	}
	at, err := s.locate(tile)
	if err != nil {
		return nil, err
	}
	if at.padding {
		return s.resize(nil, width), nil
	}
	b, err := s.OpenBatch(at.batch)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	if min(b.Head.End-tile*bundle.Width, bundle.Width) == uint64(width) {
		return b.Append(nil, at.bundle)
	}
	d := s.decoders.Get().(*bundle.Decoder)
	defer s.decoders.Put(d)
	c, err := b.open(at.bundle, d)
	if err != nil {
		return nil, err
	}
	return s.resize(c.Entries, width), nil
}

// unpublished returns the open batch, unless a window that is served has it.
func (s *Store) unpublished() *openBatch {
	open, latest := s.growing.Load(), s.Latest()
	if open != nil && latest != nil && latest.Number >= open.number {
		return nil
	}
	return open
}

// openEntryTile is EntryTile within the open batch, or the padding before it.
func (s *Store) openEntryTile(open *openBatch, tile uint64, width int) ([]byte, error) {
	if tile*bundle.Width < open.start() {
		return s.resize(nil, width), nil
	}
	if !open.has(tile*bundle.Width + uint64(width) - 1) { // It has been opened again, and is shorter.
		return nil, notYet("entry tile", tile)
	}
	if width == bundle.Width && tile*bundle.Width < open.tailStart() {
		if data, _, err := s.readPage(open, tile); err == nil { // or the longer way says what is wrong
			return data, nil
		}
	}
	o, err := s.openBundleOf(open, tile)
	if err != nil {
		return nil, err
	}
	return s.resize(o.entries, width), nil
}

// resize encodes entries, cut or padded to width.
func (s *Store) resize(entries [][]byte, width int) []byte {
	b := s.builders.Get().(*bundle.Builder)
	defer s.builders.Put(b)
	return b.Encode(pad(entries, []byte(mtc.NullEntry), width)).Data
}

// pad returns a copy of s, cut or filled to the given length.
func pad[T any](s []T, fill T, length int) []T {
	padded := slices.Repeat([]T{fill}, length)
	copy(padded, s)
	return padded
}

func padLeaves(leaves []mtc.Hash, width int) []mtc.Hash {
	return pad(leaves, mtc.LeafHash([]byte(mtc.NullEntry)), width)
}

// HashTile returns the first width hashes of a tile.
func (s *Store) HashTile(level int, tile uint64, width int) ([]byte, error) {
	if !s.HasTile(level, tile, width) {
		return nil, notYet(fmt.Sprintf("level %d tile", level), tile)
	}
	read := s.tileHashes
	if latest := s.Latest(); latest == nil || (tile*bundle.Width+uint64(width))<<(tileHeight*level) > latest.Size {
		read = s.openTileHashes
	}
	hashes, err := read(level, tile, width)
	data := make([]byte, 0, len(hashes)*len(mtc.Hash{}))
	for _, h := range hashes {
		data = append(data, h[:]...)
	}
	return data, err
}

// openTileHashes is tileHashes for a tile that reaches past the newest window.
func (s *Store) openTileHashes(level int, tile uint64, width int) (hashes []mtc.Hash, err error) {
	hashes = make([]mtc.Hash, width)
	for i := range hashes {
		if hashes[i], err = s.node(tileHeight*level, tile*bundle.Width+uint64(i)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func (s *Store) tileHashes(level int, tile uint64, width int) ([]mtc.Hash, error) {
	if level == 0 {
		return s.leafHashes(tile, width)
	}
	hashes := make([]mtc.Hash, width)
	for i := range hashes {
		var err error
		if hashes[i], err = s.tileRoot(level-1, tile*bundle.Width+uint64(i)); err != nil {
			return nil, err
		}
	}
	return hashes, nil
}

func (s *Store) leafHashes(tile uint64, width int) ([]mtc.Hash, error) {
	at, err := s.locate(tile)
	if err != nil || at.padding {
		return padLeaves(nil, width), err
	}
	if last, err := s.partial(at); err != nil || last != nil {
		return padLeaves(last, width), err
	}
	b, err := s.OpenBatch(at.batch)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	d := s.decoders.Get().(*bundle.Decoder)
	defer s.decoders.Put(d)
	c, err := b.open(at.bundle, d)
	if err != nil {
		return nil, err
	}
	return padLeaves(c.Leaves, width), nil
}

// tileRoot returns the root of a full tile, which is a hash of the level above.
func (s *Store) tileRoot(level int, tile uint64) (mtc.Hash, error) {
	if level == 0 {
		return s.bundleRoot(tile)
	}
	id := nodeID{level + 1, tile}
	s.mu.RLock()
	root, ok := s.nodes[id]
	s.mu.RUnlock()
	if ok {
		return root, nil
	}
	hashes, err := s.tileHashes(level, tile, bundle.Width)
	if err != nil {
		return root, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nodes[id] = mtc.Root(hashes)
	return s.nodes[id], nil
}

func (s *Store) bundleRoot(tile uint64) (mtc.Hash, error) {
	at, err := s.locate(tile)
	if err != nil || at.padding {
		return mtc.NullRoot(tileHeight), err
	}
	if last, err := s.partial(at); err != nil || last != nil {
		return mtc.Root(padLeaves(last, bundle.Width)), err
	}
	return s.rootOf(at.batch, at.bundle)
}

// partial returns the leaves of a bundle that is not full, or else nil.
func (s *Store) partial(at place) ([]mtc.Hash, error) {
	x, err := s.index(at.batch, s.record(at.batch))
	if err != nil || at.bundle < x.full() {
		return nil, err
	}
	return x.last, nil
}
