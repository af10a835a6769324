package nameindex

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/bits"
	"os"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/mtc"
)

// A file is a hash table for one batch: a row for each bucket and one more, and
// then the buckets' cells. Integers are big-endian.
//
//	row   offset of the bucket's first cell(4) checksum of its cells(4)
//	cell  fingerprint of a key, and the number of a bundle that has it(3)
//
// The number of buckets, and how a cell is divided, follow from the batch's size.
// Hashes and checksums start from the batch's head, so nobody can aim names at one
// bucket, and another batch's file is a damaged one.
const (
	rowSize  = 8
	cellSize = 3
	cellBits = 8 * cellSize
	// entriesPerBucket is the most on average.
	entriesPerBucket = 128
	// A large batch has more bundles to mistake for one another, so it gets eight times the buckets.
	largeBatch = 1 << 19
)

var errDamaged = errors.New("damaged")

// key returns what a name is filed under. Most certificates have a name together
// with its www or its wildcard, and so take one cell.
func key(name string) string { return strings.TrimPrefix(strings.TrimPrefix(name, "*."), "www.") }

// A shape is the layout of one batch's file.
type shape struct {
	head                   mtc.Hash
	bucketBits, bundleBits int
}

func shapeOf(head mtc.Subtree) shape {
	s := shape{head.Hash, bits.Len64(head.Size() / entriesPerBucket), bits.Len(uint(bundle.Count(head)))}
	if head.Size() >= largeBatch {
		s.bucketBits += 3
		s.head[0] ^= 1 // An earlier release's file then fails its checksums.
	}
	return s
}

// place returns a name's bucket, and its cell for bundle 0.
func (s shape) place(name string) (bucket, cell uint64) {
	var buffer [mtc.HashSize + 256]byte
	sum := sha256.Sum256(append(append(buffer[:0], s.head[:]...), key(name)...))
	hash := binary.BigEndian.Uint64(sum[:])
	return hash >> (64 - s.bucketBits), hash << s.bundleBits & (1<<cellBits - 1)
}

func (s shape) checksum(bucket uint64, cells []byte) uint32 {
	return crc32.Update(binary.BigEndian.Uint32(s.head[:])+uint32(bucket)|1<<31, crc32.MakeTable(crc32.Castagnoli), cells)
}

// A builder makes files. It has four bytes for each cell, so that a mirror can index a batch of millions.
type builder struct {
	decoder bundle.Decoder
	data    []byte
	// Each group has the cells of groupBuckets buckets, each after its bucket's place in the group.
	groups [][]uint32
}

const groupBuckets = 1 << (32 - cellBits)

func (b *builder) build(store *logstore.Store, number uint64) ([]byte, error) {
	batch, err := store.OpenBatch(number)
	if err != nil {
		return nil, err
	}
	defer batch.Close()
	s := shapeOf(batch.Head)
	b.groups = make([][]uint32, max(1<<s.bucketBits/groupBuckets, 1))
	for i := range bundle.Count(batch.Head) {
		if b.data, err = batch.Append(b.data[:0], i); err != nil {
			return nil, err
		}
		err := eachName(&b.decoder, b.data, func(name string) {
			bucket, cell := s.place(name)
			group := &b.groups[bucket/groupBuckets]
			*group = append(*group, uint32(bucket<<cellBits|cell|uint64(i)))
		})
		if err != nil {
			return nil, err
		}
	}
	return s.encode(b.groups), nil
}

// eachName visits the names in a stored bundle, less those with the key of the one before.
func eachName(d *bundle.Decoder, data []byte, visit func(name string)) error {
	entries, err := d.Entries(data)
	var parser mtc.EntryParser
	for _, data := range entries {
		entry, err := parser.Parse(data)
		if err != nil {
			return err
		}
		for j, name := range entry.Names {
			if j == 0 || key(name) != key(entry.Names[j-1]) {
				visit(name)
			}
		}
	}
	return err
}

// encode empties the groups as it goes.
func (s shape) encode(groups [][]uint32) []byte {
	buckets, count := uint64(1)<<s.bucketBits, 0
	for _, cells := range groups {
		count += len(cells)
	}
	file := make([]byte, (buckets+1)*rowSize, int(buckets+1)*rowSize+count*cellSize)
	var cells []uint32
	for bucket := range buckets + 1 {
		if g := bucket / groupBuckets; bucket%groupBuckets == 0 && bucket < buckets {
			slices.Sort(groups[g])
			cells, groups[g] = slices.Compact(groups[g]), nil
		}
		start := len(file)
		for ; len(cells) > 0 && uint64(cells[0]>>cellBits) == bucket%groupBuckets; cells = cells[1:] {
			file = append(file, byte(cells[0]>>16), byte(cells[0]>>8), byte(cells[0]))
		}
		binary.BigEndian.PutUint32(file[bucket*rowSize:], uint32(start))
		binary.BigEndian.PutUint32(file[bucket*rowSize+4:], s.checksum(bucket, file[start:]))
	}
	return file
}

func lookUp(path string, head mtc.Subtree, names []string) (bundles []int, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	s := shapeOf(head)
	for _, name := range names {
		bucket, wanted := s.place(name)
		cells, err := s.readBucket(f, bucket)
		if err != nil {
			return nil, err
		}
		for c := range slices.Chunk(cells, cellSize) {
			// Only a matching fingerprint leaves a number that is small enough.
			if i := (uint64(c[0])<<16 | uint64(c[1])<<8 | uint64(c[2])) ^ wanted; i < uint64(bundle.Count(head)) {
				bundles = append(bundles, int(i))
			}
		}
	}
	slices.Sort(bundles)
	return slices.Compact(bundles), nil
}

func (s shape) readBucket(f *os.File, bucket uint64) ([]byte, error) {
	const maxBucket = 4 << 20
	var rows [2 * rowSize]byte
	if _, err := f.ReadAt(rows[:], int64(bucket*rowSize)); err != nil {
		return nil, errDamaged
	}
	start := binary.BigEndian.Uint32(rows[:])
	size := binary.BigEndian.Uint32(rows[rowSize:]) - start
	if size > maxBucket || size%cellSize != 0 {
		return nil, errDamaged
	}
	cells := make([]byte, size)
	if _, err := f.ReadAt(cells, int64(start)); err != nil || s.checksum(bucket, cells) != binary.BigEndian.Uint32(rows[4:]) {
		return nil, errDamaged
	}
	return cells, nil
}
