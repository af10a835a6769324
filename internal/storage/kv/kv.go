// Package kv is an ordered map on disk, whose memory does not grow with its keys. It is Pebble,
// behind a file system that keeps a failing disk from ending the process: see fs.go.
package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
)

const (
	// usualMemory is two thirds cache, and two tables that are being written.
	usualMemory   = 96 << 20
	maxOpenFiles  = 128
	formatVersion = pebble.FormatWALSyncChunks
	// reopenPause is the least time between two tries at a failing disk.
	reopenPause = time.Second
)

// A DB is safe for concurrent use. A file that has gone bad is made good from its twin. Failing that, it gives
// [wal.ErrDamaged], except that damage to the last writes before a power failure can look like an older copy.
// Keys that begin with two bytes 0xff are its own.
type DB struct {
	disk   disk.Disk
	dir    string
	memory int // zero: the usual
	// salvaging has it opened in spite of whatever damage can be made good, or loses only some keys.
	salvaging bool
	mended    func(damage error) // or nil

	mu       sync.RWMutex // held shared by each call
	pebble   *pebble.DB   // nil if it could not be opened again
	fs       *guard
	down     error // why it is nil
	reopened time.Time
	suspect  bool   // Damage was met, so each opening compares the tables with their twins too.
	hopeless *guard // has met damage that no twin makes good

	committing sync.Mutex // is taken before mu
	lastCommit []byte     // the key of the last since the opening
}

// A Batch is changes that take effect together, in order. The zero value is empty. It copies what it is given.
type Batch struct{ b pebble.Batch }

// Reset empties a batch, and keeps its memory unless that is unusually much.
func (b *Batch) Reset() { b.b.Reset() }

// Set gives a key a value. Like the next three, it cannot fail in a batch that has no index.
func (b *Batch) Set(key, value []byte) { _ = b.b.Set(key, value, nil) }

// Append adds bytes to the end of a key's value.
func (b *Batch) Append(key, more []byte) { _ = b.b.Merge(key, more, nil) }

// Delete removes a key.
func (b *Batch) Delete(key []byte) { _ = b.b.Delete(key, nil) }

// DeleteRange removes the keys from one, and before another.
func (b *Batch) DeleteRange(from, end []byte) { _ = b.b.DeleteRange(from, end, nil) }

// Open opens the map in a directory, and makes that if it is missing. The caller keeps other processes out.
// It works on a full disk, for reading. Files with names that are not Pebble's are left alone.
// mended, which may be nil, is told of each file that is made good. It must not call the DB.
func Open(d disk.Disk, dir string, mended func(damage error)) (*DB, error) {
	return OpenSized(d, dir, usualMemory, mended)
}

// OpenSized is [Open] for a map that may take about so many bytes of memory.
func OpenSized(d disk.Disk, dir string, memory int, mended func(damage error)) (*DB, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil { // Pebble syncs its name.
		return nil, err
	}
	db := &DB{disk: d, dir: dir, memory: memory, mended: mended}
	if db.open(nil); errors.Is(db.down, wal.ErrDamaged) {
		db.suspect = true
		db.open(nil)
	}
	if db.down != nil {
		return nil, db.down
	}
	return db, nil
}

// open takes the disk to have failed already, if it is given a reason.
func (db *DB) open(failure error) {
	db.fs = newGuard(db.disk, failure)
	names, err := db.fs.List(db.dir)
	if names = db.fs.dropStaleTwins(db.dir, names); err == nil {
		err = checkTwins(db.dir, names, db.suspect, func(name string, data []byte) error {
			if db.mended != nil {
				db.mended(lacking(name))
			}
			return db.fs.restore(db.dir, names, name, data)
		})
	}
	if db.fs.failure() == nil && err == nil {
		tidy(db.disk, db.dir, names)
	}
	if db.salvaging {
		db.fs.disguise(names)
	}
	if db.pebble, db.down, db.lastCommit = nil, err, nil; err != nil {
		return
	}
	memory := int64(cmp.Or(db.memory, usualMemory))
	o := &pebble.Options{
		// Without its manifest's marker, Pebble would make a new map, and delete these files.
		ErrorIfNotExists:        slices.ContainsFunc(names, holdsKeys),
		DisableConsistencyCheck: db.salvaging, DisableTableStats: db.salvaging,

		FS: db.fs, Cleaner: remover{}, Logger: logger{}, FormatMajorVersion: formatVersion,
		CacheSize: memory, MemTableSize: uint64(memory / 6), MaxOpenFiles: maxOpenFiles,
		// A write would wait for ever if damage stopped the compactions.
		L0StopWritesThreshold: math.MaxInt32,
		EventListener:         &pebble.EventListener{DataCorruption: func(c pebble.DataCorruptionInfo) { db.fs.fail(damaged(c.Details)) }},
	}
	o.DisableAutomaticCompactions = failure != nil // They would go to memory.
	o.Levels[0].FilterPolicy, o.TargetFileSizes[0] = bloom.FilterPolicy(10), memory/6
	db.pebble, db.down = pebble.Open(db.dir, o)
	if db.down != nil && !errors.As(db.down, new(*os.PathError)) || errors.Is(db.down, os.ErrNotExist) {
		db.down = damaged(db.down)
	}
	if db.down == nil && hasGap(db.pebble) {
		_ = db.pebble.Close() // It is given up.
		db.pebble, db.down = nil, damaged(errGap)
	}
}

func isTable(name string) bool { return filepath.Ext(name) == ".sst" }

func holdsKeys(name string) bool { return isTable(name) || filepath.Ext(name) == ".log" }

// logger drops Pebble's chatter. What is fatal is a broken invariant of its own.
type logger struct{}

func (logger) Infof(string, ...any)              {}
func (logger) Errorf(string, ...any)             {}
func (logger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

func damaged(cause error) error { return fmt.Errorf("%w: %w", wal.ErrDamaged, cause) }

// use calls f again, if it has met damage that could be made good.
func (db *DB) use(f func() error) error {
	fs, err := db.try(f)
	if (errors.Is(err, wal.ErrDamaged) || isUnreadable(err)) && fs != nil && db.mend(fs, err) {
		_, err = db.try(f)
	}
	return err
}

// isUnreadable reports whether a file is gone, is cut short or has a bad sector. That may pass, so only its twin can make it damage.
func isUnreadable(err error) bool {
	return errors.Is(err, os.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}

// try also returns the guard on which f ran, unless that is past mending.
func (db *DB) try(f func() error) (fs *guard, err error) {
	db.mu.RLock()
	defer db.mu.RUnlock()
	if db.down != nil {
		return nil, db.down
	}
	if err = f(); err != nil && pebble.IsCorruptionError(err) {
		err = damaged(err)
	}
	if db.fs == db.hopeless || errors.Is(db.fs.failure(), errors.ErrUnsupported) {
		return nil, err
	}
	return db.fs, err
}

// mend reports whether the map has been opened again since damage was met on a guard.
func (db *DB) mend(fs *guard, damage error) bool {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.fs != fs || db.down != nil || db.hopeless == fs {
		return db.fs != fs
	}
	fs.fail(damage) // so the files stand still
	names, _ := fs.List(db.dir)
	found := errors.New("a twin can make a file good")
	if err := checkTwins(db.dir, names, true, func(string, []byte) error { return found }); !errors.Is(err, found) {
		db.hopeless = fs
		return false
	}
	db.suspect = true
	db.restart()
	return true
}

// Get returns nil if the key is absent. It may show a batch whose Commit has not returned, or has failed.
func (db *DB) Get(key []byte) (value []byte, err error) {
	err = db.use(func() error {
		found, release, err := db.pebble.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		value = append([]byte{}, found...)
		return release.Close()
	})
	return value, err
}

// Scan visits the keys from one, and before another, in order until visit returns false. Nil is no bound.
// visit may keep what it is given, and must not call the DB.
func (db *DB) Scan(from, end []byte, visit func(key, value []byte) bool) error {
	if end == nil {
		end = commitKeys
	}
	return db.use(func() error {
		it, err := db.pebble.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: end})
		if err != nil {
			return err
		}
		next := bytes.Clone(from)
		for ok := it.First(); ok && visit(bytes.Clone(it.Key()), bytes.Clone(it.Value())); ok = it.Next() {
			next = append(append(next[:0], it.Key()...), 0)
		}
		from = next // where a second call goes on
		return it.Close()
	})
}

// Commit is atomic, and durable if it returns nil. A batch that fails may or may not be stored. Later ones
// fail for about a second, and then work again if the disk does.
func (db *DB) Commit(b *Batch) error {
	db.committing.Lock()
	defer db.committing.Unlock()
	failure := func() error { return db.fs.failure() }
	if db.use(failure) != nil {
		db.reopen()
	}
	fs, err := db.try(func() error { // only once, for an append would be made twice
		if err := failure(); err != nil {
			return err
		}
		own := db.pebble.NewBatch() // Pebble takes each only once.
		return cmp.Or(own.Apply(&b.b, nil), db.link(own), own.Commit(pebble.Sync), own.Close(), failure())
	})
	if errors.Is(err, wal.ErrDamaged) && fs != nil && db.mend(fs, err) {
		return errors.New("a damaged file was made good during the write")
	}
	return err
}

// Freeze gives up on a damaged map. Its files stand still from now on, and it can still be read.
func (db *DB) Freeze() {
	db.mu.Lock()
	defer db.mu.Unlock()
	db.fs.fail(wal.ErrDamaged)
	db.hopeless = db.fs
}

// reopen starts again from the disk, as after a crash at its failure.
func (db *DB) reopen() {
	db.mu.Lock()
	defer db.mu.Unlock()
	err := cmp.Or(db.down, db.fs.failure())
	if err == nil || errors.Is(err, os.ErrClosed) || errors.Is(err, wal.ErrDamaged) || time.Since(db.reopened) < reopenPause {
		return
	}
	db.restart()
}

func (db *DB) restart() {
	if db.pebble != nil {
		_ = db.pebble.Close() // It has failed already.
	}
	db.open(nil)
	db.reopened = time.Now()
}

// Close waits for the calls in progress, and refuses later ones.
func (db *DB) Close() (err error) {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.pebble != nil {
		err = db.pebble.Close()
	}
	db.pebble, db.down = nil, os.ErrClosed
	return err
}

// OpenSnapshot opens a map for reading, and changes nothing, so another process may have it open.
// A call fails once that one has removed a file that it needs.
func OpenSnapshot(dir string) (*DB, error) {
	db := &DB{dir: dir}
	if db.open(errors.ErrUnsupported); db.down != nil {
		return nil, db.down
	}
	return db, nil
}

// Check reads the whole map in a directory. It changes nothing, so another process may have that open.
func Check(dir string) (err error) {
	for range 3 { // That one may remove a file meanwhile.
		var mended error
		db := &DB{dir: dir, mended: func(damage error) { mended = damage }}
		db.open(errors.ErrUnsupported)
		if err = errors.Join(mended, db.Scan(nil, nil, func(_, _ []byte) bool { return true }), db.Close()); err == nil {
			break
		}
	}
	return err
}

// Peek is [DB.Get] for a map that is not open. It changes nothing, and costs an opening.
func Peek(dir string, key []byte) ([]byte, error) {
	db := &DB{dir: dir}
	defer db.Close()
	db.open(errors.ErrUnsupported)
	return db.Get(key)
}
