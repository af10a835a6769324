package resolver

import (
	"cmp"
	"net"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readBatch is how many replies one system call can read.
const readBatch = 16

// A pipe is a connected UDP socket of which the runtime knows nothing. Its poller
// would wake a thread for each packet, in or out, whether or not anyone was waiting.
// The system calls are raw, since none can block.
type pipe struct {
	mu     sync.RWMutex // is written only to close
	fd     int          // negative once closed
	trains bool         // the kernel can cut one write into packets

	// These belong to receive.
	headers [readBatch]struct {
		unix.Msghdr
		length uint32
	}
	vectors [readBatch]unix.Iovec
	packets [readBatch][]byte
	buffers *[readBatch][maxReplySize]byte
}

// newPipe takes the socket from conn, which it closes.
func newPipe(conn *net.UDPConn) (*pipe, error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	p := &pipe{buffers: new([readBatch][maxReplySize]byte)}
	var failure error
	err = raw.Control(func(fd uintptr) { p.fd, failure = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(err, failure); err != nil {
		return nil, err
	}
	// A kernel from before UDP_SEGMENT ignores it, and would send a train as one packet.
	_, err = unix.GetsockoptInt(p.fd, unix.IPPROTO_UDP, unix.UDP_SEGMENT)
	p.trains = err == nil
	for i := range p.headers {
		p.vectors[i] = vector(p.buffers[i][:])
		p.headers[i].Iov, p.headers[i].Iovlen = &p.vectors[i], 1
	}
	return p, nil
}

func vector(b []byte) (v unix.Iovec) {
	v.Base = &b[0]
	v.SetLen(len(b))
	return v
}

func (p *pipe) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.fd >= 0 {
		_ = unix.Close(p.fd)
		p.fd = -1
	}
}

// send sends packets in order. Those about one name have one size, and go through the
// kernel as a train, for little more than the cost of one. An error is a lost packet:
// it usually reports an earlier one, sent while the resolver was restarting.
func (p *pipe) send(packets [][]byte) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for len(packets) > 0 && p.fd >= 0 {
		train := packets[:trainLength(packets)]
		packets = packets[len(train):]
		if len(train) == 1 || !p.trains || !p.write(train) {
			for i := range train {
				p.write(train[i : i+1])
			}
		}
	}
}

// trainLength counts the packets that have the size of the first, and then one shorter.
func trainLength(packets [][]byte) int {
	size, n := len(packets[0]), 1
	for n < min(len(packets), maxTrain) && len(packets[n-1]) == size && len(packets[n]) <= size {
		n++
	}
	return n
}

// write sends a train with one system call. It arrives as separate datagrams; see udp(7).
func (p *pipe) write(train [][]byte) (sent bool) {
	var vectors [maxTrain]unix.Iovec
	for i, packet := range train {
		vectors[i] = vector(packet)
	}
	message := unix.Msghdr{Iov: &vectors[0]}
	message.SetIovlen(len(train))
	control := struct {
		unix.Cmsghdr
		size uint16
	}{unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}, uint16(len(train[0]))}
	if len(train) > 1 {
		control.SetLen(unix.CmsgLen(2))
		message.Control = (*byte)(unsafe.Pointer(&control))
		message.SetControllen(unix.CmsgSpace(2))
	}
	_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(p.fd), uintptr(unsafe.Pointer(&message)), unix.MSG_DONTWAIT)
	return errno == 0
}

// receive passes on the packets that have come, and reports whether the pipe is open.
func (p *pipe) receive(deliver func(packets [][]byte)) bool {
	for {
		n, open := p.read()
		for i := range n {
			p.packets[i] = p.buffers[i][:p.headers[i].length]
		}
		deliver(p.packets[:n])
		if n < readBatch {
			return open
		}
	}
}

func (p *pipe) read() (packets int, open bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if p.fd < 0 {
		return 0, false
	}
	n, _, _ := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(p.fd), uintptr(unsafe.Pointer(&p.headers)), readBatch, unix.MSG_DONTWAIT, 0, 0)
	return max(int(n), 0), true
}
