package serve

import (
	"bufio"
	"net"
	"net/http"
	"time"
)

// To close an idle connection races with its client's next call, and clients do not repeat a POST. So
// once a connection has carried one, each answer either ends it, or reserves its place until the next call.
// Only an ACME client's own TLS connection does with neither: see farewell.go. A proxy's may carry a client that repeats nothing.

// reservedHead is how much of the next call's header a reserved place covers.
const reservedHead = 8 << 10

// mayKeep reports whether a connection may stay open after its call. Otherwise it would
// soon be cut off, have another cut off that is still in use, or keep new ones out.
func (b *budget) mayKeep() bool {
	tight := b.files.Tight()
	b.mu.Lock()
	defer b.mu.Unlock()
	oldest := b.waiting.Front()
	return !b.stopping.Load() && !tight && !b.isBehind() && (b.used <= b.part(forAnswers) || oldest != nil && time.Since(oldest.Value.(*conn).since) >= settled)
}

// keep is mayKeep for a connection whose answer is about to leave. It reserves the place of one that posts.
func (c *conn) keep() bool {
	b := c.budget
	var name Shared
	if c.onShared.Load() {
		name = b.shared()
	}
	if !b.mayKeep() || name.Aside {
		return false
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return !c.posts || (c.proxied || b.hasLittle(c.source, 0)) && b.reserve(c) || b.secure && !c.proxied && !c.forwards && c.nonce.Load() != nil ||
		name.Busy // Its client could not connect again.
}

// spare reserves a place for a connection that may be in a proxy's pool, where the next call can take
// one that has never been used. It needs mu.
func (b *budget) spare(c *conn) bool {
	return c.proxied && c.waits == forHead && c.cost <= b.connCost+reservedHead && b.reserve(c)
}

// reserve reports whether c has a place, if one was left. It needs mu.
func (b *budget) reserve(c *conn) bool {
	if !c.reserved && !c.closed && (b.reserved+1)*b.connCost <= b.part(forResting) {
		c.reserved = true
		b.reserved++
		b.setWaiting(c, 0, false)
	}
	return c.reserved
}

// unreserve lets c be cut off like any other. It needs mu.
func (b *budget) unreserve(c *conn) {
	if c.reserved {
		c.reserved = false
		b.reserved--
		b.setWaiting(c, 0, false)
	}
}

// spareAll is for a server that begins to stop.
func (b *budget) spareAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for at := b.waiting.Front(); at != nil; {
		c := at.Value.(*conn)
		at = at.Next()
		b.spare(c)
	}
}

// unreserveAll is for one that has waited long enough.
func (b *budget) unreserveAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.resting.Len() > 0 {
		c := b.resting.Front().Value.(*conn)
		b.unreserve(c)
		b.waiting.MoveToFront(c.place)
		c.since = time.Time{}
	}
}

// A keeper settles whether a connection is kept when its answer begins, which may be long after its call did.
type keeper struct {
	http.ResponseWriter
	conn    *conn
	settled bool
}

func (k *keeper) settle() {
	if k.settled {
		return
	}
	if k.conn.note(k.Header()); k.Header().Get("Connection") != "close" && !k.conn.keep() {
		k.Header().Set("Connection", "close")
	}
	k.settled = true
}

func (k *keeper) WriteHeader(status int) {
	k.settle()
	k.ResponseWriter.WriteHeader(status)
}

func (k *keeper) Write(b []byte) (int, error) {
	k.settle()
	return k.ResponseWriter.Write(b)
}

func (k *keeper) Flush() {
	k.settle()
	_ = http.NewResponseController(k.ResponseWriter).Flush() // or the client has gone
}

func (k *keeper) Unwrap() http.ResponseWriter { return k.ResponseWriter }

// Hijack leaves the matter to whoever answers.
func (k *keeper) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	k.settled = true
	return http.NewResponseController(k.ResponseWriter).Hijack()
}
