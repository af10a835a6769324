package decision

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lantern-trust/lantern/internal/validate/observe"
	"github.com/lantern-trust/lantern/mtc"
)

// challenges tells which ACME orders passed a challenge of some methods. The log does not say, so it goes by
// the operator's own observations, of which it keeps the last few batches. It is safe for concurrent use.
type challenges struct {
	dir     string
	methods []string
	batches *lru.Cache[uint64, func() (map[orderKey]bool, error)]
}

// An orderKey is as much of an order's ID as nobody can make two orders share.
type orderKey [16]byte

func newChallenges(dir string, methods []string, kept int) *challenges {
	batches, _ := lru.New[uint64, func() (map[orderKey]bool, error)](kept) // fails only for a size of 0
	return &challenges{dir, methods, batches}
}

// used reports whether an order that was made in a batch used one of the methods, and whether the operator knows.
func (c *challenges) used(batch uint64, order mtc.Hash) (used, known bool) {
	read, cached := c.batches.Get(batch)
	if !cached {
		read = sync.OnceValues(func() (map[orderKey]bool, error) { return c.read(batch) })
		if earlier, raced, _ := c.batches.PeekOrAdd(batch, read); raced {
			read = earlier
		}
	}
	orders, damage := read()
	used, known = orders[orderKey(order[:])]
	return used, used || known && damage == nil
}

func (c *challenges) read(batch uint64) (map[orderKey]bool, error) {
	orders := map[orderKey]bool{}
	err := observe.Challenges(c.dir, batch, func(order mtc.Hash, method []byte) {
		key := orderKey(order[:])
		orders[key] = orders[key] || slices.Contains(c.methods, string(method))
	})
	return orders, err
}
