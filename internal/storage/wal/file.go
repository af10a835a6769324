package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/lantern-trust/lantern/mtc"
)

const (
	nameFormat = "%012d-%012d.wal"
	tempSuffix = ".tmp"
)

// A fileID names a file. Segments, which Commit appends to, are numbered from
// 1 without gaps and have stage 0. A staged file takes the number of the
// segment that was newest at the time, so that it sorts after that segment.
type fileID struct{ segment, stage uint64 }

func (id fileID) name() string    { return fmt.Sprintf(nameFormat, id.segment, id.stage) }
func (id fileID) isSegment() bool { return id.stage == 0 }

func (id fileID) compare(other fileID) int {
	return cmp.Or(cmp.Compare(id.segment, other.segment), cmp.Compare(id.stage, other.stage))
}

func parseName(name string) (id fileID, ok bool) {
	_, err := fmt.Sscanf(name, "%d-%d.wal", &id.segment, &id.stage)
	return id, err == nil && id.name() == name
}

// A file describes the synced contents of one file.
type file struct {
	fileID
	size   int64
	high   uint64 // the highest Batch of its entries
	table  *table // that has its keys, if any
	number uint16 // among that table's files
	index  index  // of the newest segment only, for the next to begin with
}

// An extent locates a frame.
type extent struct{ offset, size int64 }

func newFile(id fileID, start int64) *file {
	return &file{fileID: id, size: start, index: newIndex(start)}
}

// add accounts for entries written at the file's end.
func (f *file) add(entries []Entry) {
	for _, e := range entries {
		f.index = e.appendLine(f.index)
		f.note(e, extent{f.size, e.encodedSize()})
	}
}

func (f *file) note(e Entry, x extent) {
	f.size, f.high = x.offset+x.size, max(f.high, e.Batch)
}

// create writes a file that begins with front and has the entries of f, durably.
// It appears whole or not at all.
func (f *file) create(fs FS, front index, entries []Entry) error {
	temp := f.name() + tempSuffix
	out, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if err := errors.Join(f.fill(out, front, entries), out.Close()); err != nil {
		_ = fs.Remove(temp) // gives the space back early; Open removes it otherwise
		return err
	}
	if err := fs.Rename(temp, f.name()); err != nil {
		return err
	}
	return fs.Sync()
}

func (f *file) fill(out File, front index, entries []Entry) error {
	if _, err := out.WriteAt(encodeHeader(f.size), 0); err != nil {
		return err
	}
	if err := writeCommit(out, int64(headerSize), slices.Concat([]Entry{{Data: front}}, entries)); err != nil {
		return err
	}
	return out.Sync()
}

// readFrom returns the data of the frame at x, which must have the given key. The data is in buffer, which grows as needed.
func (id fileID) readFrom(in File, x extent, key mtc.Hash, buffer *[]byte) ([]byte, error) {
	var e Entry
	*buffer = slices.Grow((*buffer)[:0], int(x.size))
	frame := (*buffer)[:x.size:x.size]
	err := readFull(io.NewSectionReader(in, x.offset, x.size), frame)
	if err == nil {
		e, err = parseFrame(frame)
	}
	if errors.Is(err, errBadFrame) || err == nil && e.Key != key {
		return nil, id.damaged("bad entry at byte %d", x.offset)
	}
	return e.Data, err
}

func (id fileID) damaged(format string, args ...any) error {
	return fmt.Errorf("%w: file %s: %s", ErrDamaged, id.name(), fmt.Sprintf(format, args...))
}
