package serve

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"
)

// For each call net/http starts a goroutine and a read to notice a hang-up, copies the header twice, and writes
// in pieces. Plain calls below [Server.FastPrefix] do without that. At the first call of any other form, the
// connection goes to net/http with the bytes that have been read.

const (
	// unwatched is how long a call may take before its client's hanging up is noticed. Most have ended by then.
	unwatched = 250 * time.Millisecond
	// lastWords is how long a client that is still sending has to read its refusal, as in net/http.
	lastWords = 500 * time.Millisecond
)

// A fastPath is what the connections of one Server share.
type fastPath struct {
	prefix  string
	handler http.Handler
	serving *serving
	calls   context.Context // its end is that of all calls
	others  *returned       // net/http takes them from here
}

// A fastListener serves its connections itself, so its Accept only ever fails.
type fastListener struct {
	net.Listener
	path *fastPath
}

func (l fastListener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		go l.path.serve(c.(stream))
	}
}

// A fastConn is one connection, and the http.ResponseWriter of its present call.
type fastConn struct {
	recorder
	stream   stream
	head     head
	received WholeBody
	buffer   [readAhead]byte
	rest     []byte // of the buffer: the start of the body
	owed     int    // bytes of the body

	streams, kept, hijacked bool

	watch   *time.Timer
	watched chan []byte // gets what a watch has read
	next    []byte      // the last that it got

	mu       sync.Mutex
	endCall  context.CancelFunc // or nil, between calls
	watching bool
	answered bool // it has served a call
}

func (p *fastPath) serve(s stream) {
	c, f := s.conn, &fastConn{stream: s, watched: make(chan []byte, 1)}
	if c.serving == nil {
		c.serving = p.serving
	}
	defer context.AfterFunc(p.calls, f.stop)()
	values := context.WithValue(context.WithoutCancel(p.calls), connKey{}, c)
	remote := c.RemoteAddr().String()
	_ = c.SetReadDeadline(time.Now().Add(idleTime)) // The read reports a closed connection.
	for {
		n, err := s.Read(f.buffer[:])
		if n == 0 && errors.Is(err, io.EOF) {
			_ = c.Close() // below TLS, whose last word nobody would read
			return
		} else if n == 0 {
			_ = s.Close()
			return
		}
		rest, ok := f.head.parse(f.buffer[:n], p.prefix)
		if f.rest, f.owed = rest, int(f.head.ContentLength); !ok || len(rest) > f.owed {
			p.handOver(s, f.buffer[:n])
			return
		}
		f.head.RemoteAddr = remote
		if f.call(p, values); f.hijacked {
			return
		} else if !f.kept {
			f.close()
			return
		}
		_ = c.SetReadDeadline(time.Now().Add(idleTime)) // first, since from now on the budget may set one
		if c.endCall(); len(f.next) > 0 {
			p.handOver(s, f.next)
			return
		}
	}
}

func (p *fastPath) handOver(s stream, unread []byte) {
	s.conn.unread = bytes.Clone(unread)
	p.others.put(s)
}

// call serves the call that has been parsed.
func (f *fastConn) call(p *fastPath, values context.Context) {
	ctx, cancel := context.WithCancel(values)
	defer cancel()
	f.mu.Lock()
	f.endCall = cancel
	f.mu.Unlock()
	if p.calls.Err() != nil {
		cancel()
	}
	if f.owed > 0 {
		f.head.Body = &f.received
	}
	f.recorder, f.kept = recorder{to: f.send}, false
	defer func() {
		if recover() != nil { // The guard has reported it.
			f.kept = false
		}
		f.endWatch()
		f.header, f.body, f.received = nil, nil, WholeBody{}
		f.mu.Lock()
		defer f.mu.Unlock()
		f.endCall, f.answered = nil, true
	}()
	p.handler.ServeHTTP(f, f.head.WithContext(ctx))
	if !f.hijacked { // or its header is the parked call's
		f.Flush()
	}
}

// stop ends the call, or an idle connection, and soon any connection.
func (f *fastConn) stop() {
	f.mu.Lock()
	idle := f.answered && f.endCall == nil && !f.hijacked
	if f.endCall != nil {
		f.endCall()
	}
	f.mu.Unlock()
	if idle {
		_ = f.stream.Close()
	} else {
		time.AfterFunc(drainTime, func() { _ = f.stream.conn.Close() })
	}
}

func (f *fastConn) close() {
	if f.owed > 0 && f.sent && f.stream.CloseWrite() == nil {
		time.Sleep(lastWords)
	}
	_ = f.stream.Close()
}

// A WholeBody is in memory before its handler is called.
type WholeBody struct {
	bytes.Buffer
	err error // why it could not be
}

func (b *WholeBody) Read(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	return b.Buffer.Read(p)
}

// Close does nothing.
func (*WholeBody) Close() error { return nil }

// ReadBody returns up to limit bytes of a call's body. If that is in memory already, it makes no copy.
func ReadBody(r *http.Request, limit int) ([]byte, error) {
	if b, ok := r.Body.(*WholeBody); ok {
		return b.Next(limit), b.err
	}
	return io.ReadAll(io.LimitReader(r.Body, int64(limit)))
}

// begin reads the body, with memory that grows as it arrives, and then starts to watch the client.
func (f *fastConn) begin() {
	c := f.stream.conn
	if len(f.rest) < f.owed {
		_ = c.SetReadDeadline(time.Now().Add(TransferTimeout)) // The read reports a closed connection.
	}
	b, from := make([]byte, 0, min(f.owed, readAhead)), body{ReadCloser: (*arrivingBody)(f), conn: c}
	for f.owed > 0 {
		b = slices.Grow(b, min(f.owed, len(b)))
		n, err := from.Read(b[len(b):cap(b)])
		if b = b[:len(b)+n]; err != nil && !errors.Is(err, io.EOF) {
			f.received.err = err
			return
		}
	}
	f.received.Buffer = *bytes.NewBuffer(b)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.watching = true
	if f.watch == nil {
		f.watch = time.AfterFunc(unwatched, f.watchClient)
	} else {
		f.watch.Reset(unwatched)
	}
}

type arrivingBody fastConn

func (*arrivingBody) Close() error { return nil }

func (b *arrivingBody) Read(p []byte) (n int, err error) {
	if p = p[:min(len(p), b.owed)]; len(b.rest) > 0 {
		n = copy(p, b.rest)
		b.rest = b.rest[n:]
	} else {
		n, err = b.stream.Read(p)
	}
	if b.owed -= n; b.owed == 0 {
		return n, io.EOF
	} else if errors.Is(err, io.EOF) {
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

// watchClient ends the call if its client hangs up.
func (f *fastConn) watchClient() {
	f.mu.Lock()
	watching, endCall := f.watching, f.endCall
	if watching {
		_ = f.stream.SetReadDeadline(time.Time{}) // The read reports a closed connection.
	}
	f.mu.Unlock()
	var next []byte
	if watching {
		next = make([]byte, 1)
		n, err := f.stream.Read(next)
		if next = next[:n]; n == 0 && !errors.Is(err, os.ErrDeadlineExceeded) {
			endCall()
		}
	}
	f.watched <- next
}

// endWatch comes before the answer, or the watch would take the first byte of the next call.
func (f *fastConn) endWatch() {
	f.mu.Lock()
	watching := f.watching
	f.watching = false
	f.mu.Unlock()
	if watching && !f.watch.Stop() {
		_ = f.stream.SetReadDeadline(time.Unix(1, 0)) // or it is closed, which ends the read too
		f.next = <-f.watched
	}
}

// Write keeps the answer, unless that is far too large. Then its end is that of the connection.
func (f *fastConn) Write(b []byte) (int, error) {
	if !f.sent && len(f.body)+len(b) > maxFastBody && f.head.Method != http.MethodHead {
		f.streams = true
		f.Flush()
	}
	if f.streams {
		return f.stream.Write(b)
	}
	return f.recorder.Write(b)
}

// Flush sends the answer, which must be whole.
func (f *fastConn) Flush() { f.end(false) }

func (f *fastConn) send(r Reply) {
	c := f.stream.conn
	if f.streams {
		r.send(f.stream, c, f.head.Method, nil)
		return
	}
	f.endWatch()
	f.kept = r.send(f.stream, c, f.head.Method, func() bool { return f.received.err == nil && !f.head.Close && c.keep() })
}

// Hijack implements http.Hijacker.
func (f *fastConn) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	f.mu.Lock()
	f.hijacked = true
	f.mu.Unlock()
	f.endWatch()
	read := bufio.NewReaderSize(bytes.NewReader(f.next), 0)
	_, _ = read.Peek(len(f.next))             // It reads from memory.
	_ = f.stream.SetReadDeadline(time.Time{}) // The next read reports a closed connection.
	return f.stream, &bufio.ReadWriter{Reader: read}, nil
}
