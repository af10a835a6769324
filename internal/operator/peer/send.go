package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

// A new attempt to connect starts this long after the last one failed, or
// after it started if it has not ended. Waiting for TCP's own retries instead
// would prolong a partition by seconds.
const (
	redialAfterFailure = 100 * time.Millisecond
	redialAfterSilence = 500 * time.Millisecond
)

// maintain sends the stream of class c to l until ctx ends.
func (n *Network) maintain(ctx context.Context, l *link, c Class) {
	log := n.log.With("peer", l.Number, "class", c.String())
	pace := rate.NewLimiter(rate.Every(redialAfterFailure), 1) // against a peer that hangs up at once
	for pace.Wait(ctx) == nil {
		conn := n.connect(ctx, l, c, log)
		if conn == nil {
			return
		}
		log.Log(ctx, c.level(slog.LevelInfo), "peer connected")
		if err := send(ctx, conn, l.out[c], c.MaxMessage(), log); ctx.Err() == nil {
			log.Log(ctx, c.level(slog.LevelWarn), "peer connection lost", "error", err)
		}
	}
}

// level keeps the other streams from repeating all that Control has logged.
func (c Class) level(level slog.Level) slog.Level {
	if c != Control {
		return slog.LevelDebug
	}
	return level
}

// connect returns the first connection that an attempt makes, or nil when ctx
// ends. Each failure empties the queue, so that stale messages do not pile up.
func (n *Network) connect(ctx context.Context, l *link, c Class, log *slog.Logger) *tls.Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, errs := make(chan *tls.Conn), make(chan error)
	// A refusal of the policy must not be hidden by an earlier network error.
	unreachable, mismatch := rate.Sometimes{Interval: time.Minute}, rate.Sometimes{Interval: time.Minute}
	next := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return nil
		case conn := <-conns:
			return conn
		case <-next.C:
			next.Reset(redialAfterSilence)
			go n.attempt(ctx, l, c, conns, errs)
		case err := <-errs:
			l.out[c].clear()
			complain := &mismatch
			if _, other := errors.AsType[*PolicyError](err); !other && !errors.Is(err, ErrWrongKey) && !errors.Is(err, ErrOtherProtocol) {
				complain = &unreachable
				next.Reset(redialAfterFailure)
			}
			complain.Do(func() { log.Log(ctx, c.level(slog.LevelWarn), "cannot connect to peer", "error", err) })
		}
	}
}

func (n *Network) attempt(ctx context.Context, l *link, c Class, conns chan<- *tls.Conn, errs chan<- error) {
	conn, _, err := n.dialStream(ctx, l, c)
	if err != nil {
		select {
		case errs <- err:
		case <-ctx.Done():
		}
		return
	}
	select {
	case conns <- conn:
	case <-ctx.Done():
		hangUp(conn)
	}
}

// dialStream connects and reads the greeting. The peer ignores the connection
// until a first frame arrives on it.
func (n *Network) dialStream(ctx context.Context, l *link, c Class) (*tls.Conn, Reading, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := n.dial(ctx, l, c.protocol())
	if err != nil {
		return nil, Reading{}, err
	}
	defer context.AfterFunc(ctx, func() { hangUp(conn) })()
	// The handshake's last flight has just left, and the greeting answers it.
	sent := time.Now()
	clock, err := readUint[uint64](conn)
	if err != nil {
		hangUp(conn)
		return nil, Reading{}, fmt.Errorf("operator %d at %s sent no greeting: %w", l.Number, conn.RemoteAddr(), err)
	}
	trip := time.Since(sent)
	return conn, Reading{trip, time.Unix(0, int64(clock)).Sub(sent.Add(trip / 2))}, nil
}

// send writes q's messages to conn until it dies or ctx ends.
func send(ctx context.Context, conn *tls.Conn, q *outbox, most int, log *slog.Logger) error {
	g, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { hangUp(conn) })
	g.Go(func() error {
		if _, err := io.Copy(io.Discard, liveReader{conn}); err != nil {
			return err
		}
		return io.EOF
	})
	g.Go(func() error {
		w := bufio.NewWriterSize(conn, bufferSize)
		tick := time.NewTicker(heartbeat)
		defer tick.Stop()
		_ = writeUint(w, uint32(beat)) // here and below, Flush reports the error
		for {
			if err := drain(w, q, most, log); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return nil
			case <-q.ready:
			case <-tick.C:
				_ = writeUint(w, uint32(beat))
				if dropped := q.overflow(); dropped > 0 {
					log.Warn("peer is not keeping up", "dropped", dropped)
				}
			}
		}
	})
	return g.Wait()
}

// drain writes all that is queued, and flushes only then.
func drain(w *bufio.Writer, q *outbox, most int, log *slog.Logger) error {
	for it, ok := q.pop(); ok; it, ok = q.pop() {
		if it.load != nil {
			if it.msg = it.load(); it.msg == nil {
				continue
			}
		}
		if len(it.msg) > most {
			log.Error("message is too large to send", "bytes", len(it.msg))
		} else if err := writeMessage(w, it.msg); err != nil {
			return err
		}
	}
	return w.Flush()
}
