package guard

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A conn is a net.Conn for one goroutine, with one deadline for reads and writes.
//
// Its system calls are raw, since none can block. The runtime would otherwise wake
// its monitor for them, and hand their processors to other threads.
type conn struct {
	fd       int
	to       netip.AddrPort
	ctx      context.Context
	poller   *poller
	*signals // nil once closed
	expired  bool
	drained  bool // there is nothing to read until the poller says so
}

// signals end a conn's waits. They are used again, and may then give a needless one.
type signals struct {
	readable, writable chan struct{}
	deadline           *time.Timer
}

// call makes a system call that takes the socket, a buffer and its length.
func (c *conn) call(call uintptr, b []byte) (int, error) {
	if c.signals == nil {
		return 0, net.ErrClosed
	}
	n, _, errno := unix.RawSyscall(call, uintptr(c.fd), uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	return max(int(n), 0), asError(errno)
}

func asError(errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}

// wait returns when the caller should try again, as it does once at the deadline:
// an answer that came in time counts, however late this process looks.
func (c *conn) wait(ready <-chan struct{}) error {
	if c.expired {
		return os.ErrDeadlineExceeded
	}
	select {
	case <-ready:
	case <-c.deadline.C:
		c.expired = true
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
	return nil
}

func (c *conn) Read(b []byte) (int, error) {
	for {
		if c.drained && c.signals != nil {
			if err := c.wait(c.readable); err != nil {
				return 0, err
			}
		}
		n, err := c.call(unix.SYS_READ, b)
		c.drained = errors.Is(err, unix.EAGAIN)
		if n == 0 && len(b) > 0 && err == nil {
			return 0, io.EOF
		} else if !c.drained {
			return n, err
		}
	}
}

func (c *conn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		var n int
		n, err = c.call(unix.SYS_WRITE, b[written:])
		written += n
		if errors.Is(err, unix.EAGAIN) {
			err = c.wait(c.writable)
		}
	}
	return written, err
}

func (c *conn) Close() error {
	if c.signals == nil {
		return net.ErrClosed
	}
	c.deadline.Stop()
	c.poller.remove(c)
	_, err := c.call(unix.SYS_CLOSE, nil)
	c.poller.spare.Put(c.signals)
	c.signals = nil
	return err
}

func (c *conn) SetDeadline(t time.Time) error {
	switch {
	case c.signals == nil:
		return net.ErrClosed
	case t.IsZero():
		c.deadline.Stop()
	default:
		c.deadline.Reset(time.Until(t))
	}
	c.expired = false
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error  { return c.SetDeadline(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.SetDeadline(t) }
func (c *conn) LocalAddr() net.Addr                { return new(net.TCPAddr) }
func (c *conn) RemoteAddr() net.Addr               { return net.TCPAddrFromAddrPort(c.to) }
