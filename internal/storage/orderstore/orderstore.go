// Package orderstore keeps one operator's ACME orders in a write-ahead log. A commit writes
// only what has changed, and an order that is done with costs only its place in the log's index.
package orderstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// An order leaves the cache once it has not changed for a generation. That lasts for some
// names and for some time, so that orders under way stay in it at any rate.
const (
	generation     = 1 << 16 // names
	generationTime = 10 * time.Second
	maxGeneration  = 1 << 19
	usualName      = 48 // bytes
)

// The tags of stored versions, which spare a start the reading of nearly all.
// Their numbers are stored.
const (
	foreign uint8 = iota // another front door's
	placed               // an order's first version, and only that
	underWay
	finalized
)

func tagOf(o *order.Order) uint8 {
	switch {
	case len(o.Unsent) > 0: // perhaps at a front door that has the order back from its peers
		return underWay
	case !o.IsOwn():
		return foreign
	case o.IsFinalized():
		return finalized
	case slices.ContainsFunc(o.Authzs, func(a order.Authz) bool { return a.State != order.Pending }):
		return underWay
	}
	return placed
}

// A Store shows only what is on disk. One goroutine may write to it while any
// number read.
type Store struct {
	// SetAside, if set, leaves the folder empty. Commit calls it if the log is too damaged to open again.
	SetAside func(damage error) error

	damage atomic.Pointer[damage] // the last that was met
	fs     wal.FS
	log    atomic.Pointer[wal.Log]
	failed bool // the log must be opened again before the next write
	draft  draft

	mu            sync.RWMutex
	recent, older map[mtc.Hash]stored
	cached        int       // the names in recent
	began         time.Time // when recent was
	commits       uint64
	// These have this front door's orders.
	byOwner    map[string][]listed // oldest first
	byReplaced map[replacement]listed
}

// damageTime is how long damage is reported after it was met.
const damageTime = time.Hour

type damage struct {
	err error
	met time.Time
}

// Damage returns what damage the store has lately met, or nil.
func (s *Store) Damage() error {
	if d := s.damage.Load(); d != nil && time.Since(d.met) < damageTime {
		return fmt.Errorf("some ACME orders were damaged, and those that are finalized are fetched again: %w", d.err)
	}
	return nil
}

// stored has no Order if there is none, or if it is left on the disk.
type stored struct {
	*order.Order
	// onDisk takes the place of an order that is done with, so that no older version can. It is
	// the number of the commit.
	onDisk uint64
}

func (o stored) exists() bool { return o.Order != nil || o.onDisk != 0 }

// isDoneWith reports whether an order is another front door's, and is finalized with all its
// results. Few are read again, and they would be most of what the collector has to mark.
func isDoneWith(o *order.Order) bool {
	return !o.IsOwn() && o.IsFinalized() && !slices.ContainsFunc(o.Results, func(r order.Result) bool { return !r.Tried })
}

type listed struct {
	id    mtc.Hash
	batch uint64
}

type replacement struct{ owner, certificate string }

// Open opens the store in fs. It also returns this front door's orders that are not
// finalized or are unsent, in order of ID.
func Open(fs wal.FS) (*Store, []*order.Order, error) {
	s := &Store{
		fs: fs, recent: map[mtc.Hash]stored{},
		byOwner: map[string][]listed{}, byReplaced: map[replacement]listed{},
	}
	open := map[mtc.Hash]bool{}
	log, err := wal.Open(fs, func(e wal.Entry, load func() ([]byte, error)) error {
		switch e.Tag {
		case finalized:
			delete(open, e.Key)
		case underWay:
			open[e.Key] = true
		case placed:
			if !open[e.Key] {
				open[e.Key] = true
				return s.recall(e.Key, load)
			}
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	s.log.Store(log)
	var unfinalized []*order.Order
	for _, id := range slices.SortedFunc(maps.Keys(open), func(a, b mtc.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		o, err := s.Order(id)
		if errors.Is(err, order.ErrUnknown) { // its beginning has been pruned
			continue
		} else if err != nil {
			s.Close()
			return nil, nil, err
		}
		if !o.IsFinalized() || len(o.Unsent) > 0 {
			unfinalized = append(unfinalized, o)
		}
	}
	return s, unfinalized, nil
}

func (s *Store) recall(id mtc.Hash, load func() ([]byte, error)) error {
	data, err := load()
	if err != nil {
		return err
	}
	o, err := order.Unmarshal(id, data)
	if err == nil {
		s.list(o)
	}
	return err
}

func (s *Store) list(o *order.Order) {
	s.byOwner[o.Owner] = append(s.byOwner[o.Owner], listed{o.ID, o.Batch})
	if o.Replaces != "" {
		s.byReplaced[replacement{o.Owner, o.Replaces}] = listed{o.ID, o.Batch}
	}
}

// Order returns the newest version of an order, or [order.ErrUnknown]. One that is under way
// is likely to be read again, and stays in the cache.
func (s *Store) Order(id mtc.Hash) (*order.Order, error) {
	seen, ok := s.cachedVersion(id)
	if ok && !seen.exists() {
		return nil, order.ErrUnknown
	} else if seen.Order != nil {
		return seen.Order, nil
	}
	o, err := s.read(id)
	if errors.Is(err, wal.ErrNotFound) {
		return nil, order.ErrUnknown
	} else if err == nil && !o.IsFinalized() {
		s.keep(id, seen, stored{Order: o})
	}
	return o, err
}

// Warm brings an order, or that there is none, into the cache, for a caller that is about to read it
// under a lock. It returns the order, if there is one.
func (s *Store) Warm(id mtc.Hash) *order.Order {
	seen, ok := s.cachedVersion(id)
	if ok && seen.onDisk == 0 {
		return seen.Order
	}
	o, err := s.read(id)
	if err == nil || errors.Is(err, wal.ErrNotFound) {
		s.keep(id, seen, stored{Order: o})
	}
	return o
}

// keep caches an order that has been read, unless it has changed since the cache had what was seen.
func (s *Store) keep(id mtc.Hash, seen, o stored) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := cmp.Or(s.recent[id], s.older[id]); !now.exists() || now == seen {
		s.cache(id, o)
	}
}

func (s *Store) cachedVersion(id mtc.Hash) (stored, bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	o, ok := s.recent[id]
	if !ok {
		o, ok = s.older[id]
	}
	return o, ok
}

// cache needs mu.
func (s *Store) cache(id mtc.Hash, o stored) {
	if s.cached >= maxGeneration || s.cached >= generation && time.Since(s.began) >= generationTime {
		s.older, s.recent, s.cached, s.began = s.recent, make(map[mtc.Hash]stored, len(s.recent)), 0, time.Now()
	}
	if o.onDisk != 0 {
		delete(s.older, id)
	}
	if o.Order == nil {
		s.cached++
	} else if s.recent[id].Order == nil {
		s.cached += weight(o.Order)
	}
	s.recent[id] = o
}

// weight counts an order's names, and a long one as several, since clients choose them.
func weight(o *order.Order) (names int) {
	for _, name := range o.Names {
		names += 1 + len(name)/usualName
	}
	return names
}

// Commit writes and syncs orders. After an error it may be called again with the
// same ones.
func (s *Store) Commit(orders []*order.Order) error {
	if len(orders) == 0 {
		return nil
	}
	if s.failed {
		s.Close()
		log, err := wal.Open(s.fs, wal.Skip)
		if errors.Is(err, wal.ErrDamaged) && s.SetAside != nil {
			s.damage.Store(&damage{err, time.Now()})
			if err = s.SetAside(err); err == nil {
				log, err = wal.Open(s.fs, wal.Skip)
			}
		}
		if err != nil {
			return err
		}
		s.log.Store(log)
	}
	defer s.draft.reset()
	for _, o := range orders {
		old, _ := s.Order(o.ID) // without it, the order is written whole
		s.draft.add(s.log.Load(), old, o)
	}
	err := s.log.Load().Commit(s.draft.entries)
	s.failed = err != nil
	if err != nil {
		return err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.commits++
	for _, o := range orders {
		if isDoneWith(o) {
			s.cache(o.ID, stored{onDisk: s.commits})
		} else {
			s.cache(o.ID, stored{Order: o})
		}
		if tagOf(o) == placed {
			s.list(o)
		}
	}
	return nil
}

// List returns up to limit of an account's orders at this front door, oldest first,
// after skipping some.
func (s *Store) List(owner string, skip, limit int) (ids []mtc.Hash, more bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	rest := s.byOwner[owner]
	rest = rest[min(len(rest), skip):]
	for _, entry := range rest[:min(len(rest), limit)] {
		ids = append(ids, entry.id)
	}
	return ids, len(rest) > limit
}

// Replacing returns an account's newest order at this front door that replaces a
// certificate, or [order.ErrUnknown].
func (s *Store) Replacing(owner, certificate string) (*order.Order, error) {
	s.mu.RLock()
	entry, ok := s.byReplaced[replacement{owner, certificate}]
	s.mu.RUnlock()
	if !ok {
		return nil, order.ErrUnknown
	}
	return s.Order(entry.id)
}

// Prune frees the space of orders made before the given batch. They may still be
// found for some time. It counts as a write.
func (s *Store) Prune(below uint64) error {
	s.mu.Lock()
	for owner, orders := range s.byOwner {
		s.byOwner[owner] = slices.DeleteFunc(orders, func(entry listed) bool { return entry.batch < below })
		if len(s.byOwner[owner]) == 0 {
			delete(s.byOwner, owner)
		}
	}
	maps.DeleteFunc(s.byReplaced, func(_ replacement, entry listed) bool { return entry.batch < below })
	s.mu.Unlock()
	err := s.log.Load().Prune(below)
	s.failed = s.failed || err != nil
	return err
}

// Close closes the store. A write that failed has been reported already.
func (s *Store) Close() { _ = s.log.Load().Close() }
