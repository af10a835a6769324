package serve

import (
	"bytes"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// lateCost is the kernel's memory for a closed connection, beside the bytes that it has to send.
	lateCost = 8 << 10
	// unpaced is how many segments of a connection Linux sends at once, whatever its rate.
	unpaced = 9
	// instalments is how many parts of a late answer are each followed by a pause. One that
	// is lost on the way is sent again, and so is its pause.
	instalments = 4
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
	text, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_max_orphans")
	orphans, err := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64)
	if err != nil { // a container does not see it, so take the least that it is by default
		var machine unix.Sysinfo_t
		_ = unix.Sysinfo(&machine) // if that fails, no answer is late
		orphans = int64(machine.Totalram) * int64(machine.Unit) / (256 << 10)
	}
	return emptyBudget(min(memory, orphans*3/4*lateCost), lateCost, lateCost)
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

// trickle queues data at a rate at which its last byte leaves after a delay. It returns
// what the kernel did not take, which may then be written as usual.
func trickle(to *net.TCPConn, data []byte, delay time.Duration) (rest []byte) {
	raw, err := to.SyscallConn()
	if err != nil {
		return data
	}
	_ = raw.Control(func(fd uintptr) { // fails only if the connection is closed
		socket := int(fd)
		// segment sends n bytes that the kernel will join to no others.
		segment := func(n int) bool {
			sent, err := unix.SendmsgN(socket, data[:n], nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL)
			data = data[max(sent, 0):]
			return err == nil && sent == n
		}
		info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		// One goes first in any case, or the time that the connection has been idle would count.
		for range max(1, unpaced-int(info.Data_segs_out)) {
			if !segment(1) {
				return
			}
		}
		paced := len(data) - 1
		// Where an option is refused, the answer is only sooner.
		_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, len(data)+freeWrite)
		_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, 1+int(min(time.Duration(paced)*time.Second/delay, 1<<30)))
		for left := instalments; left > 0 && segment((len(data)-1)/left); left-- {
		}
		if len(data) > 1 || !segment(1) {
			_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, -1) // no limit
		}
	})
	return data
}
