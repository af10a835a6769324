package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strings"
)

// Open passes every stored entry to replay and returns the log, ready for
// writing. Committed entries come in the order of their commits, and staged
// entries come after everything that was committed before they were staged.
// An entry's Data is replay's to keep.
//
// Once Open has returned without an error, all that it replayed is durable.
// What it finds on the disk is treated as follows.
//
//	a temporary file                      removed: its write never returned
//	a bad commit past the synced length   cut off: its write never returned
//	a whole commit past that length       kept, and synced
//	bad or missing bytes before it        ErrDamaged
//	a segment missing between two others  ErrDamaged
//	a file with any other name            ignored
//	no files, or an older copy            accepted: only peers can tell
func Open(fs FS, replay func(Entry) error) (*Log, error) {
	l := &Log{fs: fs}
	ids, err := l.list()
	if err != nil {
		return nil, fmt.Errorf("wal: %w", err)
	}
	for _, id := range ids {
		if err := l.load(id, replay); err != nil {
			return nil, fmt.Errorf("wal: %w", err)
		}
	}
	return l, nil
}

// list returns the log's files in order, having made their names durable.
func (l *Log) list() ([]fileID, error) {
	names, err := l.fs.List()
	if err != nil {
		return nil, err
	}
	var ids []fileID
	for _, name := range names {
		base, temporary := strings.CutSuffix(name, tempSuffix)
		id, ok := parseName(base)
		switch {
		case !ok:
		case temporary:
			if err := l.fs.Remove(name); err != nil {
				return nil, err
			}
		case l.newest.segment != 0 && id.segment != l.newest.segment &&
			id != (fileID{segment: l.newest.segment + 1}):
			return nil, fileID{segment: l.newest.segment + 1}.damaged("missing")
		default:
			ids = append(ids, id)
			l.newest.stage = max(l.newest.stage, id.stage)
			if id.isSegment() {
				l.newest.segment = id.segment
			}
		}
	}
	if len(ids) > 0 && ids[len(ids)-1].segment > l.newest.segment {
		return nil, fileID{segment: ids[len(ids)-1].segment}.damaged("missing")
	}
	return ids, l.fs.Sync()
}

// load replays one file and adds it to the log.
func (l *Log) load(id fileID, replay func(Entry) error) error {
	in, err := l.fs.Open(id.name())
	if err != nil {
		return err
	}
	defer in.Close()
	size, err := in.Size()
	if err != nil {
		return err
	}
	r := bufio.NewReaderSize(io.NewSectionReader(in, 0, size), int(min(size, bufferSize)))
	header := make([]byte, headerSize)
	if err := readFull(r, header); err != nil && !errors.Is(err, errBadFrame) {
		return err
	}
	synced, slot, ok := parseHeader(header)
	if !ok {
		return id.damaged("bad header, or written by a later release")
	}
	isTail := id == fileID{segment: l.newest.segment}
	if !isTail {
		synced = max(synced, size)
	}

	f := newFile(id)
	if err := f.replay(r, size, replay); err != nil {
		return err
	}
	if f.size < synced {
		return id.damaged("%d bytes were synced, but only %d are intact", synced, f.size)
	}
	l.files = append(l.files, f)
	if !isTail {
		return nil
	}
	l.slot = slot
	return l.settle(in, f, synced)
}

// replay reads commits from r, up to the first that is not whole.
func (f *file) replay(r io.Reader, size int64, replay func(Entry) error) error {
	for {
		entries, err := readCommit(r, size-f.size)
		if errors.Is(err, errBadFrame) {
			return nil
		} else if err != nil {
			return err
		}
		f.add(entries)
		for _, e := range entries {
			if err := replay(e); err != nil {
				return err
			}
		}
	}
}

// settle makes what was read of the newest segment durable, and drops the rest.
func (l *Log) settle(out File, f *file, synced int64) error {
	// After a failed sync, Linux serves the lost pages from its cache and
	// reports success for the next sync. Only writing them again stores them.
	for _, x := range []extent{{0, int64(headerSize)}, {synced, f.size - synced}} {
		if _, err := io.Copy(io.NewOffsetWriter(out, x.offset), io.NewSectionReader(out, x.offset, x.size)); err != nil {
			return err
		}
	}
	if err := out.Truncate(f.size); err != nil {
		return err
	}
	if err := out.Sync(); err != nil {
		return err
	}
	l.tail = f
	return l.mark(out, f.size)
}
