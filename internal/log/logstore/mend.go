package logstore

import (
	"errors"
	"fmt"
	"maps"
	"os"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// A damaged bundle of the open batch is no gap, since no window has it yet. It is written again in its place.

func (s *Store) noteDamagedTile(b *openBatch, tile uint64, cause error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.damagedTiles[tile] {
		s.damagedTiles[tile] = true
		s.log.Error("the open batch is damaged, and will be fetched again", "batch", b.number, "tile", tile, "error", cause)
	}
}

// DamagedTiles returns the root of each entry tile of the open batch that has been found damaged.
func (s *Store) DamagedTiles() map[uint64]mtc.Hash {
	s.mu.Lock()
	defer s.mu.Unlock()
	b, roots := s.growing.Load(), map[uint64]mtc.Hash{}
	maps.DeleteFunc(s.damagedTiles, func(tile uint64, _ bool) bool { return !b.isWriting(tile) || b.number < s.count() })
	for tile := range s.damagedTiles {
		roots[tile], _ = b.part.Node(tileHeight, tile)
	}
	return roots
}

// isWriting reports whether a tile is in the file that b, which may be nil, is still adding to.
func (b *openBatch) isWriting(tile uint64) bool {
	return b != nil && b.closed == nil && b.start() <= tile*bundle.Width && tile*bundle.Width < b.tailStart()
}

// MendTile takes the entries of one of the [Store.DamagedTiles].
func (s *Store) MendTile(tile uint64, entries [][]byte) error {
	b := s.growing.Load()
	if !b.isWriting(tile) {
		return nil
	}
	sl, again := b.pages.slots[tile-b.start()/bundle.Width], new(bundle.Builder).Encode(entries)
	if newSlot(int64(sl.offset), again.Hash, again.Data) != sl {
		return fmt.Errorf("entry tile %d was compressed in another way, so it must wait for the close", tile)
	}
	f, err := s.config.Disk.Open(s.growingPath(b.number), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(again.Data, int64(sl.offset))
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.damagedTiles, tile)
	return nil
}
