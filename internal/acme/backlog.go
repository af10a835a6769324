package acme

import (
	"container/list"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// leastBacklog is how many orders may wait for their seals with none to show. It doubles with each seal's round trip.
const leastBacklog = 64

// A backlog keeps a door's finalizes short: as many orders may be on their way to a seal as
// were sealed in the last [line.Span]. It is safe for concurrent use.
//
// Orders are sealed roughly in turn. One that a far later one has overtaken is stuck by its own fault, and takes no room.
type backlog struct {
	mu                      sync.Mutex
	waiting                 list.List // of unsealed, oldest first
	readied, joined, sealed line.Recent
}

type unsealed struct {
	joined time.Time
	gone   func()
}

func newBacklog() *backlog {
	lately := line.Recent{Span: line.Span}
	return &backlog{readied: lately, joined: lately, sealed: lately}
}

// expect counts an order that has become ready. Its client may never finalize it, so that lasts for a span.
func (b *backlog) expect() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.readied.Add(time.Now(), 1)
}

// join returns the place of an order that has been given to the core. gone is called, once or more, when it takes no more room.
func (b *backlog) join(gone func()) *list.Element {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.joined.Add(time.Now(), 1)
	return b.waiting.PushBack(unsealed{time.Now(), gone})
}

// leave takes the place of an order on which the endorsers have spoken.
func (b *backlog) leave(place *list.Element) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sealed.Add(time.Now(), 1)
	overtaken := b.remove(place).Add(-slowSeal)
	for b.waiting.Len() > 0 && b.waiting.Front().Value.(unsealed).joined.Before(overtaken) {
		b.remove(b.waiting.Front())
	}
}

// drop takes the place of an order that is known to be stuck.
func (b *backlog) drop(place *list.Element) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.remove(place)
}

// remove needs mu.
func (b *backlog) remove(place *list.Element) (joined time.Time) {
	u := b.waiting.Remove(place).(unsealed)
	u.gone()
	return u.joined
}

// room returns how many more orders may become ready. One always may, to overtake those that are stuck.
func (b *backlog) room() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	coming := max(b.readied.Sum(now)-b.joined.Sum(now), 0)
	return max(leastBacklog+b.sealed.Sum(now)-coming-b.waiting.Len(), 1)
}

// roomToFinalize is for [order.Machine.LimitReady].
func (s *Server) roomToFinalize() int {
	if s.Issuer.Closed() != nil {
		return 0
	}
	return s.backlog.room()
}
