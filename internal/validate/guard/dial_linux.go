package guard

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lantern-trust/lantern/internal/base/files"
)

// A dialer does without net.Dialer and the runtime's poller, which together would
// add a tenth to an operator's CPU.
type dialer struct {
	poller poller
	files  files.Limit
}

func newDialer() *dialer { return &dialer{files: files.OfProcess()} }

func (d *dialer) dial(ctx context.Context, from netip.Addr, to netip.AddrPort, by time.Time) (net.Conn, error) {
	c, err := d.open(ctx, from, to)
	if err != nil {
		return nil, err
	}
	c.deadline.Reset(time.Until(by))
	if err := c.awaitConnection(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (d *dialer) open(ctx context.Context, from netip.Addr, to netip.AddrPort) (*conn, error) {
	family := unix.AF_INET6
	if to.Addr().Is4() {
		family = unix.AF_INET
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if !d.files.MayVisit(fd) {
		_ = unix.Close(fd)
		return nil, unix.EMFILE
	}
	c := &conn{fd: fd, to: to, ctx: ctx, poller: &d.poller, signals: d.poller.signals(), drained: true}
	err = c.prepare(from)
	if err == nil {
		err = c.connect()
	}
	if errors.Is(err, unix.ENETUNREACH) || errors.Is(err, unix.EPERM) || errors.Is(err, unix.EACCES) {
		err = fmt.Errorf("%w: %w", ErrBlocked, err) // nothing has been sent yet
	}
	if err == nil || errors.Is(err, unix.EINPROGRESS) {
		err = d.poller.add(c)
	}
	if err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	return c, nil
}

// awaitConnection relies on Linux to say, at each further connect, how the first is doing.
func (c *conn) awaitConnection() error {
	for {
		switch err := c.connect(); {
		case errors.Is(err, unix.EISCONN):
			return nil
		case !errors.Is(err, unix.EALREADY):
			return err
		}
		if err := c.wait(c.writable); err != nil {
			return err
		}
	}
}

func (c *conn) prepare(from netip.Addr) error {
	err := cmp.Or(
		c.setOption(unix.SOL_SOCKET, unix.SO_LINGER, 1, 0),
		// The handshake's last ACK then rides on the request, and the reset stands
		// in for those of the response.
		c.setOption(unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
	if err != nil || !from.IsValid() {
		return err
	}
	// With the port chosen at connect, connections to different hosts can share one.
	return cmp.Or(c.setOption(unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1), c.address(unix.SYS_BIND, netip.AddrPortFrom(from, 0)))
}

func (c *conn) setOption(level, option uintptr, value ...int32) error {
	_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(c.fd), level, option, uintptr(unsafe.Pointer(&value[0])), uintptr(4*len(value)), 0)
	return asError(errno)
}

func (c *conn) connect() error { return c.address(unix.SYS_CONNECT, c.to) }

// address makes a system call that takes a sockaddr_in or a sockaddr_in6.
func (c *conn) address(call uintptr, a netip.AddrPort) error {
	var raw [unix.SizeofSockaddrInet6]byte
	family, offset := uint16(unix.AF_INET6), 8
	if a.Addr().Is4() {
		family, offset = unix.AF_INET, 4
	}
	binary.NativeEndian.PutUint16(raw[:], family)
	binary.BigEndian.PutUint16(raw[2:], a.Port())
	copy(raw[offset:], a.Addr().AsSlice())
	_, err := c.call(call, raw[:])
	return err
}
