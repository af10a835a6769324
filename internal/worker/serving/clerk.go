package serving

import (
	"bytes"
	"net/http"
	"net/url"
	"sync"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/serve"
)

// Most of a call's time at the core is spent waiting for memory that it is the first to touch: a
// new stack, a request, an answer and their headers. So a clerk keeps all that from call to call,
// and the one that has worked last is taken first.

const (
	// maxIdle is about as many as one sync of the orders sets free at full load.
	maxIdle = 2048
	// maxKept is the largest answer whose buffer serves again.
	maxKept = 16 << 10
)

// clerks are those that are idle. It is safe for concurrent use.
type clerks struct {
	mu      sync.Mutex
	idle    []*clerk
	stopped bool
}

// A clerk is a goroutine that serves one call at a time.
type clerk struct {
	next chan job // closed to end it
	*desk
}

type job struct {
	*visit
	*call
	target *url.URL
}

// A desk has all that a handler is given. One that parks its call may keep it.
type desk struct {
	request http.Request
	header  http.Header
	values  [3]string
	body    body
	answer  serve.Answer
}

// body lets the handler have the bytes with no copy.
type body struct{ bytes.Buffer }

func (*body) Close() error { return nil }

// serve never waits.
func (cs *clerks) serve(j job) {
	var c *clerk
	cs.mu.Lock()
	if last := len(cs.idle) - 1; last >= 0 {
		c, cs.idle = cs.idle[last], cs.idle[:last]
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
	if cs.stopped || len(cs.idle) == maxIdle {
		return false
	}
	cs.idle = append(cs.idle, c)
	return true
}

func (cs *clerks) stop() {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, c := range cs.idle {
		close(c.next)
	}
	cs.idle, cs.stopped = nil, true
}

func (c *clerk) serve(j job) {
	if c.desk == nil {
		c.desk = new(desk)
		c.header = http.Header{"Content-Type": c.values[0:1:1], "Origin": c.values[1:2:2], "User-Agent": c.values[2:]}
	}
	c.values, c.body.Buffer = [...]string{j.ContentType, j.Origin, j.Agent}, *bytes.NewBuffer(j.Body)
	r := http.Request{
		Method: j.Method, URL: j.target, RequestURI: j.Target, RemoteAddr: j.Source, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: c.header, Body: &c.body, ContentLength: int64(len(j.Body)),
	}
	c.request = *r.WithContext(acme.WithRelay(j.letter.Context(j.ctx), j.visit))
	if parked := j.letter.Serve(j.shift.handler, &c.request, &c.answer); parked || c.answer.Cap() > maxKept {
		c.desk = nil
	}
}
