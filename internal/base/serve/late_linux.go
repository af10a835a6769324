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

// unpaced is how many segments of a connection Linux sends at once, whatever its rate.
const unpaced = 9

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

// trickle sends the first part now, and queues the others at a rate at which the last leaves after
// a delay. It returns what the kernel did not take, which may then be written as usual.
func trickle(to *net.TCPConn, parts [][]byte, delay time.Duration) (rest [][]byte) {
	control(to, func(socket int) {
		// segment sends n bytes of the first part, which the kernel will join to no others.
		segment := func(n int) bool {
			sent, err := unix.SendmsgN(socket, parts[0][:n], nil, nil, unix.MSG_EOR|unix.MSG_NOSIGNAL)
			if parts[0] = parts[0][max(sent, 0):]; len(parts[0]) == 0 {
				parts = parts[1:]
			}
			return err == nil && sent == n
		}
		info, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		for range unpaced - 1 - int(info.Data_segs_out) {
			if !segment(1) {
				return
			}
		}
		if !segment(len(parts[0])) {
			return
		}
		paced := 0
		for _, part := range parts[:len(parts)-1] {
			paced += len(part)
		}
		// Where an option is refused, the answer is only sooner.
		_ = unix.SetsockoptInt(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, paced+freeWrite)
		_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, 1+int(min(time.Duration(paced)*time.Second/delay, 1<<30)))
		for len(parts) > 0 {
			if !segment(len(parts[0])) {
				_ = unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, -1) // no limit
				return
			}
		}
	})
	return parts
}
