package resolver

import (
	"net/netip"
	"testing"
)

// TestPortsChange sends nothing. Its server is on loopback, and is only taken for remote.
func TestPortsChange(t *testing.T) {
	c, err := Dial(netip.MustParseAddrPort("127.0.0.1:9"), netip.Addr{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.ports.fixed = false
	waiting, finished := c.ports.take(), c.ports.take()
	finished.release()
	sessions := make(map[*socket]int)
	for range 1000 {
		s := c.ports.take()
		sessions[s]++
		if sessions[s] > sessionsPerPort {
			t.Fatalf("%d sessions had one port", sessions[s])
		}
		s.release()
	}
	if !isOpen(waiting) {
		t.Error("a socket was closed under its session")
	}
	if isOpen(finished) {
		t.Error("a socket was left open")
	}
}

func isOpen(s *socket) bool { return s.pipe.receive(func([][]byte) {}) }
