package serve

import (
	"bytes"
	"net"
	"net/http"
	"time"
)

// lateCost is the kernel's memory for a closed connection, beside the bytes that it has to send.
const lateCost = 8 << 10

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
	var wire bytes.Buffer // the answer as TLS has sealed it
	c.diverted.Store(&wire)
	a.send(client)
	c.diverted.Store(nil)

	rest := wire.Bytes()
	if tcp, ok := c.Conn.(*net.TCPConn); ok && delay > 0 && c.payForLate(len(rest), delay) {
		rest = trickle(tcp, rest, delay)
	}
	if len(rest) > 0 {
		_, _ = c.Write(rest) // fails only if the client has gone
	}
}

// newLateBudget returns the budget for the kernel's memory that late answers keep. It
// stays clear of the number of closed connections at which the kernel resets them.
func newLateBudget(memory int64) *budget {
	return emptyBudget(min(memory, maxOrphans()*3/4*lateCost), lateCost, lateCost)
}

// payForLate reports whether there is room for the kernel to keep an answer.
func (c *conn) payForLate(size int, delay time.Duration) bool {
	c.budget.mu.Lock()
	kept := &conn{Conn: absent{close: func() {}}, budget: c.serving.late, source: c.source}
	c.budget.mu.Unlock()
	if !kept.budget.enter(kept, lateCost+int64(size)) {
		return false
	}
	time.AfterFunc(delay, func() { _ = kept.Close() })
	return true
}
