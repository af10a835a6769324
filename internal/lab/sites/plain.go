package sites

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	maxRequestSize = 64 << 10
	requestTimeout = time.Minute
)

// servePlain answers one request on each connection, until the listener is closed.
// It stands in for http.Server, which spends a second goroutine on each, to watch
// for a hang-up, and buffers meant for connections that are used again.
func (v *vantage) servePlain(listener net.Listener) {
	exchanges := sync.Pool{New: func() any {
		return &exchange{in: bufio.NewReaderSize(nil, 512), out: bufio.NewWriterSize(nil, 512), header: make(http.Header)}
	}}
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // such as running out of files
			pace.For(v.alive, 10*time.Millisecond)
			continue
		}
		v.serving.Go(func() {
			e := exchanges.Get().(*exchange)
			defer exchanges.Put(e)
			e.serve(v.alive, conn, v)
		})
	}
}

// An exchange is the http.ResponseWriter of a response that ends with its connection.
type exchange struct {
	conn   net.Conn
	in     *bufio.Reader
	out    *bufio.Writer
	header http.Header
	begun  bool
}

func (e *exchange) serve(ctx context.Context, conn net.Conn, handler http.Handler) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	e.conn, e.begun = conn, false
	e.in.Reset(io.LimitReader(conn, maxRequestSize))
	e.out.Reset(conn)
	clear(e.header)
	_ = conn.SetReadDeadline(time.Now().Add(requestTimeout)) // or the read fails
	if r, err := http.ReadRequest(e.in); err == nil {
		handler.ServeHTTP(e, r.WithContext(ctx))
		e.WriteHeader(http.StatusOK)
		_ = e.out.Flush() // validators hang up all the time
	}
}

func (e *exchange) Header() http.Header { return e.header }

// WriteHeader leaves errors to the next Write or Flush.
func (e *exchange) WriteHeader(status int) {
	if e.begun {
		return
	}
	e.begun = status >= http.StatusOK
	_, _ = e.out.WriteString("HTTP/1.0 " + strconv.Itoa(status) + " " + http.StatusText(status) + "\r\n")
	_ = e.header.Write(e.out)
	_, _ = e.out.WriteString("\r\n")
}

func (e *exchange) Write(b []byte) (int, error) {
	e.WriteHeader(http.StatusOK)
	return e.out.Write(b)
}

func (e *exchange) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return e.conn, bufio.NewReadWriter(e.in, e.out), e.conn.SetDeadline(time.Time{})
}
