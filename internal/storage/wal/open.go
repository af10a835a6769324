package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A Replay is given an entry without its Data. While it runs it may call load,
// and keep the result.
type Replay func(e Entry, load func() ([]byte, error)) error

// Open passes every stored entry to replay and returns the log, ready for
// writing. Committed entries come in the order of their commits, and staged
// entries come after everything that was committed before they were staged.
// It reads the newest segment, and of the other files only their indexes.
//
// Once Open has returned without an error, all that it replayed is durable.
// What it finds on the disk is treated as follows.
//
//	a temporary file                         removed: its write never returned
//	in the newest segment:
//	  a bad commit past the synced length    cut off: its write never returned
//	  a whole commit past that length        kept, and synced
//	  bad or missing bytes before it         ErrDamaged
//	in another file:
//	  a bad header or index, a wrong length  ErrDamaged
//	  a bad entry                            replayed; load and Read give ErrDamaged
//	a segment missing between two others     ErrDamaged
//	the oldest segments missing              accepted: see [Log.KeptFrom]
//	a file with any other name               ignored
//	no files, or an older copy               accepted: only peers can tell
func Open(fs FS, replay Replay) (*Log, error) {
	l := &Log{fs: fs, places: newPlaces()}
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

// KeptFrom returns the batch after the highest that the segment before the oldest had, as of Open,
// or zero if there never was one. If no Prune has gone that far, the segment has been lost.
func (l *Log) KeptFrom() uint64 { return l.keptFrom }

// Skip is the Replay that needs nothing.
func Skip(Entry, func() ([]byte, error)) error { return nil }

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
func (l *Log) load(id fileID, replay Replay) error {
	in, err := id.open(l.fs)
	if err != nil {
		return err
	}
	defer in.Close()
	if id.isSegment() && !slices.ContainsFunc(l.files, (*file).isSegment) {
		l.keptFrom = in.index.batchAfter()
	}
	switch {
	case !id.isSegment():
		return l.loadSealed(in, in.index, replay)
	case id.segment == l.newest.segment:
		return l.loadTail(in, replay)
	}
	next, err := fileID{segment: id.segment + 1}.open(l.fs)
	if err != nil {
		return err
	}
	defer next.Close()
	return l.loadSealed(in, next.index, replay)
}

// loadSealed replays a file that will not grow again, from its index.
func (l *Log) loadSealed(in *opened, x index, replay Replay) error {
	if x.start() != firstEntry(len(in.index)) {
		return in.damaged("it is not the file that was sealed")
	}
	f := &file{fileID: in.fileID}
	err := x.each(func(e Entry, frame extent) error {
		if f.note(e, frame); f.size > in.size {
			return in.damaged("it has %d bytes, fewer than it was sealed with", in.size)
		}
		return replay(e, func() ([]byte, error) { return in.readFrom(in, frame, e.Key, new([]byte)) })
	})
	if err != nil {
		return err
	}
	if f.size < in.size {
		return in.damaged("it was sealed with %d bytes, and has %d", f.size, in.size)
	}
	l.files = append(l.files, f)
	return x.each(func(e Entry, frame extent) error { // only now is its highest batch known
		l.places.note(f, e.Key, frame)
		return nil
	})
}

// loadTail replays the newest segment, up to the first commit that is not whole.
func (l *Log) loadTail(in *opened, replay Replay) error {
	f := newFile(in.fileID, firstEntry(len(in.index)))
	r := bufio.NewReaderSize(io.NewSectionReader(in, f.size, in.size-f.size), int(min(in.size, bufferSize)))
	for {
		entries, err := readCommit(r, in.size-f.size)
		if errors.Is(err, errBadFrame) {
			break
		} else if err != nil {
			return err
		}
		f.add(entries)
		l.places.add(f, entries)
		for _, e := range entries {
			if err := replay(Entry{Batch: e.Batch, Key: e.Key, Tag: e.Tag}, func() ([]byte, error) { return e.Data, nil }); err != nil {
				return err
			}
		}
	}
	if f.size < in.synced {
		return in.damaged("%d bytes were synced, but only %d are intact", in.synced, f.size)
	}
	l.files, l.slot = append(l.files, f), in.slot
	return l.settle(in, f, in.synced)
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
