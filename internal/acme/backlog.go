package acme

import (
	"container/list"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/order"
)

// leastBacklog is how many orders may wait for their seals with none to show. It doubles with each seal's round trip.
const leastBacklog = 64

// slowSeal is several times what one takes across continents.
const slowSeal = 4 * time.Second

// A backlog keeps a door's finalizes short: as many orders may be on their way to a seal as
// were sealed in the last [line.Span]. The forecast cannot, for orders that were made long ago and pass together. It is safe for concurrent use.
//
// Orders are sealed roughly in turn. One that a far later one has overtaken is stuck by its own fault, and takes no room.
// Nor do those of a passerCount that gets no seals take any from a better one.
type backlog struct {
	mu                      sync.Mutex
	waiting                 list.List // of unsealed, oldest first
	readied, joined, sealed line.Recent
	byPasserCount           [len(order.Room{})]progress
}

// progress is that of the waiting orders of one passerCount.
type progress struct {
	count  int
	since  time.Time // they have had to wait, even if those that began it were overtaken
	sealed time.Time // when one last was
}

type unsealed struct {
	among  *progress
	joined time.Time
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

// join returns the place of an order that has been given to the slicer.
func (b *backlog) join(p order.PasserCount) *list.Element {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.joined.Add(time.Now(), 1)
	among := &b.byPasserCount[p]
	if among.count++; among.count == 1 && !among.sealed.Before(among.since) {
		among.since = time.Now()
	}
	return b.waiting.PushBack(unsealed{among, time.Now()})
}

// leave takes the place of an order on which the endorsers have spoken.
func (b *backlog) leave(place *list.Element) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.sealed.Add(time.Now(), 1)
	place.Value.(unsealed).among.sealed = time.Now()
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
	before := b.waiting.Len()
	u := b.waiting.Remove(place).(unsealed)
	u.among.count -= before - b.waiting.Len() // It may have been removed already.
	return u.joined
}

// room returns how many more orders may become ready. While none like it is sealed, one always may, to overtake those that are stuck.
func (b *backlog) room() (room order.Room) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	coming := max(b.readied.Sum(now)-b.joined.Sum(now), 0)
	free := leastBacklog + b.sealed.Sum(now) - coming - b.waiting.Len()
	for p, these := range b.byPasserCount {
		if room[p] = free; now.Sub(these.sealed) < slowSeal {
			continue
		}
		if room[p] = max(free, 1); now.Sub(these.since) >= slowSeal {
			free += these.count
		}
	}
	return room
}

// roomToFinalize is for [order.Machine.LimitReady].
func (s *Server) roomToFinalize() order.Room {
	if s.Issuer.Closed() != nil {
		return order.Room{}
	}
	return s.backlog.room()
}
