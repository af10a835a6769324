package owner

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/lantern-trust/lantern/client"
)

// A challengeServer answers http-01 for all of a run's sites, at all of their addresses. It is for one goroutine at a time.
type challengeServer struct {
	responses client.Standalone
	http      *http.Server
	listeners map[*net.TCPAddr]net.Listener
}

// listen has it answer at an address, however that is spelt. With 0 it takes any number of connections.
func (c *challengeServer) listen(typed string, connections int) error {
	address, err := net.ResolveTCPAddr("tcp", typed)
	if err != nil {
		return err
	}
	var narrower []*net.TCPAddr
	for held, listener := range c.listeners {
		if includes(held, address) {
			return nil
		} else if includes(address, held) { // The kernel would not allow both.
			narrower = append(narrower, held)
			delete(c.listeners, held)
			_ = listener.Close() // or else the next call fails
		}
	}
	if err = c.open(address, connections); err != nil {
		for _, held := range narrower {
			err = errors.Join(err, c.open(held, connections))
		}
	}
	return err
}

func includes(wide, narrow *net.TCPAddr) bool {
	return wide.Port == narrow.Port && (wide.IP == nil || wide.IP.IsUnspecified() || wide.IP.Equal(narrow.IP))
}

func (c *challengeServer) open(address *net.TCPAddr, connections int) error {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	if connections > 0 {
		listener = netutil.LimitListener(listener, connections)
	}
	if c.http == nil {
		c.http = &http.Server{Handler: &c.responses, ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, MaxHeaderBytes: 16 << 10}
		c.listeners = make(map[*net.TCPAddr]net.Listener)
	}
	c.listeners[address] = listener
	go func(server *http.Server) { _ = server.Serve(listener) }(c.http) // until it is closed
	return nil
}

// Close frees its addresses. It can listen again afterwards.
func (c *challengeServer) Close() error {
	if c.http == nil {
		return nil
	}
	err := c.http.Close()
	for _, listener := range c.listeners {
		_ = listener.Close() // in case it was not yet being served
	}
	c.http, c.listeners = nil, nil
	return err
}

// A briefServer has its address only while its one request's responses are up.
type briefServer struct {
	client.Solver
	server  *challengeServer
	address string
}

func (b briefServer) Present(ctx context.Context, challenges []client.Challenge) error {
	return errors.Join(b.server.listen(b.address, 0), b.Solver.Present(ctx, challenges))
}

func (b briefServer) Remove(ctx context.Context, challenges []client.Challenge) error {
	return errors.Join(b.Solver.Remove(ctx, challenges), b.server.Close())
}
