package serve

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// unpaced is how many segments of a connection Linux sends at once, whatever its rate.
	unpaced = 9
	// instalments is how many parts of a late answer are each followed by a pause. One that
	// is lost on the way is sent again, and so is its pause.
	instalments = 4
)

// maxOrphans returns how many closed connections the kernel goes on sending for.
func maxOrphans() int64 {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_max_orphans")
	if orphans, err := strconv.ParseInt(string(bytes.TrimSpace(text)), 10, 64); err == nil {
		return orphans
	}
	// A container does not see the setting, so take the least that it is by default.
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // if that fails, no answer is late
	return int64(machine.Totalram) * int64(machine.Unit) / (256 << 10)
}

// orphans returns how many closed connections the kernel is sending for, or 0 if it does not say.
func orphans() (count int64) {
	text, _ := os.ReadFile("/proc/net/sockstat")
	_, rest, _ := bytes.Cut(text, []byte(" orphan "))
	_, _ = fmt.Sscan(string(rest), &count)
	return count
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
