//go:build !linux

package serve

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// hasMoreThan reports whether bytes have come beyond those that have been read.
func hasMoreThan(c *net.TCPConn, _ int64) bool { return isReady(c, unix.POLLIN) }

// dropPackets needs Linux. Elsewhere a connection that is half open at a close is reset.
func dropPackets(syscall.Conn, bool) {}
