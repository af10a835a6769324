package serve

import (
	"container/list"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/source"
)

// What is read costs more than its length, once it is parsed.
const (
	freeHead    = 4 << 10 // of a handshake and a header, in the connection's own cost
	headFactor  = 12      // a header of many tiny fields
	headerField = 128     // a parsed field, beside its text
	freeHeader  = 2 << 10
	bodyFactor  = 3 // a growing buffer, and what is decoded from it
)

// A wait is a set of things that a connection needs from its client.
type wait uint8

const (
	forHead  wait = 1 << iota // the next call
	forBody                   // the rest of this one
	forSpace                  // that it take the answer
)

// A conn is a connection that is paid for.
type conn struct {
	net.Conn
	budget  *budget
	serving *serving

	inCall      atomic.Bool
	headBytes   atomic.Int64 // read since the last call
	hasDeadline atomic.Bool  // for writing, set from above

	// The budget's lock guards the rest.
	source source.Source
	cost   int64
	closed bool
	waits  wait
	place  *list.Element // in the budget's waiting list
	since  time.Time
}

func (c *conn) setWaiting(why wait, waits bool) {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.budget.setWaiting(c, why, waits)
}

// Read pays for a handshake and a header. A body is paid for as it is used.
func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.inCall.Load() {
		return n, err
	}
	if due := min(int64(n), c.headBytes.Add(int64(n))-freeHead); due > 0 && !c.budget.charge(c, due*headFactor, forBodies) {
		_ = c.Close()
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	if !c.hasDeadline.Load() {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(TransferTimeout)) // the write reports a closed connection
	}
	c.setWaiting(forSpace, true)
	defer c.setWaiting(forSpace, false)
	return c.Conn.Write(b)
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.hasDeadline.Store(!t.IsZero())
	return c.Conn.SetWriteDeadline(t)
}

func (c *conn) Close() error {
	c.budget.mu.Lock()
	c.budget.release(c)
	c.budget.mu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// beginCall puts the connection down to the call's source, which behind a proxy
// changes from call to call, and settles the cost of the header.
func (c *conn) beginCall(r *http.Request) {
	header := int64(len(r.RequestURI)*2 - freeHeader)
	for name, values := range r.Header {
		for _, value := range values {
			header += int64(headerField + len(name) + len(value))
		}
	}
	var waits wait
	if r.Body != http.NoBody {
		waits = forBody
	}
	c.inCall.Store(true)
	c.reset(source.Of(r.RemoteAddr), max(header, 0), waits)
}

// endCall returns all that the call was charged.
func (c *conn) endCall() {
	c.inCall.Store(false)
	c.headBytes.Store(0)
	c.reset(source.Of(c.RemoteAddr().String()), 0, forHead)
}

// reset starts a new stage of the connection's life. The extra bytes are in
// memory already, so they cannot be refused.
func (c *conn) reset(from source.Source, extra int64, waits wait) {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.closed {
		return
	}
	b.setWaiting(c, c.waits, false)
	b.add(c, -c.cost)
	c.source = from
	b.add(c, b.connCost+extra)
	b.setWaiting(c, waits, true)
}

// metered makes each call pay for its header and body.
func metered(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c := r.Context().Value(connKey{}).(*conn)
		c.beginCall(r)
		if r.Body != http.NoBody {
			r = r.WithContext(r.Context()) // a copy, since net/http looks at its own body later
			r.Body = body{r.Body, c}
		}
		next.ServeHTTP(w, r)
	})
}

// A body is paid for as it arrives. To charge the announced length would let a
// few silent connections use the budget up.
type body struct {
	io.ReadCloser
	conn *conn
}

func (b body) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 && !b.conn.budget.charge(b.conn, int64(n)*bodyFactor, forBodies) {
		return 0, ErrBusy
	}
	if err == io.EOF {
		b.conn.setWaiting(forBody, false)
	}
	return n, err
}
