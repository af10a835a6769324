//go:build !linux

package sites

import (
	"context"
	"errors"
	"net"
	"net/netip"
)

// listenAllLoopback fails: only Linux answers on all of 127.0.0.0/8.
func listenAllLoopback(context.Context, int) (net.Listener, error) {
	return nil, errors.ErrUnsupported
}

// listenUDP returns one socket: only Linux spreads packets over several.
func listenUDP(_ context.Context, address netip.AddrPort) ([]*net.UDPConn, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
	return []*net.UDPConn{conn}, err
}

// listenAllLoopbackUDP fails, as listenAllLoopback does.
func listenAllLoopbackUDP(context.Context, uint16) ([]*net.UDPConn, error) {
	return nil, errors.ErrUnsupported
}
