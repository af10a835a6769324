package cluster

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/lab/nameservice"
)

// sharedURL returns the policy's shared URL, or "".
func (c *Cluster) sharedURL() (url string, err error) {
	switch o := &c.options; {
	case o.Name == "":
		return "", nil
	case o.TLS:
		c.shared, err = c.reserve()
		_, port, _ := net.SplitHostPort(c.shared.dial) // It fails only with err.
		return "https://" + net.JoinHostPort(o.Name, port), err
	case o.Consortium.TLS:
		return "https://" + o.Name, nil
	default:
		return "http://" + o.Name, nil
	}
}

// Directory returns the URL of the ACME directory under the consortium's name, or "" if it has none.
func (c *Cluster) Directory() string {
	if c.Policy.SharedURL == "" {
		return ""
	}
	return c.Policy.SharedURL + acme.PathConsortium
}

// listensForName reports whether the name leads to the node. A core leaves that to any workers that serve.
func (n *Node) listensForName() bool {
	c := n.cluster
	return c.options.Name != "" && n.serves() && (n.Worker > 0 || len(c.Doors()[n.at.public.dial]) == 0)
}

func (n *Node) sharedListeners() []string {
	if !n.listensForName() {
		return nil
	}
	return []string{n.at.shared.listen}
}

// Servers returns the cores, and the workers that serve clients.
func (c *Cluster) Servers() (servers []nameservice.Server) {
	for _, n := range slices.Concat(c.Operators, c.Workers) {
		s := nameservice.Server{Operator: n.Number, Worker: n.Worker > 0, Public: n.at.public.dial}
		if n.listensForName() {
			s.Shared = n.at.shared.dial
		}
		if n.serves() {
			servers = append(servers, s)
		}
	}
	return servers
}

// takesOrders is the name's health check, at the server with the given URL.
func takesOrders(ctx context.Context, url string) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url+acme.PathHealth, nil)
	if err != nil {
		return false
	}
	req.Close = true
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

// serveName stands in for the name's DNS, which only root could give to a stock client. It joins
// each connection to the first door that takes it, of those that a lookup would have returned.
func (c *Cluster) serveName(certificate tls.Certificate) error {
	if c.options.Name == "" {
		return nil
	}
	ln, err := tls.Listen("tcp", c.shared.listen, &tls.Config{Certificates: []tls.Certificate{certificate}})
	if err != nil {
		return err
	}
	context.AfterFunc(c.alive, func() { ln.Close() })
	name := nameservice.New(c.Servers())
	c.background.Go(func() {
		name.Watch(c.alive, func(ctx context.Context, address string) bool { return takesOrders(ctx, "http://"+address) })
	})
	c.background.Go(func() {
		for client, err := ln.Accept(); err == nil; client, err = ln.Accept() {
			go join(c.alive, client, name.Lookup())
		}
	})
	return nil
}

// join copies between a client and the first address that takes a connection, until either hangs up.
func join(ctx context.Context, client net.Conn, addresses []string) {
	defer client.Close()
	for _, address := range addresses {
		door, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		go func() {
			defer door.Close()
			_, _ = io.Copy(door, client) // Either end may hang up in any way.
		}()
		_, _ = io.Copy(client, door) // Likewise.
		return
	}
}
