package order

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// ErrUnknown means that the store has no such order.
var ErrUnknown = errors.New("no such order")

const (
	// generation is how many orders enter the cache before the ones that have
	// not been used meanwhile leave it. An order that waits for its batch
	// then costs only its place in the log's index.
	generation = 1 << 13
	// commitGap is the least time between syncs, so that under load each one
	// is shared widely.
	commitGap = 20 * time.Millisecond
)

// A Store keeps orders in a write-ahead log. Each change writes the whole
// order, so its newest entry is all that there is to read.
//
// A change shows at once, and is durable a little later. Nothing that depends
// on it may leave the operator before [Order.Durable] has returned.
type Store struct {
	log  *wal.Log
	wake chan struct{}
	// stripes order the reads and changes of one order, and may be held across
	// a disk read. They are taken before mu.
	stripes [256]sync.Mutex

	mu            sync.Mutex
	next, writing *commit
	recent, older map[mtc.Hash]*Order
}

// A commit is a set of changes that are synced together.
type commit struct {
	orders map[mtc.Hash]*Order // under Store.mu; nil once they are written
	done   chan struct{}
	err    error // set before done is closed
}

func newCommit() *commit {
	return &commit{orders: make(map[mtc.Hash]*Order), done: make(chan struct{})}
}

// Open opens the store in fs, and passes every stored version of every order
// to visit, oldest first.
func Open(fs wal.FS, visit func(*Order)) (*Store, error) {
	log, err := wal.Open(fs, func(e wal.Entry) error {
		o, err := parse(e.Key, e.Data)
		if err == nil {
			visit(o)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &Store{
		log: log, wake: make(chan struct{}, 1),
		next: newCommit(), writing: newCommit(), recent: make(map[mtc.Hash]*Order),
	}, nil
}

// Get returns the newest version of an order, or ErrUnknown.
func (s *Store) Get(id mtc.Hash) (*Order, error) {
	stripe := &s.stripes[id[0]]
	stripe.Lock()
	defer stripe.Unlock()
	return s.load(id)
}

// Update lets change edit a copy of an order, and keeps the copy if change
// returns true. It returns the order's newest version, or ErrUnknown.
func (s *Store) Update(id mtc.Hash, change func(*Order) bool) (*Order, error) {
	return s.Upsert(id, nil, change)
}

// Upsert is Update for an order that need not exist yet, given its terms.
func (s *Store) Upsert(id mtc.Hash, terms *Terms, change func(*Order) bool) (*Order, error) {
	stripe := &s.stripes[id[0]]
	stripe.Lock()
	defer stripe.Unlock()
	old, err := s.load(id)
	if errors.Is(err, ErrUnknown) && terms != nil {
		old = &Order{ID: id, Terms: *terms, Results: make([]Result, len(terms.Names))}
	} else if err != nil {
		return nil, err
	}
	o := old.clone()
	if !change(o) {
		return old, nil
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	o.commit, s.next.orders[id] = s.next, o
	s.cache(o)
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return o, nil
}

// Durable waits until this version of the order, or a later one, is on disk.
func (o *Order) Durable(ctx context.Context) error {
	if o.commit == nil {
		return nil
	}
	select {
	case <-o.commit.done:
		return o.commit.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// load requires the order's stripe.
func (s *Store) load(id mtc.Hash) (*Order, error) {
	if o := s.inMemory(id); o != nil {
		return o, nil
	}
	data, err := s.log.Read(id)
	if errors.Is(err, wal.ErrNotFound) {
		return nil, ErrUnknown
	} else if err != nil {
		return nil, err
	}
	o, err := parse(id, data)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cache(o)
	return o, nil
}

func (s *Store) inMemory(id mtc.Hash) *Order {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, orders := range [...]map[mtc.Hash]*Order{s.recent, s.older, s.next.orders, s.writing.orders} {
		if o := orders[id]; o != nil {
			s.cache(o)
			return o
		}
	}
	return nil
}

// cache requires mu.
func (s *Store) cache(o *Order) {
	if len(s.recent) >= generation {
		s.older, s.recent = s.recent, make(map[mtc.Hash]*Order, generation)
	}
	s.recent[o.ID] = o
}

// Run writes changes until ctx ends or a write fails. After a failure no
// change becomes durable until the store is opened again.
func (s *Store) Run(ctx context.Context) error {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return nil
		}
		start := time.Now()
		if err := s.write(); err != nil {
			return fmt.Errorf("storing ACME orders: %w", err)
		}
		time.Sleep(commitGap - time.Since(start))
	}
}

func (s *Store) write() error {
	s.mu.Lock()
	c := s.next
	s.writing, s.next = c, newCommit()
	s.mu.Unlock()

	entries := make([]wal.Entry, 0, len(c.orders))
	for id, o := range c.orders {
		entries = append(entries, wal.Entry{Batch: o.Batch, Key: id, Data: o.marshal()})
	}
	if len(entries) > 0 {
		c.err = s.log.Commit(entries)
	}
	if c.err == nil {
		s.mu.Lock()
		c.orders = nil
		s.mu.Unlock()
	}
	close(c.done)
	return c.err
}

// Prune frees the disk space of orders made before the given batch. They may
// still be found for some time.
func (s *Store) Prune(below uint64) error { return s.log.Prune(below) }

// Close closes the store, whose Run must have returned. Changes that are not
// yet durable are lost.
func (s *Store) Close() error { return s.log.Close() }
