package order

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

var (
	// ErrUnknown means that the store has no such order.
	ErrUnknown = errors.New("no such order")
	// ErrFailing means that the disk is taking no writes for now.
	ErrFailing = errors.New("orders cannot be stored")
)

const (
	// generation is how many orders enter the cache before the ones that have
	// not been used meanwhile leave it. An order that waits for its batch
	// then costs only its place in the log's index.
	generation = 1 << 13
	// commitGap is the least time between syncs, so that under load each one
	// is shared widely.
	commitGap = 20 * time.Millisecond
	// retryPause is the wait after a failed write.
	retryPause = time.Second
)

// A Store keeps orders in a write-ahead log. Each change writes the whole
// order, so its newest entry is all that there is to read.
//
// A change shows at once, and is durable a little later. Nothing that depends
// on it may leave the operator before [Order.Durable] has returned.
type Store struct {
	fs   wal.FS
	log  atomic.Pointer[wal.Log]
	wake chan struct{}
	// stripes order the reads and changes of one order, and may be held across
	// a disk read. They are taken before mu.
	stripes [256]sync.Mutex

	mu            sync.Mutex
	next, writing *commit
	failing       bool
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

// Open opens the store in fs, and tells r of this front door's orders.
func Open(fs wal.FS, r Recaller) (*Store, error) {
	found := recollection{r, map[mtc.Hash]bool{}}
	log, err := wal.Open(fs, found.replay)
	if err != nil {
		return nil, err
	}
	s := &Store{
		fs: fs, wake: make(chan struct{}, 1),
		next: newCommit(), writing: newCommit(), recent: make(map[mtc.Hash]*Order),
	}
	s.log.Store(log)
	if err := found.finish(s); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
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
	if s.failing {
		return nil, ErrFailing
	}
	s.stage(o)
	return o, nil
}

// stage requires mu.
func (s *Store) stage(o *Order) {
	o.commit, s.next.orders[o.ID] = s.next, o
	s.cache(o)
	select {
	case s.wake <- struct{}{}:
	default:
	}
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
	data, err := s.log.Load().Read(id)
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

// Run writes changes until ctx ends. After a failed write it refuses new
// changes, and keeps opening the log again until the old ones are on disk.
func (s *Store) Run(ctx context.Context, logger *slog.Logger) {
	for {
		select {
		case <-s.wake:
		case <-ctx.Done():
			return
		}
		start := time.Now()
		for err := s.write(); err != nil; err = s.retry() {
			logger.Error("cannot store ACME orders", "error", err)
			if !pace.For(ctx, retryPause) {
				return
			}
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
		entries = append(entries, wal.Entry{Batch: o.Batch, Key: id, Tag: o.tag(), Data: o.marshal()})
	}
	var err error
	if len(entries) > 0 {
		err = s.log.Load().Commit(entries)
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failing = err != nil; s.failing {
		c.err = ErrFailing
		for id, o := range c.orders {
			if s.next.orders[id] == nil {
				s.stage(o.clone())
			}
		}
	}
	c.orders = nil
	close(c.done)
	return err
}

func (s *Store) retry() error {
	s.Close()
	log, err := wal.Open(s.fs, wal.Skip)
	if err != nil {
		return err
	}
	s.log.Store(log)
	return s.write()
}

// Prune frees the disk space of orders made before the given batch. They may
// still be found for some time.
func (s *Store) Prune(below uint64) error { return s.log.Load().Prune(below) }

// Close closes the store, whose Run must have returned. Changes that are not
// yet durable are lost. Nothing depends on those, so a failed write is no error here.
func (s *Store) Close() { _ = s.log.Load().Close() }
