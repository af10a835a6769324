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
	// before has what a commit replaces, until that is synced. The map may show the new records sooner.
	before map[string]account.Record
}

func (c *cache) get(id string) (_ account.Record, ok bool, commits uint64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, records := range []map[string]account.Record{c.before, c.recent, c.older} {
		if r, ok := records[id]; ok {
			return r, true, c.commits
		}
	}
	return account.Record{}, false, c.commits
}

// add takes a record that was read after get had missed it, and returns the one to show.
func (c *cache) add(r account.Record, commits uint64) account.Record {
	c.mu.Lock()
	defer c.mu.Unlock()
	if synced, ok := c.before[r.ID]; ok {
		return synced
	}
	if commits == c.commits {
		c.put(r)
	}
	return r
}

func (c *cache) put(r account.Record) {
	if c.recent == nil || len(c.recent) >= cachedRecords {
		c.older, c.recent = c.recent, map[string]account.Record{}
	}
	c.recent[r.ID] = r
}

// begin comes before a commit.
func (c *cache) begin(before map[string]account.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.before = before
}

// end comes once it is synced.
func (c *cache) end(records []account.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.commits++
	c.before = nil
	for _, r := range records {
		c.put(r)
	}
}
