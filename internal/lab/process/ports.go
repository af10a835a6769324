package process

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// Ports are drawn from below the range that kernels give to outgoing
// connections, so that none is taken while its process restarts.
const lowestPort, highestPort = 16384, 32767

// Ports reserves loopback TCP ports for child processes. It holds the UDP port
// of the same number as a lock, which every other lab on the machine respects.
// The zero value is ready, and is safe for concurrent use.
type Ports struct {
	mu    sync.Mutex
	locks []net.PacketConn
}

// Reserve returns a free host:port, which stays reserved until Close.
func (p *Ports) Reserve() (string, error) {
	var err error
	for range 1000 {
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(lowestPort+rand.IntN(highestPort-lowestPort)))
		if err = p.lock(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free port: %w", err)
}

func (p *Ports) lock(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	ln, err := net.Listen("tcp", address)
	if err != nil {
		lock.Close()
		return err
	}
	ln.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.locks = append(p.locks, lock)
	return nil
}

// Close gives up every reservation.
func (p *Ports) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, lock := range p.locks {
		lock.Close()
	}
	p.locks = nil
}
