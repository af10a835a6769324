// Package serve runs the HTTP listeners of operators and mirrors.
//
// A listener has one budget of memory, which pays for its connections, for what
// it reads from them, and for what its handlers build and hold. When that runs
// out, the clients that the listener has waited for longest lose their
// connections, so that no crowd of idle or slow ones can shut out a prompt one.
// Only a share of the connections that post may stay open between calls, and those are safe.
// If it is the listener that is slow, new clients wait in the kernel's queue.
// Handlers set no deadlines, and need only call [Charge], and [MayHold] or [Park].
package serve

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/internal/base/source"
)

const (
	// TransferTimeout is how long a client has to send its body, and to take each
	// part of the answer.
	TransferTimeout = 30 * time.Second
	// idleTime outlasts the 90 s for which Go's clients keep a connection.
	idleTime = 2 * time.Minute
	// drainTime is how long calls in progress have to answer at shutdown.
	drainTime = time.Second
	// parting is how long a server that is stopping waits for a connection's next call. That is longer
	// than a client takes between two steps, and shorter than it sleeps between two polls.
	parting = 750 * time.Millisecond
	// lastCall is how long it waits for one in a reserved place, and for a connection's first. That
	// outlasts certbot's sleep, and a step of a handshake that is distant or has lost a packet.
	lastCall = 3500 * time.Millisecond
)

// ErrBusy is the error of [Charge], and of reading a body, when the listener
// has no room. The caller should be told to try later.
var ErrBusy = errors.New("too many bytes are in flight")

// A Server is the settings of one listener.
type Server struct {
	Name    string // in metrics and the log
	Address string
	// Inherit takes the socket from systemd, if it passed one. Only one server
	// of a process may.
	Inherit bool
	// Shared, which may be nil, must not block. SharedAddresses are further addresses, which only that name leads to.
	Shared          func() Shared
	SharedAddresses []string
	// Certificate and Key are PEM files. With them the listener speaks TLS, and
	// follows changes to the files.
	Certificate, Key string
	// Proxies are those whose X-Forwarded-For names a call's source.
	Proxies []netip.Prefix
	// Memory is the budget, in bytes.
	Memory int64
	// Admin gives it the few files that are kept for the admin listener, and no others.
	Admin bool
	// Linger is how long calls in progress may go on undisturbed, once the server has stopped listening.
	Linger time.Duration
	// Relays lets parked calls linger too, since another process has their answers. Otherwise they are woken at once.
	Relays  bool
	Monitor *Monitor
}

// A Listener is a Server whose address is bound.
type Listener struct {
	net.Listener
	server Server
	budget *budget
	shared []*listener // each of a sharedSocket
}

// Listen binds the server's address.
func (s Server) Listen() (*Listener, error) {
	b := newBudget(s.Memory, s.Certificate != "")
	b.proxies = s.Proxies
	if s.Admin {
		b.connCost = max(b.connCost, s.Memory/int64(b.files.ForAdmin()))
		b.files = files.Unlimited
	}
	if s.Shared != nil {
		b.shared = s.Shared
	}
	ln, err := s.listen(b)
	if err != nil {
		return nil, err
	}
	l := &Listener{Listener: ln, server: s, budget: b}
	for _, address := range s.SharedAddresses {
		socket, err := listenShared(address)
		if err != nil {
			for _, other := range append(l.shared, ln) {
				err = errors.Join(err, other.Close())
			}
			return nil, err
		}
		l.shared = append(l.shared, &listener{Listener: socket, budget: b, tls: ln.tls})
	}
	s.Monitor.watch(s.Name, b)
	return l, nil
}

// Run listens, and then serves.
func (s Server) Run(ctx context.Context, h http.Handler) error {
	ln, err := s.Listen()
	if err != nil {
		return err
	}
	return ln.Serve(ctx, h)
}

// Serve serves h until ctx ends. Every call's context ends Linger later.
func (l *Listener) Serve(ctx context.Context, h http.Handler) error {
	s := l.server
	calls, endCalls := context.WithCancel(context.WithoutCancel(ctx))
	defer endCalls()
	parking := ctx
	if s.Relays {
		parking = calls
	}
	parent := &serving{parking, s.Monitor.guard(s.Name), newReturned(l)}
	server := &http.Server{
		Handler:     source.Behind(s.Proxies, s.Monitor.doubts(s.Name), metered(parent.guard(h))),
		BaseContext: func(net.Listener) context.Context { return calls },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			if unwrap(c).serving == nil {
				unwrap(c).serving = parent
			}
			return context.WithValue(ctx, connKey{}, unwrap(c))
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				unwrap(c).endCall()
			}
		},
		// With panics caught, what is left is strangers' failed handshakes.
		ErrorLog: slog.NewLogLogger(s.Monitor.log.Handler(), slog.LevelDebug),
		// A proxy's pool has connections that it has yet to use, and a call is lost if its own
		// ends just then. They are idle like any other, and the budget ends them if it must.
		ReadHeaderTimeout: idleTime,
		ReadTimeout:       idleTime + TransferTimeout, // for the bodies that net/http reads without a handler
		IdleTimeout:       idleTime,
		MaxHeaderBytes:    16 << 10,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l.Listener) }()
	go func() { _ = server.Serve(parent.returned) }() // which fails only when it is closed
	var sharing sync.WaitGroup
	defer sharing.Wait()
	shares, stopSharing := context.WithCancel(ctx)
	defer stopSharing()
	sharing.Go(func() { l.serveShared(shares, server) })
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	// Server.Shutdown would drop a call that arrives on a connection that is
	// already accepted, and some clients do not try again.
	l.budget.stopping.Store(true)
	sharing.Wait()
	_ = l.Close() // That of parked calls stays open, since one may just have been told that its connection is kept.
	<-failed
	l.budget.spareAll()
	defer time.AfterFunc(lastCall, l.budget.unreserveAll).Stop()
	l.awaitCalls(s.Linger)
	server.SetKeepAlivesEnabled(false)
	endCalls()
	l.awaitCalls(drainTime)
	_ = server.Close() // what is cut off can be retried or resumed
	return nil
}

func (l *Listener) awaitCalls(limit time.Duration) {
	for end := time.Now().Add(limit); l.budget.connections() > 0 && time.Now().Before(end); {
		l.budget.closeSilent()
		time.Sleep(drainTime / 100)
	}
}

type connKey struct{}

func unwrap(c net.Conn) *conn { return c.(stream).conn }

// Charge pays for n bytes that a handler is about to build, until its call ends.
// ctx is the call's. The error is ErrBusy. Outside a Server it always succeeds.
func Charge(ctx context.Context, n int) error {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return nil
	}
	if !c.budget.charge(c, int64(n), forAnswers) {
		return ErrBusy
	}
	c.prepaid.Add(int64(n))
	return nil
}

// SourceOf returns whose call it is, given its context. Outside a Server that is the zero source.
func SourceOf(ctx context.Context) source.Source {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return source.Source{}
	}
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	return c.source
}

// Stopping returns a channel that is closed when a call that only waits for news should
// answer, since its server is stopping. ctx is the call's.
func Stopping(ctx context.Context) <-chan struct{} {
	if c, ok := ctx.Value(connKey{}).(*conn); ok && c.serving != nil {
		return c.serving.ctx.Done()
	}
	return nil
}

// Room says which calls a listener can keep waiting. The more a call can do
// without that, the sooner it has to.
type Room uint8

const (
	Full  Room = iota // none
	Tight             // those for which [MayHold] is asked
	Fair              // also those that [Park] takes
	Ample             // also polls that lose little if they are answered at once instead
)

// RoomFor returns the room that there is for a call, given its context.
func RoomFor(ctx context.Context) Room {
	if c, ok := ctx.Value(connKey{}).(*conn); ok {
		return c.budget.room(c)
	}
	return Ample
}

// MayHold reports whether there is room to keep a call open until there is news.
// If not, the handler should answer at once. ctx is the call's.
func MayHold(ctx context.Context) bool { return RoomFor(ctx) >= Tight }
