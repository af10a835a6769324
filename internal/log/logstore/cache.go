package logstore

import (
	"container/list"
	"sync"
)

// A cache keeps the most recently used values within a budget of bytes. A
// budget by count would not do: bundles differ in size by a factor of 100,000.
type cache[V any] struct {
	mu    sync.Mutex
	free  int
	items map[uint64]*list.Element
	order list.List // of cached[V], most recent first
}

type cached[V any] struct {
	key   uint64
	value V
	size  int
}

func newCache[V any](budget int) *cache[V] {
	return &cache[V]{free: budget, items: make(map[uint64]*list.Element)}
}

func (c *cache[V]) get(key uint64) (value V, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.items[key]
	if !ok {
		return value, false
	}
	c.order.MoveToFront(e)
	return e.Value.(cached[V]).value, true
}

func (c *cache[V]) put(key uint64, value V, size int) {
	const overhead = 512
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.items[key]; ok {
		c.drop(e)
	}
	c.items[key] = c.order.PushFront(cached[V]{key, value, size + overhead})
	c.free -= size + overhead
	for c.free < 0 {
		c.drop(c.order.Back())
	}
}

func (c *cache[V]) drop(e *list.Element) {
	item := c.order.Remove(e).(cached[V])
	delete(c.items, item.key)
	c.free += item.size
}
