package orderstore

import (
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/mtc"
)

// An order leaves the cache once it has not changed for a generation. That lasts for some
// names and for some time, so that orders under way stay in it at any rate.
const (
	generation     = 1 << 15 / shards // names
	generationTime = 10 * time.Second
	maxGeneration  = 1 << 19 / shards
	usualName      = 48 // bytes
	usualRequest   = 2048
)

// On a busy machine, whoever meets a lock that is taken goes to the back of the run queue, and may hold the orders' lock meanwhile.
const shards = 64

// A cache has the orders that were lately read or written, and those found absent. It is safe for concurrent use.
type cache [shards]shard

func (c *cache) of(id mtc.Hash) *shard { return &c[id[0]%shards] }

// beginCommit takes the commit's orders as they were.
func (c *cache) beginCommit(before map[mtc.Hash]*order.Order) {
	for id, o := range before {
		c.of(id).beginChange(id, o)
	}
}

func (c *cache) endCommit(orders []*order.Order, shrunk []mtc.Hash) {
	for _, o := range orders {
		c.of(o.ID).endChange(o.ID, o)
	}
	for _, id := range shrunk {
		c.of(id).endChange(id, nil)
	}
}

func (c *cache) isBeingPlaced(id mtc.Hash) bool { return c.of(id).isBeingPlaced(id) }

func (c *cache) forget() {
	for i := range c {
		c[i].forget()
	}
}

type shard struct {
	mu            sync.RWMutex
	recent, older map[mtc.Hash]cached
	names         int       // in recent
	began         time.Time // when recent was
	changes       uint64
	// before has the orders of the commit in progress as they were, since the map may show what is not on disk yet.
	before map[mtc.Hash]*order.Order
}

// cached has no Order if there is none, or if it has shrunk.
type cached struct {
	*order.Order
	// shrunkIn takes the place of such an order, so that no older version can. It is the number of the change.
	shrunkIn uint64
}

// get returns nil for an order that is absent, as read does.
func (c *shard) get(id mtc.Hash, read func() (*order.Order, error)) (*order.Order, error) {
	c.mu.RLock()
	seen, ok := c.find(id)
	c.mu.RUnlock()
	for !ok || seen.shrunkIn != 0 {
		o, err := read()
		if err != nil {
			return nil, err
		}
		seen, ok = c.keep(id, seen, o), true
	}
	return seen.Order, nil
}

// keep caches an order that has been read, unless it has changed since the cache had what was seen. It returns the newer.
func (c *shard) keep(id mtc.Hash, seen cached, o *order.Order) cached {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now, ok := c.find(id); ok && (now.shrunkIn == 0 || now != seen) {
		return now
	}
	c.put(id, cached{Order: o})
	return cached{Order: o}
}

// find needs mu, as put does.
func (c *shard) find(id mtc.Hash) (cached, bool) {
	if o, ok := c.before[id]; ok {
		return cached{Order: o}, true
	}
	o, ok := c.recent[id]
	if !ok {
		o, ok = c.older[id]
	}
	return o, ok
}

func (c *shard) put(id mtc.Hash, o cached) {
	if c.recent == nil || c.names >= maxGeneration || c.names >= generation && time.Since(c.began) >= generationTime {
		c.older, c.recent, c.names, c.began = c.recent, make(map[mtc.Hash]cached, len(c.recent)), 0, time.Now()
	}
	delete(c.older, id)
	if was, ok := c.recent[id]; o.Order != nil && was.Order == nil {
		c.names += weight(o.Order)
	} else if o.Order != nil {
		c.names += max(len(o.Unsent)/usualRequest-len(was.Unsent)/usualRequest, 0)
	} else if !ok {
		c.names++
	}
	c.recent[id] = o
}

// weight counts an order's names, and a long one as several, since clients choose them. So does a long request.
func weight(o *order.Order) (names int) {
	for _, name := range o.Names {
		names += 1 + len(name)/usualName
	}
	return names + len(o.Unsent)/usualRequest
}

func (c *shard) beginChange(id mtc.Hash, was *order.Order) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.before == nil {
		c.before = map[mtc.Hash]*order.Order{}
	}
	c.before[id] = was
}

// endChange takes nil for an order that has shrunk.
func (c *shard) endChange(id mtc.Hash, o *order.Order) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.before, id)
	if c.changes++; o == nil {
		c.put(id, cached{shrunkIn: c.changes})
	} else {
		c.put(id, cached{Order: o})
	}
}

func (c *shard) isBeingPlaced(id mtc.Hash) bool {
	c.mu.RLock()
	defer c.mu.RUnlock()
	o, ok := c.before[id]
	return ok && o == nil
}

func (c *shard) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.recent, c.older, c.before = nil, nil, nil
}
