package resolver

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	socketCount = 4 // spreads the load over the resolver's threads

	// A port that faces a network is given to this many sessions, for this long.
	sessionsPerPort = 16
	portLife        = 100 * time.Millisecond
)

// ports gives sessions their sockets. On loopback, where nobody can forge a reply, a
// few serve for ever. Towards another machine, each is soon replaced by one on a new
// random port, which a forger must guess along with the ID (RFC 5452).
type ports struct {
	from, to *net.UDPAddr
	gauge    *gauge
	fixed    bool
	readers  sync.WaitGroup

	mu      sync.Mutex
	current [socketCount]lease
	turn    int
	all     []*socket // some may have closed
	closed  bool
}

type lease struct {
	*socket
	left int // sessions
	ends time.Time
}

func (p *ports) open(server netip.AddrPort, source netip.Addr, g *gauge) error {
	p.to, p.gauge, p.fixed = net.UDPAddrFromAddrPort(server), g, server.Addr().IsLoopback()
	if source.BitLen() == server.Addr().BitLen() {
		p.from = net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
	}
	for i := range p.current {
		if err := p.renew(&p.current[i]); err != nil {
			p.close()
			return err
		}
	}
	return nil
}

func (p *ports) renew(l *lease) error {
	if p.closed {
		return errors.New("the client is closed")
	}
	s, err := dialSocket(p.from, p.to, p.gauge)
	if err != nil {
		return err
	}
	if l.socket != nil {
		l.release()
	}
	s.retain()
	*l = lease{s, sessionsPerPort, time.Now().Add(portLife)}
	if len(p.all) == cap(p.all) {
		p.all = slices.DeleteFunc(p.all, func(s *socket) bool { return s.users.Load() == 0 })
	}
	p.all = append(p.all, s)
	p.readers.Go(s.read)
	return nil
}

// take returns a socket, which the caller must release.
func (p *ports) take() *socket {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.turn = (p.turn + 1) % socketCount
	l := &p.current[p.turn]
	if !p.fixed && (l.left <= 0 || time.Now().After(l.ends)) {
		_ = p.renew(l) // with no file to spare, the old port serves a little longer
	}
	l.left--
	l.retain()
	return l.socket
}

func (p *ports) close() {
	p.mu.Lock()
	p.closed = true
	for _, s := range p.all {
		s.close()
	}
	p.mu.Unlock()
	p.readers.Wait()
}
