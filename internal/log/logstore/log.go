package logstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

const growingPrefix = "batch-"

// ErrBehind means that a [Log] lacks entries before those that it was given.
var ErrBehind = errors.New("earlier entries of the open batch are missing")

// A Log adds decided slices to a store's open batch, which is of format 3.
//
// Full bundles go to the file that the batch will have for good. The entries after them go to a
// [journal], whose commit is what makes a slice stored. Neither grows with the number of slices.
// If either is found damaged at the start, the Log is empty, and peers have the entries.
//
// A store has at most one Log. Its methods are safe for concurrent use. After a write has
// failed it refuses all others, until it is opened again.
type Log struct {
	store *Store

	mu      sync.Mutex // held by a write; readers use store.growing
	journal *journal
	file    disk.File // of the open batch, once it has been needed
	builder bundle.Builder
	stopped error
}

// OpenLog returns the store's Log. It reads 48 bytes for each bundle of the open batch.
func (s *Store) OpenLog() (*Log, error) {
	if s.readOnly {
		return nil, errors.New("a snapshot of the log has no open batch")
	}
	j, b, err := s.recoverOpenBatch()
	if err != nil {
		return nil, fmt.Errorf("the open batch in %s: %w", s.dir, err)
	}
	s.showOnly(b)
	s.growing.Store(b)
	s.removeGrowing(b)
	return &Log{store: s, journal: j}, nil
}

// Head returns the newest batch that the Log has, and the whole log as of its last entry.
// ok is false if it has none.
func (l *Log) Head() (batch uint64, log mtc.Subtree, ok bool) {
	b := l.store.growing.Load()
	if b == nil {
		return 0, log, false
	}
	root, err := b.root()
	return b.number, mtc.Subtree{End: b.size(), Hash: root}, err == nil
}

// Prove is [Store.ProveIn].
func (l *Log) Prove(index, size uint64) (entry []byte, proof []mtc.Hash, err error) {
	return l.store.ProveIn(index, size)
}

// Append durably adds the entries with which a batch reaches the frontier after. It skips those
// that it has, and all of a batch that is closed here. A later batch takes the place of the open one.
// It stores nothing unless the log then has the frontier's root.
func (l *Log) Append(batch uint64, after mtc.Frontier, entries [][]byte) error {
	return l.add(batch, after, nil, entries)
}

// AppendBundles is Append for full bundles, which the caller has checked against their hashes.
// The first must start where the batch ends here.
func (l *Log) AppendBundles(batch uint64, after mtc.Frontier, bundles []bundle.Bundle) error {
	return l.add(batch, after, bundles, nil)
}

func (l *Log) add(batch uint64, after mtc.Frontier, bundles []bundle.Bundle, entries [][]byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	count := uint64(len(bundles)*bundle.Width + len(entries))
	if l.stopped != nil || count == 0 || l.isPast(batch) {
		return l.stopped
	}
	b := l.store.growing.Load()
	fresh := b == nil || b.number != batch
	if fresh {
		b = newOpenBatch(batch, after.Before(), newPages(), nil)
	}
	first := after.Size() - count
	switch {
	case count > after.Size()-after.Start():
		return fmt.Errorf("batch %d has %d entries, and was given %d", batch, after.Size()-after.Start(), count)
	case slices.ContainsFunc(entries, func(e []byte) bool { return len(e) > mtc.MaxEntrySize }):
		return fmt.Errorf("an entry of batch %d is larger than %d bytes", batch, mtc.MaxEntrySize)
	case first > b.size():
		return fmt.Errorf("%w: batch %d ends at %d here, and they start at %d", ErrBehind, batch, b.size(), first)
	case after.Size() <= b.size():
		return l.checkRoot(after)
	case len(bundles) > 0 && (first != b.size() || first != b.tailStart()):
		return fmt.Errorf("batch %d ends at %d here, and its next bundles start at %d", batch, b.size(), first)
	}
	if err := l.extend(b, fresh, after, bundles, entries[b.size()-first:]); err != nil {
		l.stopped = fmt.Errorf("adding to batch %d: %w", batch, err)
	}
	return l.stopped
}

// isPast reports whether the store needs no more of a batch from the Log.
func (l *Log) isPast(batch uint64) bool {
	b := l.store.growing.Load()
	return b != nil && (batch < b.number || batch == b.number && b.closed != nil) || l.store.record(batch).holding != holdsNothing
}

// checkRoot compares a frontier with what is stored already.
func (l *Log) checkRoot(f mtc.Frontier) error {
	log, err := l.store.Nodes().Subtree(0, f.Size())
	if err == nil && log.Hash != f.Root() {
		return fmt.Errorf("%w: the open batch has another root at size %d", ErrConflict, f.Size())
	}
	if errors.Is(err, ErrNotYet) { // a damaged bundle, which changes no later root
		return nil
	}
	return err
}

func (l *Log) extend(old *openBatch, fresh bool, after mtc.Frontier, bundles []bundle.Bundle, entries [][]byte) (err error) {
	if fresh {
		l.closeFile()
	}
	b := *old
	for tail := b.tail.entries; len(tail)+len(entries) >= bundle.Width; tail = nil {
		room := bundle.Width - len(tail)
		bundles, entries = append(bundles, l.builder.Encode(slices.Concat(tail, entries[:room]))), entries[room:]
	}
	for _, full := range bundles {
		if b.pages, err = l.write(&b, full); err != nil {
			return err
		}
		b.part = b.part.Append(full.Hash)
		b.clearTail()
	}
	b.extendTail(entries)
	if root, err := b.root(); err != nil || root != after.Root() {
		return fmt.Errorf("%w: the entries do not give the slice's root", cmp.Or(err, ErrConflict))
	}
	grew := len(b.pages.slots) > len(old.pages.slots)
	if grew {
		err = l.file.Sync()
	}
	if err == nil {
		err = l.journal.commit(&b, fresh || grew, entries)
	}
	if err != nil {
		return err
	}
	if l.store.growing.Store(&b); fresh {
		l.store.removeGrowing(&b)
	}
	return nil
}

// write adds a bundle to b's file, unsynced.
func (l *Log) write(b *openBatch, next bundle.Bundle) (_ pages, err error) {
	if err := l.openFile(b); err != nil {
		return pages{}, err
	}
	return b.pages.add(l.file, next)
}

func (l *Log) openFile(b *openBatch) (err error) {
	d, path := l.store.config.Disk, l.store.growingPath(b.number)
	switch {
	case l.file != nil:
		return nil
	case len(b.pages.slots) > 0:
		l.file, err = d.Open(path, os.O_RDWR, 0)
		return err
	}
	if l.file, err = d.Open(path, os.O_RDWR|os.O_CREATE, 0o644); err != nil {
		return err
	}
	if _, err := l.file.WriteAt([]byte(grownHeading), 0); err != nil {
		return err
	}
	return d.SyncDir(filepath.Dir(path))
}

// Close does for the open batch what [Store.Stage] and [Store.KeepEdge] do, given its window and the
// edge before it. It writes at most one bundle, whatever the batch's size. Calling it again is safe.
func (l *Log) Close(w *window.Window, before mtc.Edge) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped != nil {
		return l.stopped
	}
	if before.Size != coverOf(w, w.Number).From || w.Format != window.Format3 {
		return fmt.Errorf("closing batch %d: its window does not follow a log of %d entries in format 3", w.Number, before.Size)
	}
	if w.Head().Size() > 0 && !l.isPast(w.Number) {
		b := l.store.growing.Load()
		if b == nil || b.number != w.Number || b.size() < w.Size {
			return fmt.Errorf("closing batch %d: %w", w.Number, ErrBehind)
		}
		if root, _ := b.root(); root != w.Root {
			return fmt.Errorf("closing batch %d: %w: its window has another root", w.Number, ErrConflict)
		}
		if err := l.install(b, w.Head().Hash); err != nil {
			l.stopped = fmt.Errorf("closing batch %d: %w", w.Number, err)
			return l.stopped
		}
	}
	return l.store.KeepEdge(w.Number, before)
}

// install finishes b's file, and makes it a staged batch.
func (l *Log) install(b *openBatch, head mtc.Hash) error {
	if err := l.finishFile(b); err != nil {
		return err
	}
	s, closed := l.store, *b
	closed.closed = &head
	s.growing.Store(&closed)
	defer l.closeFile()
	defer s.lockWriter(b.number)()
	if s.hasFile(b.number, head) { // The follower was quicker.
		return nil
	}
	if err := s.config.Disk.Install(l.file, s.batchPath(b.number, head)); err != nil {
		return err
	}
	return s.installed(b.number, head, holdsEntries)
}

func (l *Log) finishFile(b *openBatch) error {
	if err := l.openFile(b); err != nil {
		return err
	}
	if len(b.tail.entries) == 0 {
		return l.file.Truncate(b.pages.end)
	}
	last := l.builder.Encode(b.tail.entries)
	p, err := b.pages.add(l.file, last)
	if err != nil {
		return err
	}
	leaves := bundle.Outline{Last: last.Leaves}.Marshal()
	if _, err := l.file.WriteAt(leaves, p.end); err != nil {
		return err
	}
	return l.file.Truncate(p.end + int64(len(leaves)))
}

func (l *Log) closeFile() {
	if l.file != nil {
		l.file.Close() // All that matters of it is synced.
		l.file = nil
	}
}

// Release closes the Log's files. What it has stored stays.
func (l *Log) Release() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closeFile()
	l.stopped = cmp.Or(l.stopped, errors.New("the open batch has been released"))
	return l.journal.wal.Close()
}
