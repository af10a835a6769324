package serve

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"
)

// What a parked call costs: its connection and a shallow stack, and no buffer of net/http's.
const (
	plainParkedCost  = 8 << 10
	secureParkedCost = 14 << 10
)

// ErrHungUp is why a parked call ends if its client has left.
var ErrHungUp = errors.New("the client has hung up")

// A Waker goes on with a parked call. It answers on w and returns nil, or writes nothing and
// returns what to wait for next. It must answer if there is a reason to end.
type Waker func(w http.ResponseWriter, end error) (until context.Context)

// Park keeps a call open, at a small part of the cost of a handler that waits. The
// handler must have read the body, and must return if Park reports true. When until
// ends, the client hangs up or the server stops, wake is called on a goroutine of its
// own, with the headers that w had. It should keep nothing of r, or say so with [Keep].
//
// Park reports false if there is no room. Outside a [Server] it waits, and answers on w.
func Park(until context.Context, w http.ResponseWriter, r *http.Request, wake Waker) bool {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok {
		for end := error(nil); until != nil; until = wake(w, end) {
			select {
			case <-until.Done():
			case <-r.Context().Done():
				end = ErrHungUp
			}
		}
		return true
	}
	if c.serving == nil || c.budget.room(c) < Fair {
		return false
	}
	p := &parked{conn: c, method: strings.Clone(r.Method), path: strings.Clone(r.URL.Path), wake: wake}
	if len(w.Header()) > 0 {
		p.header = w.Header()
	}
	if c.replier != nil {
		c.away.Store(true)
		c.replier.Parked()
		unwatch := context.AfterFunc(r.Context(), func() { p.end(ErrHungUp) })
		p.finish = func(r Reply) {
			unwatch()
			c.deliver(r)
		}
	} else {
		client, buffered, err := http.NewResponseController(w).Hijack()
		if err != nil {
			return false
		}
		p.watch(client, !r.Close && r.ProtoAtLeast(1, 1) && buffered.Reader.Buffered() == 0)
	}
	c.rest(c.kept)
	p.unwatch = context.AfterFunc(c.serving.ctx, func() { p.end(context.Canceled) })
	p.wait(until)
	return true
}

// brief is about as long as a challenge takes.
const brief = 3 * time.Second

// Await reports whether until ends soon, for which it waits only while there is ample room.
// To park a call saves memory, and costs the CPU of two more goroutines and their buffers.
func Await(until context.Context, r *http.Request) bool {
	if RoomFor(r.Context()) < Ample {
		return false
	}
	select {
	case <-until.Done():
		return true
	case <-time.After(brief):
	case <-Stopping(r.Context()):
	case <-r.Context().Done():
	}
	return false
}

// Keep says that a call's waker will keep n bytes of it, which are then paid for while it is parked.
func Keep(r *http.Request, n int) {
	if c, ok := r.Context().Value(connKey{}).(*conn); ok {
		c.kept = int64(n)
	}
}

type parked struct {
	conn         *conn
	method, path string
	header       http.Header
	wake         Waker
	finish       func(Reply) // with no status after a panic
	unwatch      func() bool // the server's end

	mu        sync.Mutex
	ended     error
	interrupt func() // the present wait
}

// end has the call answered now.
func (p *parked) end(why error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended = cmp.Or(p.ended, why); p.interrupt != nil {
		p.interrupt()
	}
}

func (p *parked) wait(until context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	stop := context.AfterFunc(until, p.resume)
	p.interrupt = func() {
		if stop() {
			go p.resume()
		}
	}
	if p.ended != nil {
		p.interrupt()
	}
}

func (p *parked) resume() {
	w := &recorder{header: p.header, to: func(r Reply) {
		p.unwatch()
		p.finish(r)
	}}
	var next context.Context
	defer func() {
		if panicked := recover() != nil; next == nil { // The guard has reported it.
			w.end(panicked)
		} else {
			p.wait(next)
		}
	}()
	p.mu.Lock()
	end := p.ended
	p.mu.Unlock()
	p.conn.serving.guard(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		next = p.wake(w, end)
	})).ServeHTTP(w, &http.Request{Method: p.method, URL: &url.URL{Path: p.path}})
}

// watch listens for the client to hang up. After the answer, it gives the connection back to
// the server if that may be kept. It may not if a byte of the next call has been taken.
func (p *parked) watch(client net.Conn, keep bool) {
	silent := make(chan bool, 1)
	go func() {
		n, err := client.Read(make([]byte, 1))
		stopped := errors.Is(err, os.ErrDeadlineExceeded)
		if silent <- stopped; n == 0 && !stopped {
			p.end(ErrHungUp)
		}
	}()
	p.finish = func(r Reply) {
		c, header := p.conn, http.Header{}
		r.Fields.addTo(header)
		_ = client.SetReadDeadline(time.Unix(1, 0)) // or it is closed, which ends the read too
		c.note(header)
		keep = <-silent && keep && r.Status != 0 && header.Get("Connection") != "close" && !c.serving.returned.isClosed() && c.keep()
		if r.Status == 0 || r.send(client, header, keep) != nil || !keep {
			_ = client.Close()
			return
		}
		c.endCall()
		c.serving.returned.put(client)
	}
}

// serving is what a parked call needs of the server that took it.
type serving struct {
	ctx      context.Context // ends when parked calls must be answered
	guard    func(http.Handler) http.Handler
	returned *returned // nil in a Relay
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
