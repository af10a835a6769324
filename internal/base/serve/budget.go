package serve

import (
	"container/list"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/limit"
)

// What a connection costs with a small call in progress: two goroutines' stacks
// and its buffers.
const (
	plainCost  = 32 << 10
	secureCost = 56 << 10
)

// A share is how many sixteenths of a budget may be in use for a purpose to get
// more. Each purpose so leaves room for those that matter more. The last
// sixteenth is only for sources that have little.
type share int64

const (
	forResting   share = 3 // reserved places, whatever else is in use
	forParking   share = 5
	forPolls     share = 8
	forOneSource share = 8 // the large answers of one source, whatever else is in use
	forHolding   share = 10
	forAnswers   share = 12
	forBodies    share = 14
	forSmall     share = 15 // a connection, and a call of up to smallCall
	whole        share = 16
)

const (
	smallCall = 128 << 10
	// A source has little while it has at most one part in littlePart.
	littlePart = 64
	// grace is how long a connection is safe from new ones and from large calls, which would
	// otherwise cut each other off and never finish.
	grace = time.Second
	// patience is how long a small call waits for room. In that time those that are silent lose their grace.
	patience = 2 * grace
	// settled is how long a connection has been idle before its client is unlikely to be using
	// it just as it is closed. Most clients do not send a call again.
	settled = 5 * time.Second
	// candidates is how many of the longest waiting are compared to find a victim.
	candidates = 16
)

// A budget is a listener's memory. It is safe for concurrent use.
type budget struct {
	connCost, parkedCost int64
	secure               bool
	files                files.Limit
	proxies              []netip.Prefix
	stopping             atomic.Bool
	shared               func() Shared

	mu      sync.Mutex
	size    int64
	used    int64
	held    limit.Usage[source.Source]
	answers limit.Usage[source.Source] // the part of held that is large answers
	waiting list.List                  // of *conn: those that wait for their clients, longest first
	resting list.List                  // of *conn: those that wait for their next call in a reserved place, and are not cut off
	idle    int64                      // the part of used that both hold

	reserved int64 // places, also of connections whose answer is on its way

	open, evicted, refused int64
}

func emptyBudget(size, connCost, parkedCost int64) *budget {
	return &budget{files: files.OfProcess(), shared: func() Shared { return Shared{} }, size: size, connCost: connCost, parkedCost: parkedCost, held: limit.Usage[source.Source]{}, answers: limit.Usage[source.Source]{}}
}

// newBudget returns the budget of a listener's connections.
func newBudget(size int64, secure bool) *budget {
	b := emptyBudget(size, plainCost, plainParkedCost)
	if b.secure = secure; secure {
		b.connCost, b.parkedCost = secureCost, secureParkedCost
	}
	fileCost := size / int64(b.files.ForListener())
	b.connCost, b.parkedCost = max(b.connCost, fileCost), max(b.parkedCost, fileCost)
	return b
}

func (b *budget) part(s share) int64 { return b.size / int64(whole) * int64(s) }

// admit returns raw as a connection of the budget. The caller has made room.
func (b *budget) admit(raw net.Conn) *conn {
	from := raw.RemoteAddr().String()
	c := &conn{Conn: raw, budget: b, peer: source.Of(from), outer: Ample}
	c.source = c.peer
	address := source.Address(from)
	c.proxied = slices.ContainsFunc(b.proxies, func(p netip.Prefix) bool { return p.Contains(address) })
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open++
	b.add(c, b.connCost)
	b.setWaiting(c, forHead, true)
	return c
}

// enter gives c its first bytes, if there is room.
func (b *budget) enter(c *conn, cost int64) bool {
	if !b.charge(c, cost, forSmall) {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open++
	return true
}

// charge gives c n more bytes, if there is room or some can be made.
func (b *budget) charge(c *conn, n int64, purpose share) bool {
	victims, ok := b.take(c, n, purpose)
	for waited := time.Duration(0); !ok && waited < patience && b.mayWait(c, n); waited += grace / 20 {
		closeAll(victims)
		time.Sleep(grace / 20)
		victims, ok = b.take(c, n, purpose)
	}
	if closeAll(victims); !ok {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.refused++
	}
	return ok
}

// mayWait reports whether c should wait for n bytes, where it would otherwise lose its call.
func (b *budget) mayWait(c *conn, n int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, relayed := c.Conn.(absent)
	return !relayed && !c.closed && b.isSmall(c, n) && b.hasGrace(c)
}

func (b *budget) take(c *conn, n int64, purpose share) (victims []*conn, ok bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.closed {
		return nil, false
	}
	mayGo := b.isUnsafe
	if b.isSmall(c, n) {
		purpose = forSmall
	} else { // To keep reconnecting must not keep the budget, so a source that has far more has no grace.
		mayGo = func(v *conn) bool { return time.Since(v.since) >= grace || b.held[v.source] > 2*(b.held[c.source]+n) }
	}
	large := purpose == forAnswers
	if b.hasLittle(c.source, n) {
		purpose = whole
	}
	if large && b.answers[c.source]+n > b.part(forOneSource) {
		return nil, false
	}
	if victims, ok = b.evictTo(b.part(purpose)-n, c, mayGo); !ok {
		return victims, false
	}
	if !c.inCall.Load() && c.cost+n > b.connCost+reservedHead {
		b.unreserve(c)
	}
	b.add(c, n)
	if large {
		c.answers += n
		b.answers.Add(c.source, n)
	}
	return victims, true
}

func (b *budget) room(c *conn) Room {
	tight := b.files.Tight()
	b.mu.Lock()
	defer b.mu.Unlock()
	var extra share
	if b.hasLittle(c.source, 0) {
		extra++ // not all that is left, since many sources may have little
	}
	room := Full
	for _, purpose := range [...]share{forHolding, forPolls, forParking} {
		if b.taken() <= b.part(purpose+extra) {
			room++
		}
	}
	if tight {
		room = min(room, Tight)
	}
	return min(room, c.outer)
}

func (b *budget) connections() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.open
}

// The methods below need mu.

// taken returns the part of used that no eviction can free.
func (b *budget) taken() int64 { return b.used - b.idle + int64(b.resting.Len())*b.connCost }

func (b *budget) isBehind() bool { return b.taken() > b.part(forBodies) }

func (b *budget) isSmall(c *conn, more int64) bool { return c.cost+more <= b.connCost+smallCall }

func (b *budget) hasLittle(s source.Source, more int64) bool {
	return b.held[s]+more <= b.size/littlePart
}

// add changes what c costs. That falls only when its call is over.
func (b *budget) add(c *conn, n int64) {
	if n < 0 && c.answers > 0 {
		b.answers.Add(c.source, -c.answers)
		c.answers = 0
	}
	c.cost += n
	b.used += n
	if c.place != nil {
		b.idle += n
	}
	b.held.Add(c.source, n)
}

// setWaiting notes whether c waits for its client for one reason.
func (b *budget) setWaiting(c *conn, why wait, waits bool) {
	c.waits &^= why
	if waits && !c.closed {
		c.waits |= why
	}
	var line *list.List
	if c.waits == forHead && c.reserved {
		line = &b.resting
	} else if c.waits != 0 {
		line = &b.waiting
	}
	if c.line != line && c.line != nil {
		c.line.Remove(c.place)
		c.line, c.place = nil, nil
		b.idle -= c.cost
	}
	if c.line != line {
		c.line, c.place, c.since = line, line.PushBack(c), time.Now()
		b.idle += c.cost
	}
}

// release takes back all that c has, for good.
func (b *budget) release(c *conn) {
	if !c.closed {
		b.setWaiting(c, c.waits, false)
		b.unreserve(c)
		b.add(c, -c.cost)
		c.closed = true
		b.open--
	}
}
