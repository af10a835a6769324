package serving

import (
	"context"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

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
}

// post serves a call by the link.
func (d *Door) post(w http.ResponseWriter, r *http.Request) {
	body, ok := readBody(w, r, maxBody)
	if !ok {
		return
	}
	e := &errand{target: r.URL, began: time.Now(), park: make(chan struct{}, 1), call: &call{
		Method: r.Method, Target: r.URL.RequestURI(), Source: r.RemoteAddr, Body: body, Room: serve.RoomFor(r.Context()),
		ContentType: r.Header.Get("Content-Type"), Origin: r.Header.Get("Origin"), Agent: r.UserAgent(),
	}}
	if e.call.size() > maxCall { // escapes have made its path longer
		http.Error(w, "the URL is too long", http.StatusRequestURITooLong)
		return
	}
	e.call.SignedBy = d.keys.signerOf(r.URL.Path, body)
	e.done, e.finish = context.WithTimeout(context.Background(), Patience)
	d.mu.Lock()
	d.lastID++
	e.id, d.errands[d.lastID] = d.lastID, e
	d.send(&report{ID: e.id, Call: e.call})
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
	if a := e.answer.Load(); a != nil && a.Delay > 0 {
		serve.AnswerLate(w, r, a.Delay, a.write)
		d.forget(e)
		return
	}
	d.conclude(w, e)
}

// conclude answers the client, and only then lets the core forget the call.
func (d *Door) conclude(w http.ResponseWriter, e *errand) {
	e.finish()
	if a := e.answer.Load(); a != nil && a.Status != 0 {
		a.write(w)
	} else {
		tryLater(w, e.target, errNoCore)
	}
	if flusher, ok := w.(http.Flusher); ok {
		flusher.Flush()
	}
	d.forget(e)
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
	case t.Answer != nil:
		e.answer.Store(t.Answer)
		e.finish()
	case t.Park:
		select {
		case e.park <- struct{}{}:
		default:
		}
	case t.Key != nil:
		go func() { l.Send(&report{ID: t.ID, Signed: new(d.keys.learn(e.call.Body, t.Key))}) }()
	}
}
