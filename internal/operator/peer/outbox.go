package peer

import (
	"sync"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// An item is a message, or the means to load one.
type item struct {
	msg  []byte
	load func() []byte
}

// cost is the memory that the item is charged for while it waits.
func (it item) cost() int { return 128 + len(it.msg) }

// An outbox holds the messages that wait for one stream.
type outbox struct {
	ready chan struct{} // holds a token if an item may be waiting

	mu      sync.Mutex
	items   []item
	room    int // in bytes
	dropped int // for lack of room, since the last call of overflow
}

func newOutbox(room int) *outbox { return &outbox{ready: make(chan struct{}, 1), room: room} }

func (q *outbox) push(it item) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if it.cost() > q.room {
		q.dropped++
		return
	}
	q.items, q.room = append(q.items, it), q.room-it.cost()
	pace.Wake(q.ready)
}

func (q *outbox) pop() (it item, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.items) == 0 {
		return item{}, false
	}
	it, q.items[0] = q.items[0], item{}
	q.items, q.room = q.items[1:], q.room+it.cost()
	return it, true
}

func (q *outbox) clear() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, it := range q.items {
		q.room += it.cost()
	}
	q.items = nil
}

// overflow returns how many messages found no room since it was last called.
func (q *outbox) overflow() (n int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	n, q.dropped = q.dropped, 0
	return n
}
