package challenge

import (
	"net/netip"
	"sync"
)

// Sockets bounds the connections that a scheduler cannot count, since it does not know which of a
// name's addresses a visit will try, or how many at once. A nil one bounds nothing.
type Sockets struct {
	perHost int
	spares  chan struct{} // has a place for each connection beside its visit's first

	mu   sync.Mutex
	open map[tenant]int
}

// A tenant is an account at a host. With no account, it is all of them.
type tenant struct {
	host    netip.Addr
	account string
}

// NewSockets allows so many connections to one host, or any number if that is zero.
func NewSockets(perHost, spares int) *Sockets {
	return &Sockets{perHost: perHost, spares: make(chan struct{}, spares), open: map[tenant]int{}}
}

// Host returns what stands for the host at an address. One host may answer at all of a /64.
func Host(addr netip.Addr) netip.Addr {
	prefix, _ := addr.Prefix(min(64, addr.BitLen())) // the length is in range
	return prefix.Addr()
}

// enter reports whether an account may have one more connection to a host, which must then leave.
// An account may have seven for each that is still free, so that a few cannot take all from their neighbours.
func (s *Sockets) enter(addr netip.Addr, account string) bool {
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	all, own := tenant{host: Host(addr)}, tenant{Host(addr), account}
	if s.perHost > 0 && s.open[own] >= 7*(s.perHost-s.open[all]) {
		return false
	}
	s.open[all]++
	s.open[own]++
	return true
}

func (s *Sockets) leave(addr netip.Addr, account string) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range []tenant{{host: Host(addr)}, {Host(addr), account}} {
		if s.open[t]--; s.open[t] == 0 {
			delete(s.open, t)
		}
	}
}

// takeSpare reports whether a visit may have one more connection at once, which it must give back.
func (s *Sockets) takeSpare() bool {
	if s == nil {
		return true
	}
	select {
	case s.spares <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s *Sockets) giveSpares(count int) {
	for ; s != nil && count > 0; count-- {
		<-s.spares
	}
}
