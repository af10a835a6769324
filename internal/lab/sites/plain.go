package sites

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

const (
	maxRequestSize = 64 << 10
	bufferSize     = 512
	acceptPause    = 10 * time.Millisecond
	requestTimeout = time.Minute
	// A connection is kept as Apache keeps one by default.
	idleTimeout = 5 * time.Second
	maxRequests = 100
	// maxIdle is for all hosts together, which share a process's open files.
	maxIdle = 4000
	// maxBuffered is the longest body that is sent with its length. A longer one
	// ends with its connection.
	maxBuffered = 4 << 10
)

// cannotAccept pauses after an error, such as running out of files, and returns for how long callers have now been kept waiting.
func (v *vantage) cannotAccept(err error, stuck time.Duration) time.Duration {
	v.outOfFiles.Do(func() { log.Printf("the sites cannot accept a connection, so some will look slow: %v", err) })
	pace.For(v.alive, acceptPause)
	v.heldUp(stuck + acceptPause)
	return stuck + acceptPause
}

// converse answers a connection's requests, one after the other. Some bytes may have been read, and some requests answered.
// It stands in for http.Server, which spends a second goroutine on each request, and 8 KiB of buffers on each connection.
func (v *vantage) converse(conn net.Conn, read []byte, answered int) {
	defer conn.Close()
	defer context.AfterFunc(v.alive, func() { conn.Close() })()
	allowed := io.LimitedReader{R: io.MultiReader(bytes.NewReader(read), conn)}
	e := &exchange{conn: conn, in: bufio.NewReaderSize(&allowed, bufferSize), out: bufio.NewWriterSize(conn, bufferSize), header: make(http.Header)}
	for count, wait := answered+1, requestTimeout; ; count, wait = count+1, idleTimeout {
		allowed.N = maxRequestSize
		_ = conn.SetReadDeadline(time.Now().Add(wait)) // or the read fails
		v.idle.Add(1)
		r, err := http.ReadRequest(e.in)
		mayKeep := v.idle.Add(-1) < maxIdle
		if err != nil {
			return
		}
		e.begin(mayKeep && !r.Close && r.Method == http.MethodGet && r.ContentLength == 0 && count < maxRequests)
		v.ServeHTTP(e, r.WithContext(v.alive))
		if e.finish() != nil || !e.keep {
			return
		}
	}
}

// An exchange is the http.ResponseWriter of a connection's current request.
type exchange struct {
	conn   net.Conn
	in     *bufio.Reader
	out    *bufio.Writer
	header http.Header
	status int
	body   []byte // that has not been sent
	begun  bool   // the header has been sent
	keep   bool   // the connection will take another request
}

func (e *exchange) begin(keep bool) {
	clear(e.header)
	e.status, e.body, e.begun, e.keep = http.StatusOK, e.body[:0], false, keep
}

func (e *exchange) Header() http.Header { return e.header }

func (e *exchange) WriteHeader(status int) { e.status = status }

func (e *exchange) Write(b []byte) (int, error) {
	if !e.begun && len(e.body)+len(b) <= maxBuffered {
		e.body = append(e.body, b...)
		return len(b), nil
	}
	if !e.begun {
		e.keep = false
		e.sendBuffered()
	}
	return e.out.Write(b)
}

// sendBuffered leaves errors to the next Write or Flush.
func (e *exchange) sendBuffered() {
	e.begun = true
	if !e.keep {
		e.header.Set("Connection", "close")
	}
	_, _ = e.out.WriteString("HTTP/1.1 " + strconv.Itoa(e.status) + " " + http.StatusText(e.status) + "\r\n")
	_ = e.header.Write(e.out)
	_, _ = e.out.WriteString("\r\n")
	_, _ = e.out.Write(e.body)
}

func (e *exchange) finish() error {
	if !e.begun {
		e.header.Set("Content-Length", strconv.Itoa(len(e.body)))
		e.sendBuffered()
	}
	return e.out.Flush()
}

func (e *exchange) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	e.begun, e.keep = true, false
	return e.conn, bufio.NewReadWriter(e.in, e.out), e.conn.SetDeadline(time.Time{})
}
