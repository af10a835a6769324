package serve

import (
	"context"
	"fmt"
	"net"

	"github.com/coreos/go-systemd/v22/activation"
)

// bind listens on the server's address, or takes over the socket on which systemd
// does. That one stays open while the process restarts, so clients wait in its
// queue, where they would otherwise be refused.
func (s *Server) bind() (net.Listener, error) {
	if !s.Inherit {
		return listenTCP(s.Address)
	}
	inherited, err := activation.Listeners()
	switch {
	case err != nil:
		return nil, err
	case len(inherited) == 0:
		return listenTCP(s.Address)
	case len(inherited) > 1 || inherited[0] == nil:
		return nil, fmt.Errorf("the socket unit must have one line, ListenStream, for %s", s.Address)
	}
	return inherited[0], sameAddress(inherited[0].Addr(), s.Address)
}

// listenTCP does without Multipath TCP, whose sockets cannot tell whether a client is silent.
func listenTCP(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1} // or each connection takes four system calls to set up what tune undoes
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

// sameAddress keeps a socket unit from overruling the configuration unseen, as
// by opening to the world what should be only for a proxy.
func sameAddress(actual net.Addr, configured string) error {
	want, err := net.ResolveTCPAddr("tcp", configured)
	if err != nil {
		return err
	}
	everywhere := func(ip net.IP) bool { return ip == nil || ip.IsUnspecified() }
	if got, ok := actual.(*net.TCPAddr); ok && got.Port == want.Port && (got.IP.Equal(want.IP) || everywhere(got.IP) && everywhere(want.IP)) {
		return nil
	}
	return fmt.Errorf("the socket unit listens on %v, and the configuration says %s: make them agree", actual, configured)
}
