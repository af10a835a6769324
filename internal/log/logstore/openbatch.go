package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logtree"
	"github.com/lantern-trust/lantern/mtc"
)

// An openBatch is the batch that a [Log] is adding to, as of one slice. It is immutable, so
// proofs wait for no write. It has 80 bytes for each full bundle, and the entries after them.
type openBatch struct {
	number uint64
	before mtc.Edge
	pages  pages
	part   logtree.Part // of the full bundles
	tail   *openedBundle
	closed *mtc.Hash // the batch's head, once its file has that name
}

func newOpenBatch(number uint64, before mtc.Edge, p pages, roots []mtc.Hash) *openBatch {
	b := &openBatch{number: number, before: before, pages: p, part: logtree.OfBatch(before, roots)}
	b.clearTail()
	return b
}

func (b *openBatch) start() uint64 { return mtc.DenseStart(b.before.Size) }

// tailStart returns the index of the first entry after the full bundles.
func (b *openBatch) tailStart() uint64 { return b.start() + uint64(len(b.pages.slots))*bundle.Width }

func (b *openBatch) size() uint64 { return b.tailStart() + uint64(len(b.tail.entries)) }

func (b *openBatch) has(index uint64) bool { return b.start() <= index && index < b.size() }

func (b *openBatch) root() (mtc.Hash, error) {
	log, err := logtree.Nodes(nil, b.tail.part, b.part).Subtree(0, b.size())
	return log.Hash, err
}

// The two methods below are for a copy that no reader has yet.

func (b *openBatch) clearTail() { b.tail = &openedBundle{part: logtree.OfBundle(b.tailStart(), nil)} }

// extendTail copies entries, which must not fill the bundle.
func (b *openBatch) extendTail(entries [][]byte) {
	tail, leaves := *b.tail, make([]mtc.Hash, len(entries))
	for i, entry := range entries {
		tail.entries, leaves[i] = append(tail.entries, slices.Clone(entry)), mtc.LeafHash(entry)
	}
	tail.part = tail.part.Append(leaves...)
	b.tail = &tail
}

func (s *Store) growingPath(n uint64) string {
	return filepath.Join(s.dir, openDir, fmt.Sprintf("%s%010d", growingPrefix, n))
}

// openBundleOf returns the bundle that is the given entry tile of the open batch.
func (s *Store) openBundleOf(b *openBatch, tile uint64) (*openedBundle, error) {
	if tile*bundle.Width == b.tailStart() {
		return b.tail, nil
	}
	return s.cachedBundle(tile, func(d *bundle.Decoder) (*bundle.Contents, error) {
		c, err := s.readGrowing(b, tile, d)
		if errors.Is(err, fs.ErrNotExist) { // It is being closed.
			return nil, notYet("batch", b.number)
		}
		if isDamage(err) {
			s.noteDamagedTile(b, tile, err)
			return nil, notYet("batch", b.number)
		}
		return c, err
	})
}

// OpenRunSize returns how many bytes a run of the open batch's full bundles has.
func (s *Store) OpenRunSize(batch uint64, first, end int) (size int, _ error) {
	b := s.growing.Load()
	if b == nil || b.number != batch || end > len(b.pages.slots) {
		return 0, notYet("batch", batch)
	}
	for _, sl := range b.pages.slots[first:end] {
		size += int(sl.size)
	}
	return size, nil
}

// readPage returns a full bundle of the open batch as it is stored, and its root.
func (s *Store) readPage(b *openBatch, tile uint64) (_ []byte, root mtc.Hash, _ error) {
	f, err := os.Open(s.growingPath(b.number))
	if now := s.growing.Load(); err != nil && now != nil && now.number == b.number && now.closed != nil {
		f, err = os.Open(s.batchPath(b.number, *now.closed))
	}
	if err != nil {
		return nil, root, err
	}
	defer f.Close()
	root, _ = b.part.Node(logtree.BundleHeight, tile)
	data, err := b.pages.slots[tile-b.start()/bundle.Width].read(f, root, nil)
	return data, root, err
}

func (s *Store) readGrowing(b *openBatch, tile uint64, d *bundle.Decoder) (*bundle.Contents, error) {
	data, root, err := s.readPage(b, tile)
	if err != nil {
		return nil, err
	}
	return decode(d, data, root)
}
