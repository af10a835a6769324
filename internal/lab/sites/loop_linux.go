package sites

import (
	"bufio"
	"bytes"
	"container/heap"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	sweepEvery = 250 * time.Millisecond
	// busyLimit is how long the loop may go without rest before goroutines, which have all cores, get new connections.
	busyLimit = 20 * time.Millisecond
)

// A loop answers the usual visits to a listener in one goroutine. A goroutine, a net.Conn and an http.Request for each cost
// more than the kernel's work. Any connection that needs more goes on to [vantage.converse].
type loop struct {
	*vantage
	listener, poller int
	callers          map[int32]*caller // by socket
	due              agenda
	exchange         exchange
	buffer           [4 << 10]byte
	stuck            time.Duration // for which no connection could be accepted
}

// A caller is one connection.
type caller struct {
	socket   int
	requests int
	// The present request's answer is due then, or without one the connection has been idle for too long.
	until    time.Time
	answer   func(http.ResponseWriter)
	keep     bool
	readable bool // more may have come
}

// Write never waits, since an answer fits the socket's buffer.
func (c *caller) Write(b []byte) (int, error) {
	n, err := unix.Write(c.socket, b)
	return max(n, 0), err
}

// An agenda is a heap of the callers that await an answer.
type agenda []*caller

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].until.Before(a[j].until) }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(c any)        { *a = append(*a, c.(*caller)) }

func (a *agenda) Pop() (c any) {
	*a, c = (*a)[:len(*a)-1], (*a)[len(*a)-1]
	return c
}

// servePlain takes a listener over, and serves HTTP/1.1 until the sites stop.
func (v *vantage) servePlain(listener net.Listener) error {
	defer listener.Close() // or Go's poller would wake for it too
	l := &loop{vantage: v, callers: make(map[int32]*caller), exchange: exchange{out: bufio.NewWriterSize(nil, bufferSize), header: make(http.Header)}}
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	_ = raw.Control(func(fd uintptr) { l.listener, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) // It is open.
	if err != nil {
		return err
	}
	if l.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return errors.Join(err, unix.Close(l.listener))
	}
	err = errors.Join(unix.SetNonblock(l.poller, true), l.watch(l.listener, unix.EPOLLIN), unix.SetsockoptInt(l.listener, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
	v.serving.Go(l.run)
	return err
}

func (l *loop) watch(socket int, events uint32) error {
	return unix.EpollCtl(l.poller, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: events, Fd: int32(socket)})
}

func (l *loop) run() {
	poller := os.NewFile(uintptr(l.poller), "epoll")
	defer poller.Close()
	defer context.AfterFunc(l.alive, func() { _ = poller.SetReadDeadline(time.Now()) })() // Otherwise the next sweep ends it.
	raw, _ := poller.SyscallConn()                                                        // The file is not nil.
	var events [64]unix.EpollEvent
	var count int
	var rested, sweep, deadline time.Time
	poll := func(uintptr) bool {
		if count, _ = unix.EpollWait(l.poller, events[:], 0); count <= 0 {
			rested = time.Time{}
		}
		return count > 0
	}
	for l.alive.Err() == nil {
		now := time.Now()
		if rested.IsZero() {
			rested = now
		}
		for _, event := range events[:max(count, 0)] {
			if c := l.callers[event.Fd]; c != nil {
				c.readable = c.readable || event.Events != unix.EPOLLIN || c.answer != nil
				l.read(c)
			} else if int(event.Fd) == l.listener {
				l.accept(now.Sub(rested) > busyLimit)
			}
		}
		for len(l.due) > 0 && !l.due[0].until.After(now) {
			l.heldUp(now.Sub(l.due[0].until))
			l.respond(heap.Pop(&l.due).(*caller))
		}
		if now.After(sweep) {
			sweep = now.Add(sweepEvery)
			l.sweep(now)
		}
		next := sweep
		if len(l.due) > 0 && l.due[0].until.Before(next) {
			next = l.due[0].until
		}
		if count = 0; !next.Equal(deadline) {
			deadline, _ = next, poller.SetReadDeadline(next) // The file is open.
		}
		if raw.Read(poll) != nil && count == 0 { // A deadline that has passed must not keep events waiting.
			poll(0)
		}
	}
	for _, c := range l.callers {
		l.hangUp(c)
	}
	unix.Close(l.listener)
}

func (l *loop) accept(busy bool) {
	for more := true; more; more = busy {
		socket, _, errno := unix.Syscall6(unix.SYS_ACCEPT4, uintptr(l.listener), 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		if errno == unix.EAGAIN || errno == unix.ECONNABORTED || errno == unix.EINTR {
			return
		} else if errno != 0 {
			l.stuck = l.cannotAccept(errno, l.stuck)
			return
		}
		l.stuck = 0
		if c := (&caller{socket: int(socket), until: time.Now().Add(requestTimeout)}); busy || l.watch(c.socket, unix.EPOLLIN|unix.EPOLLRDHUP|unix.EPOLLET) != nil {
			l.handOver(c, nil)
		} else {
			l.callers[int32(socket)] = c
			l.idle.Add(1)
		}
	}
}

// read takes a caller's next request, unless its last has yet to be answered.
func (l *loop) read(c *caller) {
	if c.answer != nil {
		return
	}
	n, err := unix.Read(c.socket, l.buffer[:])
	if errors.Is(err, unix.EAGAIN) {
		c.readable = false
		return
	} else if n <= 0 {
		l.hangUp(c)
		return
	}
	host, path, query, last, ok := parseUsual(string(l.buffer[:n]))
	var at *visit
	if name, _, _ := strings.Cut(strings.ToLower(host), ":"); ok && n < len(l.buffer) {
		at = l.visit(name)
	}
	if at == nil || at.mayHold() {
		l.forget(c)
		_ = unix.EpollCtl(l.poller, unix.EPOLL_CTL_DEL, c.socket, nil) // It is there.
		l.handOver(c, bytes.Clone(l.buffer[:n]))
		return
	}
	c.requests++
	c.keep = l.idle.Add(-1) < maxIdle && !last && c.requests < maxRequests
	var delay time.Duration
	if delay, c.answer = at.prepare(l.alive, path, query); delay <= 0 {
		l.respond(c)
		return
	}
	c.until = time.Now().Add(delay)
	heap.Push(&l.due, c)
}

func (l *loop) respond(c *caller) {
	e := &l.exchange
	e.out.Reset(c)
	e.begin(c.keep)
	c.answer(e)
	c.answer, c.until = nil, time.Now().Add(idleTimeout)
	if l.idle.Add(1); e.finish() != nil || !e.keep {
		l.hangUp(c)
	} else if c.readable {
		l.read(c)
	}
}

func (l *loop) sweep(now time.Time) {
	for _, c := range l.callers {
		if c.answer == nil && c.until.Before(now) {
			l.hangUp(c)
		}
	}
}

func (l *loop) hangUp(c *caller) {
	l.forget(c)
	// A child that is being started may hold the socket too, and its events then go on for a moment. They are harmless.
	unix.Close(c.socket)
}

func (l *loop) forget(c *caller) {
	delete(l.callers, int32(c.socket))
	if c.answer == nil {
		l.idle.Add(-1)
	}
}

// handOver gives a connection, of which some bytes may have been read, a goroutine of its own.
func (l *loop) handOver(c *caller, read []byte) {
	l.serving.Go(func() {
		file := os.NewFile(uintptr(c.socket), "caller")
		conn, err := net.FileConn(file)
		for stuck := time.Duration(0); (errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)) && l.alive.Err() == nil; conn, err = net.FileConn(file) {
			stuck = l.cannotAccept(err, stuck)
		}
		if file.Close(); err == nil {
			_ = conn.(*net.TCPConn).SetKeepAlive(false) // or the caller has gone
			l.converse(conn, read, c.requests)
		}
	})
}

// parseUsual reads exactly one GET, of a plain path and with no body.
func parseUsual(text string) (host, path, query string, last, ok bool) {
	text, isGet := strings.CutPrefix(text, "GET /")
	target, text, _ := strings.Cut(text, " HTTP/1.1\r\n")
	if !isGet || strings.ContainsFunc(target, func(r rune) bool {
		return (r < 'a' || r > 'z') && (r < 'A' || r > 'Z') && (r < '0' || r > '9') && !strings.ContainsRune("/.-_?", r)
	}) {
		return "", "", "", false, false
	}
	path, query, _ = strings.Cut("/"+target, "?")
	for line := range strings.Lines(text) {
		switch name, value, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), ": "); {
		case ok:
			return "", "", "", false, false
		case line == "\r\n":
			ok = true
		case name == "Host" && host == "":
			host = value
		case name == "Connection" && value == "close":
			last = true
		case name != "User-Agent" && name != "Accept" && name != "Accept-Encoding" && name != "Referer":
			return "", "", "", false, false
		}
	}
	return host, path, query, last, ok
}
