package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/source"
)

// accept serves ln until ctx ends.
func (n *Network) accept(ctx context.Context, ln net.Listener, h Handler, server *rpcServer) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = ln.Close() })

	var waiting source.PendingConns
	for {
		raw, err := ln.Accept()
		switch {
		case err == nil:
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("peer: %w", err)
		default: // such as running out of file descriptors
			n.refusals.Do(func() { n.log.Warn("cannot accept a peer connection", "error", err) })
			time.Sleep(redialAfterFailure)
			continue
		}
		handshake, end := waiting.Enter(ctx, source.Of(raw.RemoteAddr().String()), handshakeTimeout)
		config := n.tlsConfig(nil, Control.protocol(), Bulk.protocol(), ACME.protocol(), Native.protocol(), rpcProtocol)
		wg.Go(func() {
			defer raw.Close()
			defer end()
			n.serve(ctx, handshake, tls.Server(&source.Stranger{Conn: raw}, config), h, server)
		})
	}
}

// serve takes conn from its handshake to its end.
func (n *Network) serve(ctx, handshake context.Context, conn *tls.Conn, h Handler, server *rpcServer) {
	stop := context.AfterFunc(handshake, func() { hangUp(conn) })
	if err := conn.Handshake(); err != nil {
		n.refusals.Do(func() { n.log.Warn("refused a connection", "from", conn.RemoteAddr().String(), "error", err) })
		return
	}
	conn.NetConn().(*source.Stranger).Known.Store(true)
	state := conn.ConnectionState()
	l, err := n.identify(state)
	if err != nil {
		return // Its key has been retired since the handshake.
	}
	ctx, cancel := l.within(ctx)
	defer cancel()
	if state.NegotiatedProtocol == rpcProtocol && stop() {
		l.rpc.hold(ctx, conn, func(ctx context.Context) { server.serve(ctx, conn) })
	}
	for c := range classes {
		if state.NegotiatedProtocol == c.protocol() && greet(conn) && stop() {
			l.in[c].hold(ctx, conn, func(ctx context.Context) { n.receive(ctx, conn, l.Number, c, h) })
		}
	}
}

// greet reports whether the peer means to use conn. It may instead be probing,
// or have connected by another attempt.
func greet(conn *tls.Conn) bool {
	if writeUint(conn, uint64(time.Now().UnixNano())) != nil {
		return false
	}
	first, err := readUint[uint32](conn)
	return err == nil && first == beat
}

// receive delivers a stream's messages until it dies or ctx ends.
func (n *Network) receive(ctx context.Context, conn *tls.Conn, from int, c Class, h Handler) {
	go pulse(ctx, conn)
	deliver := h.Receive
	switch c {
	case ACME:
		deliver = n.ReceiveACME
	case Native:
		deliver = n.ReceiveNative
	}
	r := bufio.NewReaderSize(liveReader{conn}, bufferSize)
	for ctx.Err() == nil {
		msg, err := readMessage(r, c.MaxMessage())
		if err != nil {
			n.log.Debug("peer stream ended", "peer", from, "class", c.String(), "error", err)
			break
		}
		deliver(from, msg)
	}
	if c == Control {
		h.Disconnected(from)
	}
}

// pulse sends heartbeats, even while the handler holds up the stream.
func pulse(ctx context.Context, conn *tls.Conn) {
	tick := time.NewTicker(heartbeat)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
			if _, err := conn.Write([]byte{0}); err != nil {
				return
			}
		}
	}
}

// A slot admits one connection at a time. The newest wins, because a peer that
// dials again has given up on the one before.
type slot struct {
	turn chan struct{} // holds a token while a connection is being served

	mu    sync.Mutex
	evict context.CancelFunc // ends the newest connection
}

func newSlot() *slot { return &slot{turn: make(chan struct{}, 1), evict: func() {}} }

// hold evicts the slot's connection, waits until that is no longer being
// served, and calls serve with a context that ends when conn is evicted.
func (s *slot) hold(ctx context.Context, conn *tls.Conn, serve func(context.Context)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { hangUp(conn) })
	s.mu.Lock()
	s.evict()
	s.evict = cancel
	s.mu.Unlock()
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
		serve(ctx)
	case <-ctx.Done():
	}
}
