package origins

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/protocol/apply"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// The tiles that were last written hold some seconds' entries at the highest load, in at most 64 MiB.
// As many that were last read are kept apart, so that old entries push out no new ones.
const (
	tilesKept   = 128
	maxTileKept = 512 << 10
)

// A run is the records of the entries that one slice put in one tile, as bytes32(records).
// A tile's value is the chain of the batch's records before it, and then its runs. The run
// that begins a tile is stored with that chain in front.

func marshalRun(records []apply.Record) []byte {
	var w wire.Writer
	w.Bytes(apply.MarshalRecords(records))
	return w
}

// A codec compresses tiles. That takes out what their records share: the framing, most of each salt, and a provider's account key.
type codec struct {
	compressor   *zstd.Encoder
	decompressor *zstd.Decoder
}

func newCodec() (c codec) { // Only a bad option makes either fail.
	c.compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(maxTileKept))
	c.decompressor, _ = zstd.NewReader(nil)
	return c
}

func (c *commit) putTile(number uint64, value []byte, records []apply.Record) {
	c.putFingerprints(number, records)
	c.put(&c.requests, kindCompressedTile, kindCompressedTile.at(number), c.o.compressor.EncodeAll(value, make([]byte, 0, len(value))))
}

// A tileBuffer is the memory in which one tile after another is read. A tile is hundreds of times the size
// of the record that is wanted, and to collect that much garbage costs more than to read it.
type tileBuffer struct {
	value   []byte
	records *encodedRecords // of the last
}

// These have the buffers that nobody is using.
var (
	storedBuffers = sync.Pool{New: func() any { return new([]byte) }}
	tileBuffers   = sync.Pool{New: func() any { return new(tileBuffer) }}
)

// readTile returns nil if there is none.
func (o *Origins) readTile(number uint64, into *tileBuffer) ([]byte, error) {
	stored := storedBuffers.Get().(*[]byte)
	defer storedBuffers.Put(stored)
	compressed, err := o.requests.ReadInto(stored, kindCompressedTile.at(number))
	if errors.Is(err, wal.ErrNotFound) {
		return read(o.requests, kindTile.at(number))
	} else if err != nil {
		return nil, err
	}
	if into.value, err = o.decompressor.DecodeAll(compressed, into.value[:0]); err != nil {
		return nil, damaged(err)
	}
	return into.value, nil
}

// Tile returns the records of an entry tile that is full or ends its batch, and the chain before them.
// In a gap it may have only the last of them, or none. The caller must not change them.
func (o *Origins) Tile(number uint64) (before mtc.Hash, _ []apply.Record, _ error) {
	value, err := o.readTile(number, new(tileBuffer))
	if value == nil {
		return before, nil, err
	}
	records, err := o.parseRuns(value[copy(before[:], value):])
	return before, records, err
}

// RecordsBefore returns the records that are stored of the entries before an index, in the tile of the last.
// That is where the tile, a batch or a slice ends.
func (o *Origins) RecordsBefore(end uint64) (records []apply.Record, err error) {
	_, records, err = o.tileUpTo(end)
	return records, err
}

// tileUpTo is Tile for the entries before an index, in the tile of the last. That may be unfinished.
func (o *Origins) tileUpTo(end uint64) (before mtc.Hash, records []apply.Record, err error) {
	if before, records, err = o.Tile((end - 1) / bundle.Width); records != nil && records[0].Index%bundle.Width == 0 || err != nil {
		return before, slices.DeleteFunc(records, func(r apply.Record) bool { return r.Index >= end }), err
	}
	runs, err := o.runsBefore(end, nil)
	if err == nil {
		records, err = o.parseRuns(runs[copy(before[:], runs):])
	}
	return before, records, err
}

// runsBefore joins the runs of an unfinished tile, of which some may not be stored yet.
func (o *Origins) runsBefore(end uint64, unstored map[uint64][]byte) (runs []byte, err error) {
	for first := end - end%bundle.Width; first < end && err == nil; first++ {
		run := unstored[first]
		if run == nil {
			run, err = read(o.recent, kindRun.at(first))
		}
		runs = append(runs, run...)
	}
	return runs, err
}

// RequestOf returns the record of an entry whose batch is live or open, or [ErrNotFound], or [ErrGap].
func (o *Origins) RequestOf(index uint64) (apply.Record, error) {
	some, err := o.recordsFor(index, new(tileBuffer))
	if err != nil {
		return apply.Record{}, err
	}
	return o.recordIn(some, index)
}

// FoundRequest is [Origins.RequestOf] for an entry that has just been found, and so is not pruned.
// The owners of a slice all ask at once, so it keeps the last few tiles that were written or read.
func (o *Origins) FoundRequest(index uint64) (_ apply.Record, err error) {
	if some := o.lastWritten[index/bundle.Width%tilesKept].Load(); some.has(index) {
		return o.recordIn(some, index)
	}
	place := &o.lastRead[index/bundle.Width%tilesKept]
	b := place.Swap(nil)
	if b == nil {
		b = tileBuffers.Get().(*tileBuffer)
	}
	if !b.records.has(index) {
		if b.records, err = o.recordsFor(index, b); err != nil {
			return apply.Record{}, err
		}
	}
	own := &encodedRecords{first: index}
	if b.records.has(index) {
		own.each = [][]byte{bytes.Clone(b.records.each[index-b.records.first])}
	}
	if max(b.records.size, len(b.value)) <= maxTileKept {
		if other := place.Swap(b); other != nil {
			other.records = nil // Other origins may take it.
			tileBuffers.Put(other)
		}
	}
	return o.recordIn(own, index)
}

// encodedRecords are those of consecutive entries of one tile.
type encodedRecords struct {
	first uint64
	each  [][]byte
	size  int
}

func (e *encodedRecords) has(index uint64) bool {
	return e != nil && index-e.first < uint64(len(e.each))
}

func cutRuns(runs []byte) (*encodedRecords, error) {
	e := &encodedRecords{each: make([][]byte, 0, bundle.Width), size: len(runs)}
	for r := wire.NewReader(runs); r.More(); {
		err := apply.CutRecords(r.Bytes(), func(index uint64, record []byte) {
			e.first, e.each = index-uint64(len(e.each)), append(e.each, record)
		})
		if err != nil {
			return nil, damaged(err)
		}
	}
	return e, nil
}

func (o *Origins) remember(some *encodedRecords) {
	if 0 < some.size && some.size <= maxTileKept {
		o.lastWritten[some.first/bundle.Width%tilesKept].Store(some)
	}
}

func (o *Origins) recordsFor(index uint64, into *tileBuffer) (*encodedRecords, error) {
	if o.Gap().Hides(index) {
		return nil, fmt.Errorf("%w: index %d", ErrGap, index)
	}
	return o.recordsAt(index, into)
}

func (o *Origins) recordIn(some *encodedRecords, index uint64) (apply.Record, error) {
	if !some.has(index) {
		return apply.Record{}, fmt.Errorf("%w: index %d", ErrNotFound, index)
	}
	record, err := apply.ParseRecord(o.policy, some.each[index-some.first])
	if err == nil && record.Index != index {
		err = fmt.Errorf("entry %d is in the place of entry %d", record.Index, index)
	}
	if err != nil {
		return apply.Record{}, damaged(err)
	}
	return record, nil
}

// recordsAt returns those of an index's tile. If that is unfinished, or [Origins.Fill] has brought only its end,
// they are the last run that begins at the index or before.
func (o *Origins) recordsAt(index uint64, into *tileBuffer) (*encodedRecords, error) {
	tile, err := o.readTile(index/bundle.Width, into)
	if err != nil {
		return nil, err
	}
	if some, err := cutRuns(tile[min(len(tile), mtc.HashSize):]); some.has(index) || err != nil {
		return some, err
	}
	for first := index; ; first-- {
		run, err := read(o.recent, kindRun.at(first))
		switch {
		case err != nil:
			return nil, err
		case first%bundle.Width == 0:
			return cutRuns(run[min(len(run), mtc.HashSize):])
		case run != nil:
			return cutRuns(run)
		}
	}
}

func (o *Origins) parseRuns(runs []byte) (all []apply.Record, _ error) {
	for r := wire.NewReader(runs); r.Len() > 0; {
		records, err := apply.ParseRecords(o.policy, r.Bytes())
		if err != nil {
			return nil, damaged(err)
		}
		all = append(all, records...)
	}
	return all, nil
}

// Head returns the encoded head of a slice since the horizon, or nil.
func (o *Origins) Head(slice uint64) ([]byte, error) { return read(o.recent, kindHead.at(slice)) }

// Opening returns what was stored with the close of a live batch, or nil.
func (o *Origins) Opening(closed uint64) ([]byte, error) {
	return read(o.requests, kindOpening.at(closed))
}
