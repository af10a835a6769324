package origins

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"

	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// A key of a table takes memory, so no entry has one. Entries are found through hash tables, one
// for each segment of a batch. An entry has a cell for its request, and another for its ACME order:
//
//	hash of the ID (46 bits) ‖ the last bits of the entry's index (18)
const (
	placeBits = 18
	placeMask = 1<<placeBits - 1
	cellSize  = 8
	// cellsPerBucket is the most on average.
	cellsPerBucket = 1024
	// cellsPerWord lets about one absent ID in a hundred through a filter.
	cellsPerWord = 5
)

// A segment ends with its batch, or at a multiple of segmentSize. That bounds what a slice must write, and a start must read.
var segmentSize uint64 = 1 << placeBits

// A segment describes the hash table of the entries from first, and before end.
type segment struct {
	batch, first, end uint64
	opens             bool     // it has its batch's first entry
	salt              mtc.Hash // so that nobody can aim requests at one bucket
	bucketBits        int
	filter            filter // nil unless it is among the newest
}

func (s *segment) hash(id []byte) uint64 {
	var buffer [len(s.salt) + len(request.ID{})]byte
	sum := sha256.Sum256(append(append(buffer[:0], s.salt[:]...), id...))
	return binary.BigEndian.Uint64(sum[:]) &^ placeMask
}

func isOrder(r apply.Record) bool { return r.Request.Method == request.ACME }

func (s *segment) appendCells(cells []uint64, p *policy.Policy, records []apply.Record) []uint64 {
	for _, r := range records {
		if cells = append(cells, s.hash(r.ID[:])|r.Index&placeMask); isOrder(r) {
			order := r.Request.OrderID(p)
			cells = append(cells, s.hash(order[:])|r.Index&placeMask)
		}
	}
	return cells
}

// match appends a cell's entry, if the cell has a hash.
func (s *segment) match(found []Entry, cell, hash uint64) []Entry {
	if cell&^placeMask != hash {
		return found
	}
	return append(found, Entry{Batch: s.batch, Index: s.first&^placeMask | cell&placeMask})
}

func (s *segment) bucketOf(cell uint64) uint64 { return cell >> (64 - s.bucketBits) }

func (s *segment) key(bucket uint64) mtc.Hash { return kindBucket.in(s.end, bucket) }

// seal stores a segment with its cells.
func (c *commit) seal(s segment, cells []uint64) {
	s.bucketBits, s.filter = bits.Len(uint((len(cells)-1)/cellsPerBucket)), make(filter, (len(cells)/cellsPerWord+1)*8)
	buckets := make([]wire.Writer, 1<<s.bucketBits)
	for i := range buckets {
		buckets[i] = make([]byte, 0, len(cells)/len(buckets)*(cellSize+1))
	}
	for _, cell := range cells {
		buckets[s.bucketOf(cell)].U64(cell)
		s.filter.add(cell)
	}
	for i, bucket := range buckets {
		c.put(&c.requests, kindBucket, s.key(uint64(i)), bucket)
	}
	var w wire.Writer
	w.U64(s.first)
	w.U64(s.end)
	w.Bool(s.opens)
	w.Hash(s.salt)
	w.U8(s.bucketBits)
	c.put(&c.requests, kindFilter, kindFilter.at(s.end), s.filter)
	c.put(&c.requests, kindSegment, mtc.Hash{}, w)
	c.sealed = append(c.sealed, s)
}

func parseSegment(batch uint64, data []byte) (segment, error) {
	r := wire.NewReader(data)
	s := segment{batch: batch, first: r.U64(), end: r.U64(), opens: r.Bool(), salt: r.Hash(), bucketBits: r.U8()}
	if err := r.Done(); err != nil {
		return s, damaged(err)
	}
	return s, nil
}

// A filter spares most look-ups of an absent ID the disk. Each cell sets four bits of one word.
type filter []byte

func (f filter) place(cell uint64) (word []byte, mask uint64) {
	for shift := placeBits; shift < placeBits+4*6; shift += 6 {
		mask |= 1 << (cell >> shift & 63)
	}
	return f[(cell>>42*uint64(len(f)/8)>>22)*8:], mask
}

func (f filter) add(cell uint64) {
	word, mask := f.place(cell)
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
}

func (f filter) mayHave(hash uint64) bool {
	if f == nil {
		return true
	}
	word, mask := f.place(hash)
	return binary.LittleEndian.Uint64(word)&mask == mask
}
