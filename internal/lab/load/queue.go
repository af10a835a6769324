package load

import (
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// A ticket is all that is kept of a request until its batch has closed. Millions wait at once.
type ticket struct {
	serial  population.Serial
	batch   uint64 // of its acknowledgement, or else that was open when its owner was told
	index   uint64 // of its entry, if it is included
	id      request.ID
	key     mtc.Hash
	started time.Time
	// told is what its owner heard last. Pending stands for an order that was processing.
	told    api.State
	attempt uint8
	issued  bool // its owner has a certificate
	owed    bool // that is standalone and from an honest door, so a compact one must follow
}

// A group is the tickets of one status call.
type group struct {
	tickets   []ticket
	window    uint64 // to be published before the call is worth making
	notBefore time.Time
	rest      time.Duration // that it was last given
}

// A queue holds the groups that are not being asked about. The zero value is
// empty, and is safe for concurrent use.
type queue struct {
	mu      sync.Mutex
	groups  []*group
	filling map[uint64]*group // by window; each is also in groups
	taken   int
}

// add queues a new ticket.
func (q *queue) add(t ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	g := q.filling[t.batch]
	if g == nil || len(g.tickets) == api.MaxBulk {
		g = &group{window: t.batch}
		if q.filling == nil {
			q.filling = make(map[uint64]*group)
		}
		q.filling[t.batch], q.groups = g, append(q.groups, g)
	}
	g.tickets = append(g.tickets, t)
}

// take returns a group that is due with this many windows published, or nil.
// The caller must then call finish.
func (q *queue) take(published uint64, now time.Time) *group {
	q.mu.Lock()
	defer q.mu.Unlock()
	i := slices.IndexFunc(q.groups, func(g *group) bool { return g.window < published && !g.notBefore.After(now) })
	if i < 0 {
		return nil
	}
	g := q.groups[i]
	if q.filling[g.window] == g {
		delete(q.filling, g.window)
	}
	q.groups = slices.Delete(q.groups, i, i+1)
	q.taken++
	return g
}

// finish queues what is left of a group that was taken.
func (q *queue) finish(left ...*group) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.groups = append(q.groups, slices.DeleteFunc(left, func(g *group) bool { return len(g.tickets) == 0 })...)
	q.taken--
}

func (q *queue) empty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.groups) == 0 && q.taken == 0
}

// drain removes and returns every ticket.
func (q *queue) drain() (tickets []ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, g := range q.groups {
		tickets = append(tickets, g.tickets...)
	}
	q.groups, q.filling = nil, nil
	return tickets
}
