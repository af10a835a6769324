package accountstore

import (
	"hash/maphash"
	"sync"

	"github.com/lantern-trust/lantern/internal/protocol/order/account"
)

const (
	// On a busy machine, whoever meets a lock that is taken goes to the back of the run queue, and may hold the orders' lock meanwhile.
	shards = 64
	// cachedRecords is the size of a shard's generation. Together they have some seconds' worth at full load.
	cachedRecords = 1 << 14 / shards
	// largerRecords make that the minute after which peers copy them, in up to about 120 MB.
	largerRecords = 8 * cachedRecords
)

var seed = maphash.MakeSeed()

// A cache saves reading an account again for each of the ten or so calls of an order, and for each peer
// that copies it. It is safe for concurrent use.
type cache [shards]shard

func (c *cache) of(id string) *shard { return &c[maphash.String(seed, id)%shards] }

// Enlarge is for a machine with memory to spare. It must precede any other use.
func (s *Store) Enlarge() {
	for i := range s.cache {
		s.cache[i].most = largerRecords
	}
}

type shard struct {
	mu            sync.Mutex
	most          int // in a generation, if that is over cachedRecords
	recent, older map[string]account.Record
	// changes keeps a slow reader from adding a record that has changed meanwhile.
	changes uint64
	// before has what a commit replaces, until that is synced. The map may show the new records sooner.
	before map[string]account.Record
}

func (c *shard) get(id string) (_ account.Record, ok bool, changes uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, records := range []map[string]account.Record{c.before, c.recent, c.older} {
		if r, ok := records[id]; ok {
			return r, true, c.changes
		}
	}
	return account.Record{}, false, c.changes
}

// add takes a record that was read after get had missed it, and returns the one to show.
func (c *shard) add(r account.Record, changes uint64) account.Record {
	c.mu.Lock()
	defer c.mu.Unlock()
	if synced, ok := c.before[r.ID]; ok {
		return synced
	}
	if changes == c.changes {
		c.put(r)
	}
	return r
}

func (c *shard) put(r account.Record) {
	if c.recent == nil || len(c.recent) >= max(c.most, cachedRecords) {
		c.older, c.recent = c.recent, map[string]account.Record{}
	}
	c.recent[r.ID] = r
}

// beginChange comes before a commit.
func (c *shard) beginChange(was account.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.before == nil {
		c.before = map[string]account.Record{}
	}
	c.before[was.ID] = was
}

// endChange comes once it is synced.
func (c *shard) endChange(r account.Record) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changes++
	delete(c.before, r.ID)
	c.put(r)
}
