package serve

import (
	"bytes"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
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

func newLateBudget(memory int64) *lateBudget {
	most := maxOrphans() * 3 / 4
	return &lateBudget{
		budget: emptyBudget(min(memory, most*lateCost), lateCost, lateCost), mostOrphans: most, orphans: orphans,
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
	if c.serving.late.isKernelCrowded() || !kept.budget.enter(kept, lateCost+int64(size)) {
		return false
	}
	time.AfterFunc(delay, func() { _ = kept.Close() })
	return true
}
