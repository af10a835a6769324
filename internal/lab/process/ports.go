package process

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// Ports are drawn from below the ranges that kernels give to outgoing
// connections, so that none is taken while its process restarts. Single ones come
// from before the block.
const (
	lowestPort = 11300
	blockPort  = 1<<14 - blockPorts
	blockPorts = 2700
)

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
		address := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: lowestPort + rand.IntN(blockPort-lowestPort)}
		if err = p.lock(address); err == nil {
			return address.String(), nil
		}
	}
	return "", fmt.Errorf("no free port: %w", err)
}

// ReserveBlock returns the first of n consecutive ports, which stay reserved until
// Close. A machine has one such block, so it waits while another lab has it.
func (p *Ports) ReserveBlock(ctx context.Context, n int) (first int, err error) {
	if n > blockPorts {
		return 0, fmt.Errorf("a block has at most %d ports, not %d", blockPorts, n)
	}
	if !pace.Poll(ctx, 100*time.Millisecond, func() bool {
		err = p.lock(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: blockPort})
		return err == nil
	}) {
		return 0, fmt.Errorf("waiting for the block of ports: %w", errors.Join(ctx.Err(), err))
	}
	return blockPort, nil
}

func (p *Ports) lock(address *net.UDPAddr) error {
	lock, err := net.ListenUDP("udp", address)
	if err != nil {
		return err
	}
	if err := tryTCP(address); err != nil {
		lock.Close()
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.locks = append(p.locks, lock)
	return nil
}

// tryTCP binds the address and lets it go. A child that starts meanwhile keeps a
// copy of the socket until it calls exec. So the socket never listens, and it
// allows reuse: such a copy is then in no listener's way.
func tryTCP(address *net.UDPAddr) error {
	syscall.ForkLock.RLock() // No child may keep it beyond exec.
	defer syscall.ForkLock.RUnlock()
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return err
	}
	return errors.Join(
		syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte(address.IP.To4()), Port: address.Port}),
		syscall.Close(fd),
	)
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
