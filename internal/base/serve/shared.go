package serve

import (
	"container/list"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// A Shared is a server's part in a host name that also leads to other servers.
type Shared struct {
	// Hosts are the values of the Host header by which clients call the name.
	Hosts []string
	// Aside says that the name's clients are better off at another server. Each answer then ends its
	// connection, idle ones are closed, and nothing listens on [Server.SharedAddresses].
	Aside bool
	// Unsure says that those servers may all stand aside too. It then goes on listening, since a client that they all refuse gives up.
	Unsure bool
	// Busy says that it has no time for more of them. Their SYNs are dropped at those addresses, or refused if that lasts.
	Busy bool
}

func (s Shared) isCalled(r *http.Request) bool {
	plain := func(host string) string { return strings.TrimSuffix(strings.TrimSuffix(host, ":443"), ":80") }
	return slices.ContainsFunc(s.Hosts, func(host string) bool { return strings.EqualFold(plain(host), plain(r.Host)) })
}

const (
	followPause = 100 * time.Millisecond
	// lastHandshakes is how long a socket that takes no new connections waits for those that are half open.
	// It ends before a client repeats a SYN that was dropped, which is then refused.
	lastHandshakes = 700 * time.Millisecond
	// longestQueue bounds the wait for the kernel's queue to empty.
	longestQueue = 10 * time.Second
)

// serveShared serves the shared name until ctx ends.
func (l *Listener) serveShared(ctx context.Context, server *http.Server) {
	var sockets sync.WaitGroup
	defer sockets.Wait()
	complaints := rate.Sometimes{Interval: time.Minute}
	for _, ln := range l.shared {
		go func() { _ = server.Serve(ln) }() // which fails only when it is closed
		sockets.Go(func() {
			defer ln.Close()
			ln.Listener.(*sharedSocket).follow(ctx, l.budget.shared, func(err error) {
				complaints.Do(func() {
					l.server.Monitor.log.Error("cannot listen for the consortium's name; trying again", "error", err)
				})
			})
		})
	}
	l.budget.followShared(ctx)
}

// followShared closes the name's idle connections while the server stands aside, until ctx ends.
func (b *budget) followShared(ctx context.Context) {
	for pace.For(ctx, grace) {
		if b.shared().Aside {
			b.closeShared()
		}
	}
}

// closeShared leaves out a proxy's connections, since to close those moves no client.
func (b *budget) closeShared() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, at := range []*list.Element{b.waiting.Front(), b.resting.Front()} {
		for ; at != nil && time.Since(at.Value.(*conn).since) > lastCall; at = at.Next() {
			if c := at.Value.(*conn); c.onShared.Load() && c.waits == forHead && !c.proxied {
				c.part()
			}
		}
	}
}

// A sharedSocket listens only while its server does not stand aside. A refusal is the one failure after which
// every client tries the name's next address, whereas a reset ends most of them. So it never closes on a queue.
type sharedSocket struct {
	address net.Addr
	valve   valve

	mu      sync.Mutex
	changed sync.Cond
	open    *net.TCPListener // or nil
	drops   bool             // SYNs, at open
	backlog int
	closed  bool
}

func listenShared(address string) (*sharedSocket, error) {
	ln, err := listenTCP(address)
	if err != nil {
		return nil, err
	}
	s := &sharedSocket{address: ln.Addr()}
	s.changed.L = &s.mu
	s.set(ln.(*net.TCPListener))
	return s, nil
}

func (s *sharedSocket) set(ln *net.TCPListener) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open != nil {
		_ = s.open.Close() // Nothing is lost.
	}
	if s.open, s.drops, s.backlog = ln, false, anyBacklog; ln != nil {
		keepUrgentInline(ln)
	}
	s.changed.Broadcast()
}

// follow keeps the socket open unless its server stands aside or has long been busy, until ctx ends. Somebody must accept meanwhile.
func (s *sharedSocket) follow(ctx context.Context, shared func() Shared, failed func(error)) {
	for running := true; ; running = pace.For(ctx, followPause) {
		s.mu.Lock()
		open := s.open
		s.mu.Unlock()
		now := shared()
		next, backlog := s.valve.look(time.Now(), now.Busy)
		if now.Unsure {
			next = min(next, portDrops)
		} else if now.Aside {
			next = portClosed
		}
		switch want := running && next != portClosed; {
		case open != nil && !want:
			s.shut(open)
		case open == nil && want:
			if ln, err := listenTCP(s.address.String()); err != nil {
				failed(err)
			} else {
				s.set(ln.(*net.TCPListener))
			}
		}
		s.tune(next != portOpen, backlog)
		if !running {
			return
		}
	}
}

// tune says whether the open socket ignores new clients, and how many the kernel keeps for it.
func (s *sharedSocket) tune(drops bool, backlog int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil || drops == s.drops && backlog == s.backlog {
		return
	}
	s.drops, s.backlog = drops, backlog
	if drops { // before the queue is long
		dropPackets(s.open, true)
	}
	control(s.open, func(fd int) {
		_ = unix.Listen(fd, backlog) // It is listening already.
	})
	dropPackets(s.open, drops)
}

func (s *sharedSocket) shut(open *net.TCPListener) {
	s.tune(true, anyBacklog)
	time.Sleep(lastHandshakes)
	for end := time.Now().Add(longestQueue); isReady(open, unix.POLLIN) && time.Now().Before(end); {
		time.Sleep(followPause / 10)
	}
	s.set(nil)
}

func (s *sharedSocket) Accept() (net.Conn, error) {
	for {
		s.mu.Lock()
		for s.open == nil && !s.closed {
			s.changed.Wait()
		}
		open := s.open
		s.mu.Unlock()
		if open == nil {
			return nil, net.ErrClosed
		}
		c, err := open.AcceptTCP()
		if err == nil {
			dropPackets(c, false) // It may have inherited that.
			if !s.valve.take() {
				s.tune(true, anyBacklog)
			}
			return c, nil
		} else if !errors.Is(err, net.ErrClosed) {
			return nil, err
		}
	}
}

func (s *sharedSocket) Addr() net.Addr { return s.address }

func (s *sharedSocket) Close() error {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.set(nil)
	return nil
}
