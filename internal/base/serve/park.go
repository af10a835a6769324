package serve

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"
)

// What a parked call costs: its connection, and no goroutine or buffer of net/http's.
const (
	plainParkedCost  = 4 << 10
	secureParkedCost = 10 << 10
)

// A Waker goes on with a parked call. It answers on w and returns nil, or, unless this
// is its last chance, writes nothing and returns what to wait for next.
type Waker func(w http.ResponseWriter, last bool) (until context.Context)

// Park keeps a call open, at a small part of the cost of a handler that waits. The
// handler must have read the body, and must return if Park reports true. When until
// ends or the server stops, wake is called on a goroutine of its own, with the
// headers that w had. The connection is closed after the answer.
//
// Park reports false if there is no room. Outside a [Server] it waits, and answers on w.
func Park(until context.Context, w http.ResponseWriter, r *http.Request, wake Waker) bool {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok {
		for ; until != nil; until = wake(w, r.Context().Err() != nil) {
			select {
			case <-until.Done():
			case <-r.Context().Done():
			}
		}
		return true
	}
	if c.serving == nil || c.budget.room(c) < Ample {
		return false
	}
	p := &parked{serving: c.serving, method: r.Method, path: r.URL.Path, wake: wake, header: w.Header(), finish: c.deliver}
	if c.courier != nil {
		c.away.Store(true)
		c.courier.Parked()
	} else {
		client, _, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return false
		}
		p.finish = func(a *Answer) { a.sendLast(client) }
	}
	c.rest(0)
	p.wait(until)
	return true
}

type parked struct {
	*serving
	method, path string
	header       http.Header
	wake         Waker
	finish       func(*Answer) // with nil after a panic
}

func (p *parked) wait(until context.Context) {
	until, stopWaiting := context.WithCancel(until)
	unwatch := context.AfterFunc(p.ctx, stopWaiting)
	context.AfterFunc(until, func() {
		unwatch()
		if answer, next := p.resume(); next != nil {
			p.wait(next)
		} else {
			p.finish(answer)
		}
	})
}

func (p *parked) resume() (answer *Answer, next context.Context) {
	defer func() { _ = recover() }() // the guard has reported it
	w := &Answer{header: p.header}
	p.guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		next = p.wake(w, p.ctx.Err() != nil)
	})).ServeHTTP(w, &http.Request{Method: p.method, URL: &url.URL{Path: p.path}})
	return w, next
}

// serving is what a parked call or a late answer needs of the server that took it.
type serving struct {
	ctx   context.Context
	guard func(http.Handler) http.Handler
	late  *lateBudget // nil in a Relay
}

// rest lowers c's cost to that of a call with no goroutine, which keeps some bytes.
func (c *conn) rest(kept int64) {
	b := c.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if !c.closed {
		b.setWaiting(c, c.waits, false)
		b.add(c, b.parkedCost+kept-c.cost)
	}
}

// An Answer is the http.ResponseWriter of a call that is answered in one piece.
type Answer struct {
	header       http.Header
	status       int
	bytes.Buffer // the body
	// Delay is for the listener that has the client: see [AnswerLate].
	Delay time.Duration
}

// Header implements http.ResponseWriter.
func (a *Answer) Header() http.Header { return a.header }

// WriteHeader implements http.ResponseWriter.
func (a *Answer) WriteHeader(status int) { a.status = status }

// Status returns the HTTP status.
func (a *Answer) Status() int { return max(a.status, http.StatusOK) }

// sendLast sends the answer, unless it is nil, and closes the connection.
func (a *Answer) sendLast(to net.Conn) {
	defer to.Close()
	if a != nil {
		a.send(to)
	}
}

// send writes the answer as its connection's last.
func (a *Answer) send(to io.Writer) {
	response := http.Response{
		ProtoMajor: 1, ProtoMinor: 1, StatusCode: a.Status(), Header: a.header,
		ContentLength: int64(a.Len()), Body: io.NopCloser(a), Close: true,
	}
	buffered := bufio.NewWriter(to)
	_ = response.Write(buffered) // both fail only if the client has gone
	_ = buffered.Flush()
}
