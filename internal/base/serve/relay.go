package serve

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/source"
)

// What a call costs that has no connection here: a goroutine's stack while it is
// served, and a few closures while it is parked or its answer is on its way.
const (
	relayedCost = 16 << 10
	restingCost = 4 << 10
)

// A Relay is the budget for the calls that another process's listener passes on. Their
// handlers use [Charge], [MayHold] and [Park] as ever. It is safe for concurrent use.
type Relay struct {
	budget *budget
	guard  func(http.Handler) http.Handler
}

// NewRelay returns a Relay with no memory yet. The name is as a Server's.
func NewRelay(name string, m *Monitor) *Relay {
	b := emptyBudget(0, relayedCost, restingCost)
	m.watch(name, b)
	return &Relay{b, m.guard(name)}
}

// Resize sets the budget, in bytes. Calls keep what they have.
func (r *Relay) Resize(memory int64) {
	r.budget.mu.Lock()
	defer r.budget.mu.Unlock()
	r.budget.size = memory
}

// Stream serves a call whose body and answer flow, and reports whether there was room.
func (r *Relay) Stream(w http.ResponseWriter, req *http.Request, outer Room, h http.Handler) bool {
	s := &flow{ResponseWriter: w, control: http.NewResponseController(w)}
	c := &conn{Conn: absent{close: s.interrupt}, budget: r.budget, source: source.Of(req.RemoteAddr), outer: outer}
	if !r.budget.enter(c, relayedCost) {
		return false
	}
	defer c.Close()
	defer s.end()
	s.conn = c
	req = req.WithContext(context.WithValue(req.Context(), connKey{}, c))
	if req.ContentLength == 0 {
		req.Body = http.NoBody
	}
	metered(r.guard(h)).ServeHTTP(s, req)
	return true
}

// absent stands for the connection of a relayed call, which can only be closed.
type absent struct {
	net.Conn
	close func()
}

func (a absent) Close() error {
	a.close()
	return nil
}

// A flow is the http.ResponseWriter of a streamed call.
type flow struct {
	http.ResponseWriter
	conn *conn

	mu      sync.Mutex
	control *http.ResponseController // nil once the call has ended
}

func (f *flow) Unwrap() http.ResponseWriter { return f.ResponseWriter }

func (f *flow) Write(b []byte) (int, error) {
	if !f.conn.payForWrite(len(b)) {
		return 0, net.ErrClosed
	}
	f.conn.setWaiting(forSpace, true)
	defer f.conn.setWaiting(forSpace, false)
	return f.ResponseWriter.Write(b)
}

func (f *flow) interrupt() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.control != nil {
		_, _ = f.control.SetReadDeadline(time.Unix(1, 0)), f.control.SetWriteDeadline(time.Unix(1, 0))
	}
}

func (f *flow) end() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.control = nil
}

// A Replier carries the answer to a call that came in one piece.
type Replier interface {
	// Parked says that the answer will be long in coming.
	Parked()
	// Reply is called once, with no status if the handler has panicked. It must keep nothing.
	Reply(Reply)
}

// A Call came in one piece, and is paid for until it is closed.
type Call struct {
	conn    conn
	serving serving
}

// Accept pays for a call of size bytes from the client at remote, if there is room. It may
// be parked until parking ends.
func (r *Relay) Accept(parking context.Context, remote string, size int, outer Room, to Replier) (*Call, bool) {
	c := &Call{
		conn:    conn{Conn: absent{close: func() {}}, budget: r.budget, source: source.Of(remote), outer: outer, replier: to},
		serving: serving{ctx: parking, guard: r.guard},
	}
	c.conn.serving = &c.serving
	return c, r.budget.enter(&c.conn, relayedCost+int64(size)*bodyFactor)
}

// Context returns the context that the call's request must have.
func (c *Call) Context(parent context.Context) context.Context {
	return context.WithValue(parent, connKey{}, &c.conn)
}

// Serve gives the replier h's answer, now or when the call wakes.
func (c *Call) Serve(h http.Handler, req *http.Request) {
	w := &recorder{to: c.conn.deliver}
	defer func() {
		if panicked := recover() != nil; panicked || !c.conn.away.Load() { // The guard has reported it.
			w.end(panicked)
		}
	}()
	c.serving.guard(h).ServeHTTP(w, req)
}

// Shrink returns what the call has been charged, but for n bytes. Its handler must have answered.
func (c *Call) Shrink(n int) { c.conn.rest(int64(n) - restingCost) }

// Close returns what the call has been charged.
func (c *Call) Close() { _ = c.conn.Close() }

func (c *conn) deliver(r Reply) {
	c.rest(int64(len(r.Body)))
	c.replier.Reply(r)
}
