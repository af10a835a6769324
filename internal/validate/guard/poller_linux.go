package guard

import (
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// maxDoze bounds the time between looks, which grows while they find nothing.
const maxDoze = 3 * pace.Beat

// A poller wakes the goroutines that wait for sockets. It looks every few
// milliseconds, which no check will miss, so that a thread wakes once for many
// packets and not once for each. The zero value is ready. It has a goroutine and a
// file only while it has sockets.
type poller struct {
	spare sync.Pool // of *signals

	mu      sync.Mutex
	running bool
	epoll   int
	conns   []*conn // by file descriptor
	count   int
}

func (p *poller) signals() *signals {
	if s, ok := p.spare.Get().(*signals); ok {
		return s
	}
	return &signals{make(chan struct{}, 1), make(chan struct{}, 1), time.NewTimer(time.Hour)}
}

func (p *poller) add(c *conn) error {
	p.mu.Lock()
	if !p.running {
		epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			p.mu.Unlock()
			return err
		}
		p.running, p.epoll = true, epoll
		go p.run(epoll)
	}
	if c.fd >= len(p.conns) {
		p.conns = append(p.conns, make([]*conn, c.fd+1-len(p.conns))...)
	}
	p.conns[c.fd] = c
	p.count++
	epoll := p.epoll
	p.mu.Unlock()
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(c.fd)}
	err := unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, c.fd, &event)
	if err != nil {
		p.remove(c)
		return unix.ENOMEM // which is also what ENOSPC means here
	}
	return nil
}

// remove comes before the socket is closed, which takes it out of the epoll set.
func (p *poller) remove(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conns[c.fd] = nil
	p.count--
}

func (p *poller) run(epoll int) {
	events := make([]unix.EpollEvent, 256)
	for doze := time.Duration(0); ; {
		time.Sleep(pace.ToBeat(doze))
		doze = min(doze+pace.Beat/2, maxDoze)
		for n := len(events); n == len(events); {
			found, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
			if errno != 0 {
				break
			}
			n = int(found)
			if !p.deliver(events[:n]) {
				_ = unix.Close(epoll)
				return
			}
			if n > 0 {
				doze = 0
			}
		}
	}
}

// deliver reports false when the poller has no more to do. An event may be for an
// earlier socket with the same descriptor, and so is only a reason to try again.
func (p *poller) deliver(events []unix.EpollEvent) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, event := range events {
		if c := p.conns[event.Fd]; c != nil {
			if event.Events&^unix.EPOLLOUT != 0 {
				pace.Wake(c.readable)
			}
			pace.Wake(c.writable)
		}
	}
	p.running = p.count > 0
	return p.running
}
