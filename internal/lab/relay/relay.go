// Package relay puts distance, loss, narrow links and partitions between two
// processes on one machine, by forwarding their TCP connections in user space.
// It needs no privileges. It does not model congestion control.
package relay

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	chunkSize = 16 << 10
	// chunksInFlight bounds a connection's window, and so its memory.
	chunksInFlight = 1024
	// sendAhead is how far a sender may run ahead of the path's bandwidth, since
	// timers are too coarse to pace single chunks.
	sendAhead = 2 * time.Millisecond
	// acceptPause follows a failure to accept, as when the load has all the lab's
	// file descriptors. To give up then would be a partition that no scenario asked for.
	acceptPause = 50 * time.Millisecond
)

// A Relay forwards the connections that one host makes to another.
type Relay struct {
	target    string
	out, back *Path

	mu     sync.Mutex
	cuts   int
	mended chan struct{} // closed while cuts is zero
}

// New returns a relay to the target address. Bytes go there by out, and return by back.
func New(target string, out, back *Path) *Relay {
	r := &Relay{target: target, out: out, back: back, mended: make(chan struct{})}
	close(r.mended)
	return r
}

// Cut makes the relay silent, as a firewall that drops packets would: nothing
// is delivered, not even a close, until every cut has been mended.
func (r *Relay) Cut() (mend func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.cuts++; r.cuts == 1 {
		r.mended = make(chan struct{})
	}
	return sync.OnceFunc(func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.cuts--; r.cuts == 0 {
			close(r.mended)
		}
	})
}

// Serve forwards the connections made to ln until ctx ends, and closes ln.
func (r *Relay) Serve(ctx context.Context, ln net.Listener) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { ln.Close() })
	for {
		conn, err := ln.Accept()
		if err == nil {
			connections.Go(func() { r.forward(ctx, conn) })
		} else if errors.Is(err, net.ErrClosed) || !pace.For(ctx, acceptPause) {
			return
		}
	}
}

func (r *Relay) forward(ctx context.Context, near net.Conn) {
	defer near.Close()
	early, ok := r.awaitCaller(ctx, near)
	if !ok {
		return
	}
	// The caller's own handshake was instant, so charge it that round trip here.
	for _, path := range []*Path{r.out, r.back} {
		if _, arrives := path.send(time.Now(), 1); !r.await(ctx, arrives) {
			return
		}
	}
	far, err := new(net.Dialer).DialContext(ctx, "tcp", r.target)
	if err != nil {
		return
	}
	defer far.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, direction := range []struct {
		from io.Reader
		to   net.Conn
		path *Path
	}{{io.MultiReader(bytes.NewReader(early), near), far, r.out}, {far, near, r.back}} {
		flight := make(chan chunk, chunksInFlight)
		go launch(ctx, direction.from, direction.path, flight)
		go func() {
			defer cancel()
			r.deliver(ctx, flight, direction.to)
		}()
	}
	<-ctx.Done()
}

// awaitCaller holds a new connection while the relay is cut, and returns what its caller has sent meanwhile.
// It reports false as soon as the caller gives up: through a real cut, nothing of that attempt would arrive.
func (r *Relay) awaitCaller(ctx context.Context, near net.Conn) (early []byte, ok bool) {
	r.mu.Lock()
	cut := r.cuts > 0
	r.mu.Unlock()
	if !cut {
		return nil, true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mended := make(chan bool, 1)
	go func() {
		ok := r.await(ctx, time.Now())
		mended <- near.SetReadDeadline(time.Now()) == nil && ok
	}()
	early, err := io.ReadAll(io.LimitReader(near, chunkSize))
	if len(early) < chunkSize && !errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, false
	}
	return early, <-mended && near.SetReadDeadline(time.Time{}) == nil
}

// A chunk is bytes in flight. An empty one is the end of the stream.
type chunk struct {
	data    []byte
	arrives time.Time
}

// launch reads from a connection no faster than the path can take.
func launch(ctx context.Context, from io.Reader, path *Path, flight chan<- chunk) {
	buffer := make([]byte, chunkSize)
	for {
		n, _ := from.Read(buffer) // TCP reads nothing only at an error or the end.
		left, arrives := path.send(time.Now(), n)
		select {
		case flight <- chunk{bytes.Clone(buffer[:n]), arrives}:
		case <-ctx.Done():
			return
		}
		if n == 0 || !pace.Until(ctx, left.Add(-sendAhead)) {
			return
		}
	}
}

func (r *Relay) deliver(ctx context.Context, flight <-chan chunk, to net.Conn) {
	for {
		select {
		case c := <-flight:
			if !r.await(ctx, c.arrives) || len(c.data) == 0 {
				return
			}
			if _, err := to.Write(c.data); err != nil {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// await waits until t, and then until the relay is not cut. It reports whether
// that came before the end of ctx.
func (r *Relay) await(ctx context.Context, t time.Time) bool {
	if !pace.Until(ctx, t) {
		return false
	}
	r.mu.Lock()
	mended := r.mended
	r.mu.Unlock()
	select {
	case <-mended:
		return true
	case <-ctx.Done():
		return false
	}
}
