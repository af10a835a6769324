// Package bundle encodes runs of up to 256 log entries, the unit in which the
// log is stored, sent and checked. It does no I/O.
//
// A bundle's bytes are one gzip member around a C2SP tlog-tiles entry bundle,
// so the same bytes serve the disk, the bulk read and the tile API. A batch's
// [Outline] ties each of its bundles to the signed batch head.
package bundle

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/lantern-trust/lantern/mtc"
)

const (
	// Width is the number of entries in every bundle of a batch but the last.
	Width = 256

	// maxPlain is the size of a bundle of the longest entries possible.
	maxPlain = Width * (2 + math.MaxUint16)

	// level is the cheapest that keeps realistic entries under 60 bytes on the
	// wire, with windows and outlines: see BenchmarkCompression.
	level = 3

	// MaxSize bounds a compressed bundle, with room for deflate's framing.
	MaxSize = maxPlain + 1<<16
)

// Count returns the number of bundles in a batch.
func Count(head mtc.Subtree) int {
	return int((head.End - head.Start + Width - 1) / Width)
}

// A Bundle is a run of entries, hashed and compressed.
type Bundle struct {
	Count  int
	Hash   mtc.Hash   // the root of its entries
	Leaves []mtc.Hash // the entries' hashes, only if Count < Width
	Data   []byte     // as stored and sent
}

// A Builder makes bundles. The zero value is ready to use, by one goroutine.
// Reuse it: the compressor's tables are costly to allocate.
type Builder struct {
	plain  []byte
	leaves []mtc.Hash
	out    bytes.Buffer
	gzip   *gzip.Writer
}

// Add copies an entry into the bundle. It panics if the bundle is full or the
// entry is longer than a tile can hold, 65,535 bytes.
func (b *Builder) Add(entry []byte) {
	if len(b.leaves) == Width || len(entry) > math.MaxUint16 {
		panic("bundle: entry does not fit")
	}
	b.plain = binary.BigEndian.AppendUint16(b.plain, uint16(len(entry)))
	b.plain = append(b.plain, entry...)
	b.leaves = append(b.leaves, mtc.LeafHash(entry))
}

// Finish returns the bundle of the entries added since the last call.
func (b *Builder) Finish() Bundle {
	done := Bundle{Count: len(b.leaves), Hash: mtc.Root(b.leaves), Data: b.compress()}
	if done.Count < Width {
		done.Leaves = slices.Clone(b.leaves)
	}
	b.plain, b.leaves = b.plain[:0], b.leaves[:0]
	return done
}

// Encode returns the bundle of the given entries. The Builder must be empty.
func (b *Builder) Encode(entries [][]byte) Bundle {
	for _, entry := range entries {
		b.Add(entry)
	}
	return b.Finish()
}

// compress ignores errors: the level is valid and a bytes.Buffer cannot fail.
func (b *Builder) compress() []byte {
	if b.gzip == nil {
		b.gzip, _ = gzip.NewWriterLevel(nil, level)
	}
	b.out.Reset()
	b.gzip.Reset(&b.out)
	_, _ = b.gzip.Write(b.plain)
	_ = b.gzip.Close()
	return bytes.Clone(b.out.Bytes())
}
