package serving

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

// HeaderReceived is how a balancer says that it sends a call that gets no answer to another
// worker. Its value is when the balancer got the call, in Unix milliseconds.
const HeaderReceived = "Lantern-Received"

// handBackTime is how long such a call waits for a link.
const handBackTime = 3 * time.Second

func receivedAt(r *http.Request) (time.Time, bool) {
	values := r.Header[HeaderReceived]
	if values == nil {
		return time.Time{}, false
	}
	ms, err := strconv.ParseInt(values[0], 10, 64)
	return time.UnixMilli(ms), err == nil
}

// sweepPause is how often calls are looked at for the end of their [Patience], which saves each a timer.
const sweepPause = 250 * time.Millisecond

// A pendingCall is an ACME call at the worker, until its client has an answer.
type pendingCall struct {
	id             uint64
	began, expires time.Time
	// returnable, unless it is zero, is when the call may go back to its balancer.
	returnable time.Time
	news       chan struct{} // it is done, or may be parked
	returned   atomic.Bool

	// The door's lock guards the rest. Its answer does not change once it is done.
	call   call
	answer *serve.Reply
	done   bool   // it has its answer, or no hope of one
	wake   func() // or nil, unless it is parked
}

// finish needs the door's lock.
func (e *pendingCall) finish() {
	if e.done = true; e.wake != nil {
		e.wake()
	}
	pace.Wake(e.news)
}

// post serves a call by the link.
func (d *Door) post(w http.ResponseWriter, r *http.Request) {
	body, ok := readBody(w, r, maxBody(r.URL.Path))
	if !ok {
		return
	}
	now, agent := time.Now(), r.UserAgent()
	e := &pendingCall{began: now, expires: now.Add(Patience), news: make(chan struct{}, 1), call: call{
		Method: r.Method, Target: r.URL.RequestURI(), Source: r.RemoteAddr, Body: body, Room: serve.RoomFor(r.Context()),
		ContentType: r.Header.Get("Content-Type"), Origin: r.Header.Get("Origin"),
		Agent: agent[:min(len(agent), maxAgent)], Host: r.Host[:min(len(r.Host), maxHost)],
	}}
	if e.call.size() > maxCall(r.URL.Path) { // escapes have made its path longer
		http.Error(w, "the URL is too long", http.StatusRequestURITooLong)
		return
	}
	if acme.Stays(agent) {
		e.expires = now.Add(acme.LongestStay + handBackTime)
	}
	if received, ok := receivedAt(r); ok {
		e.returnable = e.began.Add(handBackTime)
		e.began = e.began.Add(-min(max(time.Since(received), 0), Patience))
	}
	serve.Keep(r, e.call.size()+len(r.RequestURI))
	e.call.SignedBy = d.keys.signerOf(r.URL.Path, body)
	d.mu.Lock()
	d.lastID++
	e.id, d.pending[d.lastID] = d.lastID, e
	if d.offer(e); !d.sweeping {
		d.sweeping = true
		time.AfterFunc(sweepPause, d.sweep)
	}
	d.mu.Unlock()

	for {
		select {
		case <-e.news:
		case <-r.Context().Done():
			d.conclude(w, e)
			return
		}
		until := d.untilDone(e)
		if until == nil {
			d.conclude(w, e)
			return
		}
		if serve.Park(until, w, r, func(w http.ResponseWriter, _ error) context.Context {
			d.conclude(w, e)
			return nil
		}) {
			return
		}
	}
}

// untilDone readies a call to be parked, or returns nil if it is done.
func (d *Door) untilDone(e *pendingCall) (until context.Context) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !e.done {
		for _, text := range e.call.texts() {
			*text = strings.Clone(*text) // or it would keep the whole header
		}
		until, e.wake = context.WithCancel(context.Background())
	}
	return until
}

// sweep ends the calls that have waited too long, and runs again while there are any.
func (d *Door) sweep() {
	now := time.Now()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range d.pending {
		if now.After(e.expires) {
			e.finish()
		}
	}
	if d.sweeping = len(d.pending) > 0; d.sweeping {
		time.AfterFunc(sweepPause, d.sweep)
	}
}

// offer sends a call to the core. With no link, it waits for resume or goes back to its balancer. It needs mu.
func (d *Door) offer(e *pendingCall) {
	switch {
	case e.done:
	case d.link != nil:
		d.link.Send(&report{ID: e.id, Call: &e.call, Waited: time.Since(e.began)})
	case !e.returnable.IsZero():
		time.AfterFunc(time.Until(e.returnable), func() {
			d.mu.Lock()
			defer d.mu.Unlock()
			if d.link == nil {
				e.returned.Store(true) // however long the link has been down: another worker's may not be
				e.finish()
			}
		})
	}
}

// offerLater keeps a call for which the core has no room, as the kernel's queue would.
// The pause grows with its wait, so that a crowd does not keep the core from making room.
func (d *Door) offerLater(l *link.Link[task, report], e *pendingCall) {
	pause := min(retryPause+time.Since(e.began)/4, time.Second)
	time.AfterFunc(pause/2+rand.N(pause/2), func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.link == l { // A new link has it already.
			d.offer(e)
		}
	})
}

// conclude answers the client, and only then lets the core forget the call.
func (d *Door) conclude(w http.ResponseWriter, e *pendingCall) {
	defer d.forget(e)
	d.mu.Lock()
	e.done = true
	d.mu.Unlock()
	switch {
	case e.answer != nil && e.answer.Status != 0:
		e.answer.Write(w)
	case e.returned.Load():
		panic(http.ErrAbortHandler)
	default:
		acme.TryLater(w, errNoCore)
	}
	if flusher, ok := w.(http.Flusher); ok {
		flusher.Flush()
	}
}

func (d *Door) forget(e *pendingCall) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.pending, e.id)
	d.send(&report{ID: e.id, Over: true})
}

func (d *Door) perform(l *link.Link[task, report], t *task) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch e := d.pending[t.ID]; {
	case e == nil || e.done: // its client has gone
	case t.NoRoom:
		d.offerLater(l, e)
	case t.Answer != nil:
		e.answer = t.Answer
		e.finish()
	case t.Park:
		pace.Wake(e.news)
	case t.Key != nil:
		go func() { l.Send(&report{ID: t.ID, Signed: new(d.keys.learn(e.call.Body, t.Key))}) }()
	}
}
