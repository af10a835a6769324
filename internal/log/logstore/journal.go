package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// A journal has the state of the open batch, but for its full bundles. It is a write-ahead log of
// two kinds of record. Each ends with entries as a plain bundle has them.
//
//	whole  root ‖ u64 batch ‖ u32 full bundles ‖ u16 length ‖ edge before ‖ all the entries after them
//	more   root ‖ the next entries
//
// The root is the whole log's. A whole record makes all earlier ones needless, and there is one at
// least every 256 entries.
type journal struct {
	wal     *wal.Log
	segment uint64 // what the write-ahead log calls a batch
	written int    // to that segment
}

const (
	tagWhole = iota
	tagMore

	// journalSegment is how much a start may have to read, beside one bundle's entries.
	journalSegment = 1 << 20
)

// commit stores b, which adds the given entries to the last commit's unless it is to be whole.
func (j *journal) commit(b *openBatch, whole bool, entries [][]byte) error {
	root, err := b.root()
	if err != nil {
		return err
	}
	record := wal.Entry{Tag: tagMore, Data: root[:]}
	rotate := whole && j.written > journalSegment
	if rotate {
		j.segment, j.written = j.segment+1, 0
	}
	if whole {
		edge := b.before.Marshal()
		record.Data = binary.BigEndian.AppendUint64(record.Data, b.number)
		record.Data = binary.BigEndian.AppendUint32(record.Data, uint32(len(b.pages.slots)))
		record.Data = append(binary.BigEndian.AppendUint16(record.Data, uint16(len(edge))), edge...)
		record.Tag, entries = tagWhole, b.tail.entries
	}
	for _, entry := range entries {
		record.Data = append(binary.BigEndian.AppendUint16(record.Data, uint16(len(entry))), entry...)
	}
	record.Batch, j.written = j.segment, j.written+len(record.Data)
	if err := j.wal.Commit([]wal.Entry{record}); err != nil || !rotate {
		return err
	}
	return j.wal.Prune(j.segment)
}

// replayed is what a journal's records add up to.
type replayed struct {
	journal
	root    mtc.Hash
	found   bool
	number  uint64
	bundles uint32
	before  mtc.Edge
	entries [][]byte
}

func (r *replayed) add(e wal.Entry, load func() ([]byte, error)) error {
	data, err := load()
	if err != nil {
		return err
	}
	r.segment, r.written = e.Batch, r.written+len(data)
	s := cryptobyte.String(data)
	ok := s.CopyBytes(r.root[:])
	if e.Tag == tagWhole {
		var edge cryptobyte.String
		ok = ok && s.ReadUint64(&r.number) && s.ReadUint32(&r.bundles) && s.ReadUint16LengthPrefixed(&edge)
		r.before, err = mtc.ParseEdge(edge)
		r.found, r.entries = true, nil
	}
	for ok && !s.Empty() {
		var entry cryptobyte.String
		ok = s.ReadUint16LengthPrefixed(&entry)
		r.entries = append(r.entries, entry)
	}
	if !ok || err != nil {
		return fmt.Errorf("%w: a record of the open batch is malformed", errCorrupt)
	}
	return nil
}

// recoverOpenBatch returns the journal, and the batch that it has, if any.
func (s *Store) recoverOpenBatch() (*journal, *openBatch, error) {
	dir := filepath.Join(s.dir, openDir)
	var r replayed
	var err error
	if r.wal, err = wal.Open(wal.DirOn(s.config.Disk, dir), r.add); err == nil {
		var b *openBatch
		if b, err = s.reopen(&r); err == nil {
			return &r.journal, b, nil
		}
		_ = r.wal.Close() // Nothing was written.
	}
	if !isDamage(err) && !errors.Is(err, wal.ErrDamaged) {
		return nil, nil, err
	}
	s.log.Error("the open batch is damaged, and will be fetched again", "error", err)
	if err := errors.Join(os.RemoveAll(dir), s.config.Disk.MakeDir(dir, 0o755)); err != nil {
		return nil, nil, err
	}
	j := new(journal)
	j.wal, err = wal.Open(wal.DirOn(s.config.Disk, dir), wal.Skip)
	return j, nil, err
}

// reopen reads the batch's pages, and checks them and the journal's entries against its root.
func (s *Store) reopen(r *replayed) (*openBatch, error) {
	if !r.found || s.record(r.number).holding != holdsNothing {
		return nil, nil
	}
	path, closed := s.growingPath(r.number), s.closedAs(r.number)
	if closed != nil {
		path = s.batchPath(r.number, *closed)
	}
	p, roots := newPages(), []mtc.Hash(nil)
	if r.bundles > 0 {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		if p, roots, err = readPages(f, int(r.bundles)); err != nil {
			return nil, err
		}
	}
	b := newOpenBatch(r.number, r.before, p, roots)
	b.closed = closed
	b.extendTail(r.entries)
	if root, err := b.root(); err != nil || root != r.root {
		return nil, fmt.Errorf("%w: batch %d does not have the root that was stored", errCorrupt, r.number)
	}
	return b, nil
}

// closedAs returns the head under which a Log has staged batch n, or nil. A candidate of an
// earlier format may lie beside it.
func (s *Store) closedAs(n uint64) *mtc.Hash {
	s.mu.RLock()
	heads := slices.Clone(s.staged[n])
	s.mu.RUnlock()
	for _, head := range heads {
		if f, err := os.Open(s.batchPath(n, head)); err == nil {
			grown := isGrown(f)
			if f.Close(); grown {
				return &head
			}
		}
	}
	return nil
}

// removeGrowing removes the files of open batches other than b, which may be nil.
func (s *Store) removeGrowing(b *openBatch) {
	files, _ := os.ReadDir(filepath.Join(s.dir, openDir)) // Failing only wastes space.
	for _, f := range files {
		path := filepath.Join(s.dir, openDir, f.Name())
		if strings.HasPrefix(f.Name(), growingPrefix) && (b == nil || path != s.growingPath(b.number)) {
			s.remove(path)
		}
	}
}
