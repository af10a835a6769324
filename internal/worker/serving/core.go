package serving

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/hub"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

// stopTime is how long a core that is stopping waits for its last answers to arrive.
const stopTime = time.Second

// Clients is the core's end: it serves the calls that its workers pass on. It is safe
// for concurrent use.
type Clients struct {
	hub     *hub.Hub
	handler http.Handler
	memory  int64
	monitor *serve.Monitor
	running context.Context
	stop    context.CancelFunc

	mu       sync.Mutex
	accounts map[string]*account // by the worker's name
	sessions map[*session]bool
	presence *presence
}

// An account is one worker's part of the memory.
type account struct {
	*serve.Relay
	links int
}

// Accept has the hub's serving workers pass their clients' calls on to handler. Those
// that are at work share memory, in bytes, equally.
func Accept(h *hub.Hub, handler http.Handler, memory int64, monitor *serve.Monitor) *Clients {
	c := &Clients{
		hub: h, handler: handler, memory: memory, monitor: monitor,
		accounts: map[string]*account{}, sessions: map[*session]bool{}, presence: new(presence),
	}
	c.running, c.stop = context.WithCancel(context.Background())
	h.HandleLinks(linkPath, credential.Serve, link.Handler(c.attend))
	h.HandleClients(streamPath, memory, http.HandlerFunc(c.serveStream))
	return c
}

// Stop answers the parked calls, lets the others linger, and then ends them. It waits a moment for
// the clients to have their answers. Workers keep the calls that come later for the next core.
func (c *Clients) Stop(linger time.Duration) {
	c.stop()
	c.awaitAnswers(linger)
	c.mu.Lock()
	for s := range c.sessions {
		s.endCalls()
	}
	c.mu.Unlock()
	c.awaitAnswers(stopTime)
}

func (c *Clients) awaitAnswers(limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	pace.Poll(ctx, stopTime/100, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		for s := range c.sessions {
			if !s.idle() {
				return false
			}
		}
		return true
	})
}

func (c *Clients) attend(ctx context.Context, l *link.Link[report, task]) error {
	s := &session{Clients: c, link: l, calls: map[uint64]*relayedCall{}}
	s.parking, s.endParking = context.WithCancel(c.running)
	defer s.endParking()
	if err := c.join(hub.Caller(ctx).Name, s); err != nil {
		return err
	}
	defer c.leave(s)
	defer s.abandon()
	defer c.monitor.WatchCertificate("worker "+hub.Caller(ctx).Name, s.certificateExpiry)()
	return c.hub.Attend(ctx, s.trouble, func() error { return l.Run(ctx, s.receive) })
}

func (c *Clients) join(name string, s *session) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.accounts[name] == nil {
		c.accounts[name] = &account{Relay: serve.NewRelay("worker "+name, c.monitor)}
	}
	if c.running.Err() != nil {
		return errors.New("the core is stopping")
	}
	s.account = c.accounts[name]
	s.account.links++
	c.sessions[s] = true
	c.divide()
	s.link.Send(&task{Welcome: true, Presence: c.presence})
	return nil
}

func (c *Clients) leave(s *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s.account.links--
	delete(c.sessions, s)
	c.divide()
}

// divide needs mu.
func (c *Clients) divide() {
	var present []*account
	for _, a := range c.accounts {
		if a.links > 0 {
			present = append(present, a)
		} else {
			a.Resize(0)
		}
	}
	for _, a := range present {
		a.Resize(c.memory / int64(len(present)))
	}
}

// serveStream gives a call that it cannot take no answer, so that the worker tries again.
func (c *Clients) serveStream(w http.ResponseWriter, r *http.Request) {
	target, err := url.ParseRequestURI(r.Header.Get(headerTarget))
	if err != nil {
		http.Error(w, "the request's target is not a path", http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(c.running, cancel)()
	in := r.WithContext(ctx)
	in.URL, in.RequestURI, in.RemoteAddr, in.TLS = target, r.Header.Get(headerTarget), r.Header.Get(headerSource), nil

	c.mu.Lock()
	a := c.accounts[hub.Caller(ctx).Name]
	linked := a != nil && a.links > 0
	c.mu.Unlock()
	if !linked || c.running.Err() != nil {
		panic(http.ErrAbortHandler)
	}
	room, _ := strconv.ParseUint(r.Header.Get(headerRoom), 10, 8) // or there is none
	if !a.Stream(w, in, serve.Room(room), http.HandlerFunc(c.serveWhole)) {
		tryLater(w, target, serve.ErrBusy)
	}
}

// serveWhole reads the body before the handler can wait. All of a worker's
// streams share one receive window, which a body keeps until it is read.
func (c *Clients) serveWhole(w http.ResponseWriter, r *http.Request) {
	body, ok := readBody(w, r, api.MaxBodySize+1)
	if !ok {
		return
	}
	if len(body) > 0 {
		r.Body = io.NopCloser(bytes.NewReader(body))
	}
	c.handler.ServeHTTP(w, r)
}
