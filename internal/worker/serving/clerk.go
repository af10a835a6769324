package serving

import (
	"bytes"
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
)

// Most of a call's time at the core is spent waiting for memory that it is the first to touch: a
// new stack, a request, an answer and their headers. So a clerk keeps all that from call to call,
// and the one that has worked last is taken first.

// maxKept is the largest answer whose buffer serves again.
const maxKept = 16 << 10

// clerks are those that are idle. It is safe for concurrent use.
type clerks struct {
	mu      sync.Mutex
	idle    []*clerk
	unused  int // the first so many have been idle since the last dismissal
	stopped bool
}

// A clerk is a goroutine that serves one call at a time.
type clerk struct {
	next chan job // closed to end it
	*handlerState
}

type job struct {
	*visit
	*call
	target *url.URL
}

// A handlerState has all that a handler is given. One that parks its call may keep it.
type handlerState struct {
	request http.Request
	header  http.Header
	values  [3]string
	body    serve.WholeBody
	answer  serve.Answer
}

// serve never waits.
func (cs *clerks) serve(j job) {
	var c *clerk
	cs.mu.Lock()
	if last := len(cs.idle) - 1; last >= 0 {
		c, cs.unused = cs.idle[last], min(cs.unused, last)
		cs.idle = slices.Delete(cs.idle, last, last+1)
	}
	cs.mu.Unlock()
	if c == nil {
		c = &clerk{next: make(chan job, 1)}
		go func() {
			for j := range c.next {
				if c.serve(j); !cs.rest(c) {
					return
				}
			}
		}()
	}
	c.next <- j
}

func (cs *clerks) rest(c *clerk) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if !cs.stopped {
		cs.idle = append(cs.idle, c)
	}
	return !cs.stopped
}

// dismiss ends each clerk that has had no call for a second, since nobody pays for those, and all when ctx ends.
func (cs *clerks) dismiss(ctx context.Context) {
	for running := true; running; {
		running = pace.For(ctx, time.Second)
		cs.mu.Lock()
		if cs.stopped = !running; cs.stopped {
			cs.unused = len(cs.idle)
		}
		for _, c := range cs.idle[:cs.unused] {
			close(c.next)
		}
		cs.idle = slices.Delete(cs.idle, 0, cs.unused)
		cs.unused = len(cs.idle)
		cs.mu.Unlock()
	}
}

func (c *clerk) serve(j job) {
	if c.handlerState == nil {
		c.handlerState = new(handlerState)
		c.header = http.Header{"Content-Type": c.values[0:1:1], "Origin": c.values[1:2:2], "User-Agent": c.values[2:3:3]}
	}
	c.values, c.body.Buffer = [...]string{j.ContentType, j.Origin, j.Agent}, *bytes.NewBuffer(j.Body)
	r := http.Request{
		Method: j.Method, Host: j.Host, URL: j.target, RequestURI: j.Target, RemoteAddr: j.Source, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: c.header, Body: &c.body, ContentLength: int64(len(j.Body)),
	}
	c.request = *r.WithContext(acme.WithRelay(j.letter.Context(j.ctx), j.visit))
	if parked := j.letter.Serve(j.shift.handler, &c.request, &c.answer); parked || c.answer.Cap() > maxKept {
		c.handlerState = nil
	}
}
