package serve

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// lateCost is the kernel's memory for a closed connection, beside the bytes that it has to send.
	lateCost = 8 << 10
	// A late answer comes in instalments. The kernel paces what it sends again too, so a loss makes a silence of three
	// pauses or more. Clients allow 30 s for a short answer, and 45 s for each read of a long one.
	leastPauses  = 4
	longestPause = 4 * time.Second
	// headPause lets a proxy that is written in Go see the end of its client's body. The head of
	// the answer closes that body, and if it comes first the proxy hangs up on the rest.
	headPause = 100 * time.Millisecond
)

// AnswerLate has the answer that write makes now reach its client only after a delay, which
// keeps away a client that would come straight back. The connection is closed at once, and
// the kernel does the waiting, so that takes no file and none of the process's memory.
// The handler must have read the body, and must then return.
//
// Without room for that, or outside a [Server], the answer leaves at once.
func AnswerLate(w http.ResponseWriter, r *http.Request, delay time.Duration, write func(http.ResponseWriter)) {
	if relayed, ok := w.(*Answer); ok {
		relayed.Delay = delay
		write(w)
		return
	}
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok || c.serving == nil {
		write(w)
		return
	}
	client, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		write(w)
		return
	}
	defer c.Close()
	a := &Answer{header: w.Header()}
	write(a)
	parts := c.seal(client, a, r.ProtoAtLeast(1, 1), max(int((delay+longestPause-1)/longestPause), leastPauses))
	if tcp, ok := c.Conn.(*net.TCPConn); ok && delay > 0 && c.payForLate(a.Len(), delay) {
		time.Sleep(headPause)
		parts = trickle(tcp, parts, delay)
	}
	if rest := slices.Concat(parts...); len(rest) > 0 {
		_, _ = c.Write(rest) // fails only if the client has gone
	}
}

// seal returns an answer as it goes to client, which may be through TLS: the head, the body in so
// many instalments, and its last byte. Each part can be read without the next, and proxies pass it on at once.
func (c *conn) seal(client net.Conn, a *Answer, chunked bool, instalments int) (parts [][]byte) {
	var wire bytes.Buffer
	c.diverted.Store(&wire)
	defer c.diverted.Store(nil)
	plain := bufio.NewWriter(client) // Nothing that is written to it can fail.
	cut := func() {
		_ = plain.Flush()
		parts = append(parts, wire.Next(wire.Len()))
		wire = bytes.Buffer{}
	}

	body := io.WriteCloser(nopCloser{plain})
	a.header.Set("Connection", "close")
	a.header.Set("X-Accel-Buffering", "no") // for nginx
	if chunked {
		a.header.Del("Content-Length")
		a.header.Set("Transfer-Encoding", "chunked")
		body = httputil.NewChunkedWriter(plain)
	} else {
		a.header.Set("Content-Length", strconv.Itoa(a.Len()))
	}
	fmt.Fprintf(plain, "HTTP/1.1 %d %s\r\n", a.Status(), http.StatusText(a.Status()))
	_ = a.header.Write(plain)
	_, _ = plain.WriteString("\r\n")
	cut()
	rest := a.Bytes()
	for left := min(instalments, len(rest)-1); left > 0; left-- {
		n := (len(rest) - 1) / left
		_, _ = body.Write(rest[:n])
		rest = rest[n:]
		cut()
	}
	_, _ = body.Write(rest)
	if _ = body.Close(); chunked {
		_, _ = plain.WriteString("\r\n")
	}
	cut()
	return parts
}

type nopCloser struct{ io.Writer }

func (nopCloser) Close() error { return nil }

// A lateBudget is for the kernel's memory that late answers keep. Beyond some number of closed
// connections the kernel resets the next, and its answer is lost. Other processes have those too,
// and a client can keep its own long after their delay, so the kernel's own count is heeded.
type lateBudget struct {
	*budget
	mostOrphans int64
	orphans     func() int64
	looking     rate.Sometimes
	crowded     atomic.Bool
}

func newLateBudget(memory, maxOrphans int64) *lateBudget {
	most := maxOrphans * 3 / 4
	return &lateBudget{
		budget: emptyBudget(memory, memory/max(most, 1), 0), mostOrphans: most, orphans: orphans,
		looking: rate.Sometimes{Interval: 100 * time.Millisecond},
	}
}

func (b *lateBudget) isKernelCrowded() bool {
	b.looking.Do(func() { b.crowded.Store(b.orphans() > b.mostOrphans) })
	return b.crowded.Load()
}

// payForLate reports whether there is room for the kernel to keep an answer.
func (c *conn) payForLate(size int, delay time.Duration) bool {
	c.budget.mu.Lock()
	kept := &conn{Conn: absent{close: func() {}}, budget: c.serving.late.budget, source: c.source}
	c.budget.mu.Unlock()
	if c.serving.late.isKernelCrowded() || !kept.budget.enter(kept, max(lateCost+int64(size), kept.budget.connCost)) {
		return false
	}
	time.AfterFunc(delay, func() { _ = kept.Close() })
	return true
}
