package archive

import (
	"bufio"
	"crypto/rand"
	"encoding/binary"
	"io"
	"math/bits"
	"os"
	"path/filepath"

	"github.com/lantern-trust/lantern/internal/protocol/tally"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

// syncBytes is the most that is written between syncs. One sync of a whole large
// list would hold up the write-ahead log's.
const syncBytes = 8 << 20

// failedRoom is the bytes of failed requests after which a list keeps no more of them. They
// only give a rejection its names, and junk is free to make. A usual batch has a third of this.
const failedRoom = 16 << 20

// hasFailed reports whether nothing but a status rests on a line's request. One that waits
// has a later line.
func hasFailed(p *policy.Policy, o tally.Outcome) bool {
	return o.State == tally.Waiting || o.State == tally.Rejected && !o.Barred(p.Quorum)
}

// A piece is a page with its requests.
type piece struct {
	page   *tally.Page
	groups [groupsPerPage][]byte
	failed int // the bytes of failed requests in it
}

// keep adds the next line's request, which is empty if it is not kept.
func (p *piece) keep(line int, encoded []byte, failed bool) {
	group, _ := groupOf(line)
	(*wire.Writer)(&p.groups[group]).Bytes(encoded)
	if failed {
		p.failed += len(encoded)
	}
}

// groupOf returns the group that has a line's request, and its place there.
func groupOf(line int) (group, place int) { return line % groupsPerPage, line / groupsPerPage }

// A writer makes a file, a page at a time. It keeps its first error for finish.
type writer struct {
	layout
	thinner
	header *tally.Header
	disk   disk.Disk
	file   disk.File
	out    *bufio.Writer
	err    error

	written         int // pages
	failed          int // bytes
	offset, flushed int64
	rows            wire.Writer
	buckets         []wire.Writer
	names           []mtc.Hash
}

func newWriter(p *policy.Policy, d disk.Disk, dir string, h *tally.Header) *writer {
	w := &writer{header: h, disk: d, thinner: thinner{policy: p}, layout: layout{
		pages: len(h.PageNames), bucketBits: bits.Len(uint(len(h.PageNames) * 4)), // 64 to 128 outcomes in each
		multiplier: binary.BigEndian.Uint64(h.Name[:]) | 1,
	}}
	w.buckets = make([]wire.Writer, 1<<w.bucketBits)
	w.file, w.err = d.Open(filepath.Join(dir, disk.TempPrefix+rand.Text()), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	w.out = bufio.NewWriterSize(io.NewOffsetWriter(w.file, 0), min(4<<10<<w.bucketBits, 256<<10))
	w.section(h.Marshal())
	return w
}

// wants reports whether the writer can take another page.
func (w *writer) wants() bool { return w.err == nil && w.written < w.pages }

// sparing reports whether the next page leaves its failed requests out. That follows from the
// pages before, so all operators keep the same, and a peer cannot pass off less.
func (w *writer) sparing() bool { return w.failed >= failedRoom || w.thinning() }

func (w *writer) add(p *piece) {
	w.failed, w.thin = w.failed+p.failed, w.thinning()
	p = w.trim(p)
	w.names = append(w.names, p.page.Name)
	for line := range p.page.Len() {
		hash := w.hash(p.page.Outcome(line).ID)
		bucket := &w.buckets[w.bucket(hash)]
		bucket.U32(int(hash))
		bucket.U32(w.written)
		bucket.U16(line)
	}
	w.section(p.page.Body)
	for _, group := range p.groups {
		w.section(group)
	}
	w.written++
}

func (w *writer) section(data []byte) {
	number := len(w.rows) / rowSize
	w.rows.U64(uint64(w.offset))
	w.rows.U32(len(data))
	w.rows.U32(int(checksum(w.header.Batch, number, data)))
	w.write(data)
}

func (w *writer) write(data []byte) {
	if w.err == nil {
		_, w.err = w.out.Write(data)
	}
	w.offset += int64(len(data))
	if w.err == nil && w.offset-w.flushed > syncBytes {
		w.err, w.flushed = w.file.Sync(), w.offset
	}
}

// finish durably puts the file in its place, once it has every page.
func (w *writer) finish(dir string) error {
	for _, bucket := range w.buckets {
		w.section(bucket)
	}
	trailer := wire.Writer(magic)
	if w.thin {
		var names wire.Writer
		names.Hashes(w.names)
		w.section(names)
		trailer = wire.Writer(thinMagic)
	}
	trailer.U32(w.pages)
	trailer.U32(w.bucketBits)
	trailer.U64(w.multiplier)
	trailer.U32(int(checksum(w.header.Batch, trailerSection, trailer)))
	w.write(w.rows)
	w.write(trailer)
	if w.err == nil {
		w.err = w.out.Flush()
	}
	if w.err != nil {
		return w.err
	}
	if err := w.disk.Install(w.file, pathOf(dir, w.header.Batch)); err != nil || !w.sparing() {
		return err
	}
	return nameSpare(w.disk, dir, w.header.Batch)
}

// close leaves nothing behind of a file that was not finished.
func (w *writer) close() {
	if w.file != nil {
		_ = w.file.Close() // what matters has been synced
		_ = os.Remove(w.file.Name())
	}
}
