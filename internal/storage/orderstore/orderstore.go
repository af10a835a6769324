// Package orderstore keeps one operator's ACME orders. Its memory does not grow with their number.
// A commit writes only what has changed, and an order that has its entry shrinks to what the log lacks.
package orderstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/kv"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// damagedSuffix ends the name of a folder that was set aside.
const damagedSuffix = ".damaged"

// roomyMemory keeps five seconds of writes out of the tables, at 1,500 orders a second. Most of
// what is written is unsent requests, which are gone by then.
const roomyMemory = 384 << 20

// ErrUnsalvaged means that a store is damaged, and what is left of it could not be copied. It may be opened again.
var ErrUnsalvaged = errors.New("they are damaged, and cannot be copied")

// Options are a store's surroundings.
type Options struct {
	Disk   disk.Disk // may be nil
	Dir    string
	Period time.Duration // of the policy
	// Roomy lets the store take roomyMemory. It then writes about half as much under load, and takes a second to open.
	Roomy bool
	// Salvaged, which may be nil, is called once a damaged folder is no longer read, and before any order can seem absent for that.
	Salvaged func()
	// Entered returns an order of a batch as the log has it, or [order.ErrUnknown], or [order.ErrUnsure].
	Entered func(id mtc.Hash, batch uint64) (*order.Order, error)
	// HasEntry reports whether Entered would find an order with the hash of that key.
	HasEntry func(batch uint64, id, key mtc.Hash) bool
	// Spared, which may be nil, returns a batch before which no order is pruned for now.
	Spared func() uint64
	// Begin, which may be nil, is given the stored commit numbers before any call of Resume. After damage, both begin again.
	Begin func(order.Commits)
	// Resume, which may be nil, is shown each order with an unsent request, and says whether Open is to return it.
	Resume func(*order.Order) bool
	Logger *slog.Logger
}

// A Store shows only what is on disk. One goroutine may write to it while any number read.
type Store struct {
	Options
	db      atomic.Pointer[kv.DB]
	shelves atomic.Pointer[[]shelf] // that may have orders, oldest first
	damage  atomic.Pointer[error]   // that was met, until the folder has been set aside
	sieve   atomic.Pointer[sieve]
	cache   cache

	complaints rate.Sometimes

	// These belong to the writer.
	placed   uint64 // how many orders were ever listed
	commits  []byte // as they were last stored
	shrinker shrinker
	batch    kv.Batch // of the one draft
}

// Open opens a store, or sets it aside if it is damaged. It also returns the orders that have an unsent request.
func Open(o Options) (*Store, []*order.Order, error) {
	s := &Store{Options: o, complaints: rate.Sometimes{Interval: time.Minute}}
	unsent, err := s.open()
	if errors.Is(err, wal.ErrDamaged) {
		s.Close()
		if unsent, err = s.setAside(err); err != nil {
			err = fmt.Errorf("%w: %w", ErrUnsalvaged, err)
		}
	}
	if err != nil {
		s.Close()
		return nil, nil, fmt.Errorf("ACME orders in %s: %w", o.Dir, err)
	}
	s.Begin, s.Resume = nil, nil // Damage has the store opened again, while its orders are in use.
	return s, unsent, nil
}

func (s *Store) open() (unsent []*order.Order, _ error) {
	if err := undoHalfADowngrade(s.Dir); err != nil {
		return nil, err
	}
	if err := s.adoptSalvaged(); err != nil {
		return nil, err
	}
	memory := 0 // the usual
	if s.Roomy {
		memory = roomyMemory
	}
	db, err := kv.OpenSized(s.Disk, s.Dir, memory, s.noteMended)
	if err != nil {
		return nil, err
	}
	s.db.Store(db)
	count, err := db.Get([]byte(placedKey))
	if len(count) == 8 {
		s.placed = binary.BigEndian.Uint64(count)
	}
	if err = errors.Join(err, s.findShelves()); err == nil {
		err = s.convert()
	}
	if err != nil {
		return nil, err
	}
	if err := s.loadCommits(); err != nil {
		return nil, err
	}
	ids, err := s.scan(unsentKind, nil, 0, -1)
	kept, unread := s.scan(keptKind, nil, 0, -1)
	seen := map[mtc.Hash]bool{} // An order can have both marks, or one that is out of date.
	for _, id := range slices.Concat(ids, kept) {
		if o, err := s.Order(id); err == nil && !seen[id] && len(o.Unsent) > 0 && (s.Resume == nil || s.Resume(o)) {
			unsent = append(unsent, o)
		}
		seen[id] = true
	}
	return unsent, errors.Join(err, unread)
}

func (s *Store) loadCommits() error {
	stored, err := s.db.Load().Get([]byte(commitsKey))
	if err != nil {
		return err
	}
	commits, err := order.UnmarshalCommits(stored)
	if s.commits = stored; err == nil && s.Begin != nil {
		s.Begin(commits)
	}
	return err
}

// Damage returns what damage the store has met and not yet got past, or nil.
func (s *Store) Damage() error {
	if cause := s.damage.Load(); cause != nil {
		return fmt.Errorf("some ACME orders are damaged, and those that are finalized are fetched again: %w", *cause)
	}
	return nil
}

func (s *Store) noteMended(cause error) {
	s.Logger.Error("making a damaged file of the ACME orders good from its twin", "folder", s.Dir, "error", cause)
}

// Check reports damage to the store in a folder, past or present. It changes nothing, and works while that is open.
func Check(dir string) (found error) {
	if _, err := os.Stat(dir + damagedSuffix); err == nil {
		found = fmt.Errorf("the ACME orders were damaged, and some that were not yet finalized may be lost; look at the disk, then delete %s", dir+damagedSuffix)
	}
	if _, err := os.Stat(dir); err != nil {
		return found
	}
	if err := errors.Join(wal.Check(dir), kv.Check(dir)); errors.Is(err, wal.ErrDamaged) {
		found = errors.Join(found, fmt.Errorf("some ACME orders are damaged, and those that are finalized are fetched again; look at the disk: %w", err))
	} else if errors.As(err, new(*os.PathError)) && !errors.Is(err, os.ErrNotExist) {
		found = errors.Join(found, err)
	}
	return found
}

// Order returns the newest version of an order, or [order.ErrUnknown]. It is [order.ErrUnsure] for
// one that has shrunk, while the log cannot give the rest.
func (s *Store) Order(id mtc.Hash) (*order.Order, error) { return s.load(id, *s.shelves.Load()) }

// OrderIn is [Store.Order] for a caller that knows the order's batch. It finds an absence sooner.
func (s *Store) OrderIn(id mtc.Hash, batch uint64) (*order.Order, error) {
	return s.load(id, []shelf{s.shelfOf(batch)})
}

// Expect takes the ID of an order that has just been made up, so that nobody looks for it on the disk.
func (s *Store) Expect(id mtc.Hash) { s.cache.of(id).keep(id, cached{}, nil) }

func (s *Store) load(id mtc.Hash, shelves []shelf) (*order.Order, error) {
	o, err := s.cache.of(id).get(id, func() (*order.Order, error) { return s.read(id, shelves) })
	if o == nil && err == nil {
		err = order.ErrUnknown
	}
	return o, err
}

// Commit writes and syncs orders and commit numbers, which may be nil, and shrinks the orders that are due.
// After an error it must be called again with the same ones.
func (s *Store) Commit(orders []*order.Order, commits *order.Commits) error {
	err := s.Damage()
	if err == nil {
		err = s.commit(orders, commits)
	}
	if errors.Is(err, wal.ErrDamaged) {
		if _, err = s.setAside(err); err == nil {
			err = s.commit(orders, commits)
		}
	}
	return err
}

func (s *Store) commit(orders []*order.Order, commits *order.Commits) error {
	d, before := s.newDraft(s.placed), make(map[mtc.Hash]*order.Order, len(orders))
	for _, o := range orders {
		before[o.ID], _ = s.OrderIn(o.ID, o.Batch) // without it, the order is written whole
		s.shrinker.note(o, d.add(before[o.ID], o))
	}
	shrunk := d.shrink()
	if commits != nil {
		d.commits = commits.Marshal()
	} else if len(orders)+len(shrunk) == 0 {
		return nil
	}
	s.cache.beginCommit(before)
	if err := d.write(); err != nil {
		return err
	}
	s.cache.endCommit(orders, shrunk)
	return nil
}

// List returns up to limit of an account's orders at this front door, oldest first, after skipping some.
func (s *Store) List(owner string, skip, limit int) (ids []mtc.Hash, more bool) {
	ids, _ = s.scan(listKind, digest(owner), skip, limit+1) // Damage is met again by the next commit.
	return slices.DeleteFunc(ids[:min(len(ids), limit)], s.cache.isBeingPlaced), len(ids) > limit
}

// scan returns the IDs under the keys of a kind that have a prefix. A negative limit is none.
func (s *Store) scan(k kind, prefix []byte, skip, limit int) (ids []mtc.Hash, err error) {
	for _, sh := range *s.shelves.Load() {
		from := sh.key(k, prefix)
		err = errors.Join(err, s.db.Load().Scan(from, sh.key(k+1, nil), func(key, id []byte) bool {
			if !bytes.HasPrefix(key, from) || len(ids) == limit {
				return false
			}
			if skip--; skip < 0 {
				ids = append(ids, mtc.Hash(id))
			}
			return true
		}))
	}
	return ids, err
}

// Replacing returns an account's newest order at this front door that replaces a
// certificate, or [order.ErrUnknown].
func (s *Store) Replacing(owner, certificate string) (*order.Order, error) {
	id, err := s.newest(replacesKind, digest(owner+" "+certificate), *s.shelves.Load())
	if id == nil {
		return nil, errors.Join(order.ErrUnknown, err)
	}
	return s.Order(mtc.Hash(id))
}

// Prune frees the space of orders made before the given batch. They may still be
// found for some time. It counts as a write.
func (s *Store) Prune(below uint64) error {
	shelves, first := *s.shelves.Load(), s.shelfOf(below)
	var from shelf
	if s.Spared != nil {
		from = shelf(s.Spared())
	}
	spared, _ := slices.BinarySearch(shelves, from)
	old, _ := slices.BinarySearch(shelves, first)
	if old <= spared {
		return nil
	}
	s.shelves.Store(new(slices.Concat(shelves[:spared], shelves[old:])))
	var b kv.Batch
	b.DeleteRange(from.key(0, nil), first.key(0, nil))
	return s.db.Load().Commit(&b)
}

// Close closes the store. A write that failed has been reported already.
func (s *Store) Close() {
	if db := s.db.Load(); db != nil {
		_ = db.Close()
	}
}
