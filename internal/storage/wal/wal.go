// Package wal keeps an operator's working data: a write-ahead log of opaque
// entries that are listed at every start, read back by key, and dropped by
// batch number.
//
// A write is atomic, and durable once it has returned without an error. One
// that returned an error may or may not be replayed later, so the log then
// refuses all writes until it is opened again. Data that was synced and has
// since gone bad is reported as [ErrDamaged] when it is read, never as absent.
//
// The package starts no goroutine and reads no clock, so it runs unchanged in
// a deterministic simulation.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/internal/storage/mark"
	"github.com/lantern-trust/lantern/mtc"
)

var (
	// ErrDamaged means that data which was once synced is bad or missing.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrNotFound means that no entry has the key.
	ErrNotFound = errors.New("wal: no such entry")

	errClosed = errors.New("the log is closed")
)

// segmentSize bounds what Open must read of the newest segment, and the index
// that a commit must write when it starts the next.
const segmentSize = 64 << 20

// An Entry is the unit of storage.
type Entry struct {
	Batch uint64   // decides when Prune may drop it
	Key   mtc.Hash // for Read; zero if the entry is only replayed
	Tag   uint8    // tells a replay whether it needs Data
	Data  []byte
}

// A Log is an open write-ahead log, safe for concurrent use.
type Log struct {
	// LeastSegment is the size below which a segment goes on into later batches, for a log whose
	// batches are short. It may be set before the first Commit.
	LeastSegment int64

	fs       FS
	readers  readers
	keptFrom uint64

	// busy is held shared by every write, so that Close can wait for them.
	busy sync.RWMutex
	// pruning orders removals, which must not leave a gap among the segments.
	pruning sync.Mutex

	// appending is held for the whole of a Commit.
	appending sync.Mutex
	tail      *file // the newest segment, if any
	slot      int   // of its newest mark

	// mu guards what follows and the files' fields. It is never held during I/O.
	mu      sync.RWMutex
	files   []*file // in order of name
	places  places
	newest  fileID // the highest segment and stage numbers in use
	stopped error  // why writes are refused
}

// Commit appends entries and syncs them. It does not keep their Data.
func (l *Log) Commit(entries []Entry) error {
	l.appending.Lock()
	defer l.appending.Unlock()
	return l.write(func() error {
		if len(entries) == 0 {
			return nil
		}
		// Each batch starts a segment, so that Prune can drop whole files.
		if l.tail == nil || l.tail.size >= segmentSize ||
			l.tail.size >= l.LeastSegment && slices.ContainsFunc(entries, func(e Entry) bool { return e.Batch > l.tail.high }) {
			return l.rotate(entries)
		}
		return l.append(entries)
	})
}

func (l *Log) rotate(entries []Entry) error {
	sealed := newIndex(0)
	if l.tail != nil {
		sealed, l.tail.index = l.tail.index, nil
	}
	f := newFile(fileID{segment: l.newest.segment + 1}, firstEntry(len(sealed)))
	f.add(entries)
	if err := f.create(l.fs, sealed, entries); err != nil {
		return err
	}
	l.tail, f.index = f, append(sealed[:0], f.index...) // It will grow as large.
	l.insert(f, entries)
	return nil
}

func (l *Log) append(entries []Entry) error {
	out, err := l.fs.Open(l.tail.name())
	if err != nil {
		return err
	}
	defer out.Close()
	if err = writeCommit(out, l.tail.size, entries); err == nil {
		err = out.Sync()
	}
	if err != nil {
		_ = out.Truncate(l.tail.size) // gives the space back early; Open copes otherwise
		return err
	}
	l.mu.Lock()
	l.tail.add(entries)
	l.places.add(l.tail, entries)
	l.mu.Unlock()
	return l.mark(out, l.tail.size)
}

// mark records that length bytes of the tail have been synced.
func (l *Log) mark(out File, length int64) error {
	l.slot = 1 - l.slot
	_, err := out.WriteAt(mark.Encode(length), int64(markOffset(l.slot)))
	return err
}

// Stage is Commit for large entries whose order does not matter. It writes
// them to a file of their own, so that a concurrent Commit does not wait.
func (l *Log) Stage(entries []Entry) error {
	return l.write(func() error {
		if len(entries) == 0 {
			return nil
		}
		l.mu.Lock()
		l.newest.stage++
		id := l.newest
		l.mu.Unlock()
		f := newFile(id, firstEntry(startSize+len(entries)*lineSize))
		f.add(entries)
		if err := f.create(l.fs, f.index, entries); err != nil {
			return err
		}
		f.index = nil
		l.insert(f, entries)
		return nil
	})
}

// insert adds a file that has just been created with the given entries.
func (l *Log) insert(f *file, entries []Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.places.add(f, entries)
	i, _ := slices.BinarySearchFunc(l.files, f, func(a, b *file) int { return a.compare(b.fileID) })
	l.files = slices.Insert(l.files, i, f)
	if f.isSegment() {
		l.newest.segment = f.segment
	}
}

// Read returns the data of the entry with the given key: of several, the one
// that would be replayed last. It still works after a write has failed.
func (l *Log) Read(key mtc.Hash) ([]byte, error) { return l.ReadInto(new([]byte), key) }

// ReadInto is [Log.Read] into a buffer, which it grows as needed.
func (l *Log) ReadInto(buffer *[]byte, key mtc.Hash) ([]byte, error) {
	return l.read(key, buffer, func() (*file, extent) { return l.find(key) })
}

func (l *Log) read(key mtc.Hash, buffer *[]byte, find func() (*file, extent)) (data []byte, _ error) {
	f, x := find()
	for f != nil {
		err := l.readers.with(l.fs, f.fileID, func(in File) (err error) {
			data, err = f.readFrom(in, x, key, buffer)
			return err
		})
		if err == nil {
			return data, nil
		}
		tried := f
		if f, x = find(); f == tried { // otherwise it was pruned meanwhile
			return nil, fmt.Errorf("wal: %w", err)
		}
	}
	return nil, ErrNotFound
}

func (l *Log) find(key mtc.Hash) (*file, extent) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.places.find(key)
}

// Prune drops files whose entries all have a Batch less than below. It drops
// segments oldest first and keeps the newest, so such entries may be replayed
// for some time yet.
func (l *Log) Prune(below uint64) error {
	l.pruning.Lock()
	defer l.pruning.Unlock()
	defer l.readers.drop(false)
	return l.write(func() error {
		for _, f := range l.forget(below) {
			if err := l.fs.Remove(f.name()); err != nil {
				return err
			}
			if err := l.fs.Sync(); err != nil {
				return err
			}
		}
		return nil
	})
}

// forget takes the files that Prune may drop out of the index.
func (l *Log) forget(below uint64) (dropped []*file) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var kept []*file
	keptSegment := false
	for _, f := range l.files {
		if f.high >= below || f.isSegment() && (keptSegment || f.segment == l.newest.segment) {
			kept = append(kept, f)
			keptSegment = keptSegment || f.isSegment()
		} else {
			dropped = append(dropped, f)
		}
	}
	l.files = kept
	l.places.forget(dropped)
	return dropped
}

// Close waits for the writes in progress and refuses later ones. It returns
// the error that stopped the log, if one did.
func (l *Log) Close() error {
	l.busy.Lock()
	defer l.busy.Unlock()
	l.readers.drop(true)
	if err := l.stop(errClosed); !errors.Is(err, errClosed) {
		return fmt.Errorf("wal: %w", err)
	}
	return nil
}

// write runs op unless the log has stopped, and stops the log if op fails.
func (l *Log) write(op func() error) error {
	l.busy.RLock()
	defer l.busy.RUnlock()
	err := l.stop(nil)
	if err == nil {
		err = op()
	}
	if err != nil {
		return fmt.Errorf("wal: %w", l.stop(err))
	}
	return nil
}

// stop records a reason to refuse writes, and returns the first, if any.
func (l *Log) stop(reason error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stopped = cmp.Or(l.stopped, reason)
	return l.stopped
}
