package serving

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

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
	ms, err := strconv.ParseInt(r.Header.Get(HeaderReceived), 10, 64)
	return time.UnixMilli(ms), err == nil
}

// An errand is an ACME call at the worker, until its client has an answer.
type errand struct {
	id     uint64
	call   *call
	target *url.URL
	began  time.Time
	park   chan struct{}
	answer atomic.Pointer[answer]
	done   context.Context // ends at the answer, or when there is no hope of one
	finish context.CancelFunc

	// returnable, unless it is zero, is when the call may go back to its balancer.
	returnable time.Time
	returned   atomic.Bool
}

// post serves a call by the link.
func (d *Door) post(w http.ResponseWriter, r *http.Request) {
	body, ok := readBody(w, r, int64(maxBody(r.URL.Path)))
	if !ok {
		return
	}
	e := &errand{target: r.URL, began: time.Now(), park: make(chan struct{}, 1), call: &call{
		Method: r.Method, Target: r.URL.RequestURI(), Source: r.RemoteAddr, Body: body, Room: serve.RoomFor(r.Context()),
		ContentType: r.Header.Get("Content-Type"), Origin: r.Header.Get("Origin"),
		Agent: r.UserAgent()[:min(len(r.UserAgent()), maxAgent)], Host: r.Host[:min(len(r.Host), maxHost)],
	}}
	if e.call.size() > maxCall(r.URL.Path) { // escapes have made its path longer
		http.Error(w, "the URL is too long", http.StatusRequestURITooLong)
		return
	}
	if received, ok := receivedAt(r); ok {
		e.returnable = e.began.Add(handBackTime)
		e.began = e.began.Add(-min(max(time.Since(received), 0), Patience))
	}
	serve.Keep(r, e.call.size()+len(r.RequestURI))
	e.call.SignedBy = d.keys.signerOf(r.URL.Path, body)
	e.done, e.finish = context.WithTimeout(context.Background(), Patience)
	d.mu.Lock()
	d.lastID++
	e.id, d.errands[d.lastID] = d.lastID, e
	d.offer(e)
	d.mu.Unlock()

	for e.done.Err() == nil {
		select {
		case <-e.park:
			if serve.Park(e.done, w, r, func(w http.ResponseWriter, _ error) context.Context {
				d.conclude(w, e)
				return nil
			}) {
				return
			}
		case <-r.Context().Done():
			e.finish()
		case <-e.done.Done():
		}
	}
	d.conclude(w, e)
}

// offer sends a call to the core. With no link, it waits for resume or goes back to its balancer. It needs mu.
func (d *Door) offer(e *errand) {
	switch {
	case e.done.Err() != nil:
	case d.link != nil:
		d.link.Send(&report{ID: e.id, Call: e.call, Waited: time.Since(e.began)})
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
func (d *Door) offerLater(l *link.Link[task, report], e *errand) {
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
func (d *Door) conclude(w http.ResponseWriter, e *errand) {
	defer d.forget(e)
	e.finish()
	switch a := e.answer.Load(); {
	case a != nil && a.Status != 0:
		a.write(w)
	case e.returned.Load():
		panic(http.ErrAbortHandler)
	default:
		tryLater(w, e.target, errNoCore)
	}
	if flusher, ok := w.(http.Flusher); ok {
		flusher.Flush()
	}
}

func (d *Door) forget(e *errand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.errands, e.id)
	d.send(&report{ID: e.id, Over: true})
}

func (d *Door) perform(l *link.Link[task, report], t *task) {
	d.mu.Lock()
	e := d.errands[t.ID]
	d.mu.Unlock()
	switch {
	case e == nil: // its client has gone
	case t.NoRoom:
		d.offerLater(l, e)
	case t.Answer != nil:
		e.answer.Store(t.Answer)
		e.finish()
	case t.Park:
		pace.Wake(e.park)
	case t.Key != nil:
		go func() { l.Send(&report{ID: t.ID, Signed: new(d.keys.learn(e.call.Body, t.Key))}) }()
	}
}
