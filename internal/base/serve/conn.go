package serve

import (
	"bytes"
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
	freeHandshake   = 2 << 10 // bytes, in the connection's own cost
	handshakeFactor = 16      // a hello of many tiny names
	headerField     = 128     // a parsed field, beside its text
	freeHeader      = 2 << 10 // of a header's cost, in the connection's own
	bodyFactor      = 3       // a growing buffer, and what is decoded from it

	// maxSealed is what TLS may read without yielding a byte: two whole records.
	maxSealed = 34 << 10
)

// A wait is a set of things that a connection needs from its client.
type wait uint8

const (
	forHead  wait = 1 << iota // the next call
	forBody                   // the rest of this one
	forSpace                  // that it take the answer
	forEnd                    // that it read a refusal, before the connection is closed
)

// A conn is a connection that is paid for.
type conn struct {
	net.Conn
	budget  *budget
	serving *serving // nil if its calls cannot be parked
	proxied bool     // it comes from a trusted proxy

	peer    source.Source // the sender's, whoever its calls are from
	outer   Room          // what another listener has, if that has passed the call on
	replier Replier       // if such a call came in one piece
	kept    int64         // see Keep; only the handler's goroutine uses it

	inCall      atomic.Bool
	owesBody    atomic.Bool  // its call's body has not been read to the end
	reading     atomic.Bool  // from the socket
	received    atomic.Int64 // bytes that have been read from the socket
	away        atomic.Bool  // its replier's call has been parked
	headCost    atomic.Int64 // of what has been read since the last call
	lastLines   atomic.Int64 // in what net/http last read into its buffer
	prepaid     atomic.Int64 // for this call's answer
	sealed      atomic.Int64 // bytes that TLS has read since it yielded one
	shaken      atomic.Bool  // it has yielded one
	hasDeadline atomic.Bool  // for writing, set from above

	nonce     atomic.Pointer[string] // in its last answer, if that was to an ACME client
	dismissed atomic.Bool
	parting   atomic.Bool
	onShared  atomic.Bool // its last call was to the [Shared] name

	// The budget's lock guards the rest.
	source   source.Source
	called   bool       // it has carried a call
	posts    bool       // it has carried a POST, or a HEAD, by which an ACME client prepares one
	forwards bool       // it has carried a call that named another sender
	reserved bool       // see keep
	line     *list.List // of the budget's, in which it waits
	cost     int64
	answers  int64 // the part of cost that is large answers
	closed   bool
	waits    wait
	place    *list.Element // in that
	since    time.Time
}

func (c *conn) setWaiting(why wait, waits bool) {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.budget.setWaiting(c, why, waits)
}

// awaitBody begins the wait for a body. Until somebody asks for that, its client keeps nobody waiting.
func (c *conn) awaitBody() {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.budget.setWaiting(c, forBody, c.owesBody.Load())
}

// Read pays for a TLS handshake, and bounds what TLS can be made to buffer after it.
func (c *conn) Read(b []byte) (int, error) {
	c.reading.Store(true)
	n, err := c.Conn.Read(b)
	c.reading.Store(false)
	c.received.Add(int64(n))
	if !c.budget.secure {
		return n, err
	}
	sealed := c.sealed.Add(int64(n))
	if sealed-int64(n) > maxSealed {
		_ = c.Close()
		return 0, net.ErrClosed
	}
	if due := min(int64(n), sealed-freeHandshake); due > 0 && !c.shaken.Load() && !c.payOrClose(due*handshakeFactor) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *conn) payForHead(cost int64) bool {
	due := min(cost, c.headCost.Add(cost)-freeHeader)
	return due <= 0 || c.payOrClose(due)
}

func (c *conn) payOrClose(cost int64) bool {
	paid := c.budget.charge(c, cost, forBodies)
	if !paid {
		_ = c.Close()
	}
	return paid
}

func (c *conn) Write(b []byte) (int, error) {
	if !c.hasDeadline.Load() {
		_ = c.Conn.SetWriteDeadline(time.Now().Add(TransferTimeout)) // the write reports a closed connection
	}
	if c.budget.secure && !c.shaken.Load() {
		defer c.waitAnew() // the client could not go on without this part of the handshake
	}
	c.setWaiting(forSpace, true)
	defer c.setWaiting(forSpace, false)
	return c.Conn.Write(b)
}

func (c *conn) waitAnew() {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	c.budget.waitAnew(c)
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
	c.kept = 0
	c.onShared.Store(c.budget.shared().isCalled(r))
	c.budget.mu.Lock()
	c.called, c.forwards = true, c.forwards || r.Header["X-Forwarded-For"] != nil
	c.posts = c.posts || r.Method == http.MethodPost || r.Method == http.MethodHead
	c.budget.unreserve(c)
	c.budget.mu.Unlock()
	c.inCall.Store(true)
	c.reset(source.Of(r.RemoteAddr), max(header, 0), 0)
	c.owesBody.Store(r.Body != http.NoBody)
}

// endCall returns all that the call was charged.
func (c *conn) endCall() {
	c.inCall.Store(false)
	c.owesBody.Store(false)
	c.headCost.Store(0)
	c.prepaid.Store(0)
	c.reset(c.peer, 0, forHead)
	c.payForHead(c.lastLines.Load() * headerField) // they may be the next call's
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
		if c.beginCall(r); c.serving != nil {
			k := &keeper{ResponseWriter: w, conn: c}
			defer k.settle() // if the handler writes nothing
			w = k
		}
		if r.Body != http.NoBody {
			if c.serving != nil {
				_ = c.SetReadDeadline(time.Now().Add(TransferTimeout)) // net/http lifts it at the body's end
			}
			r = r.WithContext(r.Context()) // a copy, since net/http looks at its own body later
			r.Body = body{r.Body, c, r.ContentLength < 0}
		}
		next.ServeHTTP(w, r)
	})
}

// A body is paid for as it arrives. To charge the announced length would let a
// few silent connections use the budget up.
type body struct {
	io.ReadCloser
	conn    *conn
	chunked bool // it may end in a trailer
}

func (b body) Read(p []byte) (int, error) {
	if b.conn.serving == nil { // a relayed body does not come through a stream
		b.conn.awaitBody()
	}
	n, err := b.ReadCloser.Read(p)
	if err == io.EOF {
		b.conn.owesBody.Store(false)
		b.conn.setWaiting(forBody, false)
	}
	cost := int64(n) * bodyFactor
	if err == io.EOF && b.chunked {
		cost += b.conn.lastLines.Load() * headerField
	}
	if cost > 0 && !b.conn.budget.charge(b.conn, cost, forBodies) {
		return 0, ErrBusy
	}
	return n, err
}

// A WholeBody is a call's body that is in memory already.
type WholeBody struct{ bytes.Buffer }

// Close does nothing.
func (*WholeBody) Close() error { return nil }

// ReadBody returns up to limit bytes of a call's body. It makes no copy of a [WholeBody].
func ReadBody(r *http.Request, limit int) ([]byte, error) {
	if b, ok := r.Body.(*WholeBody); ok {
		return b.Next(limit), nil
	}
	return io.ReadAll(io.LimitReader(r.Body, int64(limit)))
}
