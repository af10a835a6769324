//go:build !linux

package sites

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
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

// servePlain takes a listener over, and serves HTTP/1.1 until the sites stop.
func (v *vantage) servePlain(listener net.Listener) error {
	context.AfterFunc(v.alive, func() { listener.Close() })
	v.serving.Go(func() {
		for stuck := time.Duration(0); v.alive.Err() == nil; {
			if conn, err := listener.Accept(); err == nil {
				v.serving.Go(func() { v.converse(conn, nil, 0) })
			} else if !errors.Is(err, net.ErrClosed) {
				stuck = v.cannotAccept(err, stuck)
			}
		}
	})
	return nil
}
