//go:build !linux

package serve

import (
	"net"
	"time"
)

// Only Linux is known to pace a closed connection, so elsewhere no answer is late.

func maxOrphans() int64 { return 0 }

func orphans() int64 { return 0 }

func trickle(_ *net.TCPConn, parts [][]byte, _ time.Duration) (rest [][]byte) { return parts }
