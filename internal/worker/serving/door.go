package serving

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"hash/maphash"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

// PathHealth is where a load balancer asks a worker whether to send it calls. The status is
// 200 if so, 404 if it is stopping and will finish those that it has, and 503 if it has no link.
const PathHealth = "/health"

// Patience is how long an ACME call may take in all. Clients give up after 30 s, but for one that [acme.Stays].
const Patience = 28 * time.Second

const (
	// outage is how long calls are kept for a link that is down. After that clients are
	// better off at another operator.
	outage = 15 * time.Second
	// notice is how long a worker that is stopping still takes calls, for its balancer to learn of it.
	notice = 3 * time.Second
)

var (
	errNoCore   = errors.New("this operator's server has no answer from its core")
	errStopping = errors.New("this server is stopping")
)

// A Door is the worker's end: the handler of its public listener. It is safe for concurrent use.
type Door struct {
	log            *slog.Logger
	links, streams *http.Transport
	proxy          http.Handler
	keys           *keys
	// closing ends the streamed calls that have no answer yet, whose clients try again.
	closing context.Context
	close   context.CancelFunc

	presence atomic.Pointer[presence] // as the core last announced it, or as a lost link leaves it
	leaving  atomic.Bool
	checks   acme.HealthChecks

	mu       sync.Mutex
	link     *link.Link[task, report] // nil unless the core has welcomed it
	lost     time.Time                // when link last became nil
	broken   error                    // why the last link ended
	pending  map[uint64]*pendingCall
	lastID   uint64
	sweeping bool // see sweep
}

// NewDoor returns a door to the core at a host:port. The caller must call Serve, and keep calling Work.
func NewDoor(core string, config *tls.Config, log *slog.Logger) *Door {
	d := &Door{
		log: log, links: link.NewTransport(core, config.Clone()), streams: link.NewTransport(core, config.Clone()),
		keys: &keys{seed: maphash.MakeSeed()}, lost: time.Now(), pending: map[uint64]*pendingCall{},
	}
	d.closing, d.close = context.WithCancel(context.Background())
	d.proxy = d.newProxy()
	d.presence.Store(&presence{Aside: unlinked})
	return d
}

// Serve serves clients until ctx ends, and then until each has its answer. The listener
// must be one that relays, and linger for [Patience].
func (d *Door) Serve(ctx context.Context, ln *serve.Listener) error {
	defer d.streams.CloseIdleConnections()
	listening, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		if d.leave() {
			pace.For(listening, max(notice, d.checks.Notice()))
		}
		stop()
		time.AfterFunc(notice, d.close)
	})()
	return ln.Serve(listening, d)
}

// leave reports whether a balancer may still take the worker for healthy.
func (d *Door) leave() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.leaving.Store(true)
	d.send(&report{Leaving: true})
	return d.link != nil
}

// send needs mu.
func (d *Door) send(r *report) {
	if d.link != nil {
		d.link.Send(r)
	}
}

// ReportExpiry keeps the core informed of when the listener's certificate expires, until ctx ends. Nobody scrapes a worker.
func (d *Door) ReportExpiry(ctx context.Context, expiry func() time.Time) {
	for ok := true; ok; ok = pace.For(ctx, time.Second) {
		if at := expiry(); !at.IsZero() {
			d.mu.Lock()
			d.send(&report{Expiry: at.Unix()})
			d.mu.Unlock()
		}
	}
}

// Work keeps one link to the core, and returns why that ended.
func (d *Door) Work(ctx context.Context) error {
	defer d.links.CloseIdleConnections()
	l := link.Dial[task, report](d.links, linkPath)
	err := l.Run(ctx, func(t *task) error {
		if t.Presence != nil {
			d.presence.Store(t.Presence)
		}
		if t.Welcome {
			d.resume(l)
		} else if t.Presence == nil {
			d.perform(l, t)
		}
		return nil
	})
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.broken = err; d.link != nil {
		d.link, d.lost = nil, time.Now()
		d.presence.Store(&presence{Hosts: d.presence.Load().Hosts, Aside: unlinked})
		for _, e := range d.pending {
			d.offer(e)
		}
	}
	if time.Since(d.lost) > outage {
		for _, e := range d.pending {
			if e.returnable.IsZero() {
				e.finish()
			}
		}
	}
	return err
}

// resume sends a new link all the calls that have no answer.
func (d *Door) resume(l *link.Link[task, report]) {
	d.log.Info("serving clients for the core")
	d.mu.Lock()
	defer d.mu.Unlock()
	d.link = l
	if d.leaving.Load() {
		l.Send(&report{Leaving: true})
	}
	for _, e := range d.pending {
		d.offer(e)
	}
}

// state reports whether the door has a link, whether it is worth waiting for one, and whether it is stopping.
func (d *Door) state() (linked, hopeful, leaving bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.link != nil, d.link != nil || time.Since(d.lost) < outage, d.leaving.Load()
}

func (d *Door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_, hopeful, leaving := d.state()
	if leaving {
		w.Header().Set("Connection", "close")
	}
	switch _, movable := receivedAt(r); {
	case r.URL.Path == PathHealth:
		d.ServeHealth(w, r)
	case r.URL.Path == acme.PathHealth:
		d.checks.Answer(w, d.aside())
	case !hopeful && (!movable || !goesOnLink(r.URL)):
		tryLater(w, r.URL, errNoCore)
	case goesOnLink(r.URL):
		d.post(w, r)
	default:
		d.stream(w, r)
	}
}

// ServeHealth serves [PathHealth].
func (d *Door) ServeHealth(w http.ResponseWriter, _ *http.Request) {
	linked, _, leaving := d.state()
	w.Header().Set("Cache-Control", "no-store")
	d.mu.Lock()
	otherRelease := errors.Is(d.broken, link.ErrOtherRelease)
	d.mu.Unlock()
	switch {
	case !linked && otherRelease:
		http.Error(w, link.ErrOtherRelease.Error(), http.StatusServiceUnavailable)
	case !linked:
		http.Error(w, "no link to the core", http.StatusServiceUnavailable)
	case leaving:
		http.Error(w, "stopping", http.StatusNotFound)
	default:
		_, _ = io.WriteString(w, "ok\n") // or the balancer has gone
	}
}

// readBody reads up to limit bytes of a call's body, or answers the call. With the whole of
// it, a call can be sent again, and no slow client keeps the core waiting.
func readBody(w http.ResponseWriter, r *http.Request, limit int) (body []byte, ok bool) {
	if r.Body == http.NoBody {
		return nil, true
	}
	body, err := serve.ReadBody(r, limit)
	if errors.Is(err, serve.ErrBusy) {
		tryLater(w, r.URL, err)
	} else if err != nil {
		http.Error(w, "the body was cut short, or took over "+serve.TransferTimeout.String(), http.StatusBadRequest)
	}
	return body, err == nil
}

// tryLater refuses a call that no handler has answered, in the form that its client reads.
func tryLater(w http.ResponseWriter, target *url.URL, reason error) {
	if goesOnLink(target) {
		acme.TryLater(w, reason)
		return
	}
	seconds := 1 + rand.N(2)
	w.Header().Set("Retry-After", strconv.Itoa(seconds))
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusServiceUnavailable)
	_ = json.NewEncoder(w).Encode(api.NewProblem(&api.RetryError{Reason: reason.Error(), After: time.Duration(seconds) * time.Second})) // or the client has gone
}
