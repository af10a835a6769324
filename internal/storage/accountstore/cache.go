package accountstore

import (
	"sync"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

// cachedRecords is the size of a generation: a few seconds' worth at full load.
const cachedRecords = 1 << 14

// A cache saves reading an account again for each of the ten or so calls of an order.
// It is safe for concurrent use.
type cache struct {
	mu            sync.RWMutex
	recent, older map[string]account.Record
	// commits keeps a slow reader from adding a record that has changed meanwhile.
	commits uint64
}

func (c *cache) get(id string) (_ account.Record, ok bool, commits uint64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	r, ok := c.recent[id]
	if !ok {
		r, ok = c.older[id]
	}
	return r, ok, c.commits
}

func (c *cache) add(r account.Record, commits uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recent == nil || len(c.recent) >= cachedRecords {
		c.older, c.recent = c.recent, map[string]account.Record{}
	}
	if commits == c.commits {
		c.recent[r.ID] = r
	}
}

func (c *cache) drop(records []account.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.commits++
	for _, r := range records {
		delete(c.recent, r.ID)
		delete(c.older, r.ID)
	}
}
