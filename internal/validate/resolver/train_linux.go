package resolver

import (
	"bytes"
	"encoding/binary"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// takesTrains must be asked first: a kernel from before UDP_SEGMENT ignores it,
// and would send a train as one packet.
func takesTrains(conn *net.UDPConn) (ok bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // on an error, ok stays false
			_, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT)
			ok = err == nil
		})
	}
	return ok
}

// writeTrain sends packets of one size, but for a shorter last one, with one
// system call. They arrive as separate datagrams; see udp(7).
func writeTrain(conn *net.UDPConn, train [][]byte) error {
	header := unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	control := make([]byte, unix.CmsgSpace(2))
	*(*unix.Cmsghdr)(unsafe.Pointer(&control[0])) = header
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(len(train[0])))
	_, _, err := conn.WriteMsgUDP(bytes.Join(train, nil), control, nil)
	return err
}
