package challenge

import (
	"errors"
	"net/netip"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
)

func TestKnownBugTwoAccountsFillAHostsConnections(t *testing.T) {
	const perHost = 64
	s, host := NewSockets(perHost, 0), netip.MustParseAddr("192.0.2.1")
	for range perHost {
		s.enter(host, "one")
		s.enter(host, "two")
	}
	var failure error
	if !s.enter(host, "neighbour") {
		failure = errors.New("a neighbour gets no connection")
	}
	knownbug.Shows(t, failure)
}
