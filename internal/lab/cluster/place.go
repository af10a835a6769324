package cluster

import (
	"errors"
	"fmt"
	"net"
	"strconv"
)

// Placement says which machine has which node. Several may share one.
type Placement struct {
	Operators []string // the host of each
	Mirrors   []string
	// Port is the first of the PortsUsed. Each node has ten: operator N those
	// from Port+10N, and mirror N those from Port+1000+10N.
	Port int

	// Here is the host that this process runs on, as the lists spell it.
	Here string
	// Data, if set, has the data directories of this machine's nodes.
	Data string
}

// The offsets of a node's ports.
const (
	publicPort = iota
	peerPort
	adminPort
	accountPort
)

const (
	portsPerNode = 10
	mirrorPorts  = 1000
	// PortsUsed is the length of a Placement's range of ports.
	PortsUsed = 2000
)

func (o *Options) check() error {
	if err := o.Check(); err != nil || o.Placement == nil {
		return err
	}
	p, table := o.Placement, o.Consortium
	switch {
	case len(p.Operators) != table.Operators || len(p.Mirrors) != table.Mirrors:
		return fmt.Errorf("the scenario has %d operators and %d mirrors, but there are hosts for %d and %d",
			table.Operators, table.Mirrors, len(p.Operators), len(p.Mirrors))
	case portsPerNode*(table.Mirrors+1) > PortsUsed-mirrorPorts:
		return fmt.Errorf("there are ports for at most %d mirrors", (PortsUsed-mirrorPorts)/portsPerNode-1)
	case len(o.MirrorGroups) > 0:
		return errors.New("[[mirror]] groups run on one machine only; on several, use lantern-lab fleet")
	case len(o.Amendments) > 0:
		return errors.New("[[amendment]] tables run on one machine only")
	case o.TLS:
		return errors.New("HTTPS for ACME is offered on one machine only")
	}
	for i, e := range o.Events {
		if e.Triggered() && needsRelays(e) {
			return fmt.Errorf("[[event]] %d: %s acts on several machines, so it needs a time and not a step", i+1, e.Action)
		}
	}
	return nil
}

// An endpoint is a listener's address as others reach it, and as it is bound.
type endpoint struct{ dial, listen string }

func (e endpoint) url() string { return "http://" + e.dial }

func (e endpoint) host() string {
	host, _, _ := net.SplitHostPort(e.dial) // It was made by JoinHostPort.
	return host
}

// A place is an operator's listeners. Only a cluster with TLS uses https, and
// only one with a Placement uses account.
type place struct{ public, peer, admin, https, account endpoint }

// ListenHost returns where a server on the given host binds: to every address,
// unless the host is itself a loopback address.
func ListenHost(host string) string {
	if net.ParseIP(host).IsLoopback() {
		return host
	}
	return "0.0.0.0"
}

func fixed(host string, port int) endpoint {
	return endpoint{net.JoinHostPort(host, strconv.Itoa(port)), net.JoinHostPort(ListenHost(host), strconv.Itoa(port))}
}

func (c *Cluster) placeOperators() (err error) {
	c.places = make([]place, c.options.Everyone())
	for i := range c.places {
		at := &c.places[i]
		if p := c.options.Placement; p != nil {
			host, base := p.Operators[i], p.Port+portsPerNode*(i+1)
			at.public, at.peer = fixed(host, base+publicPort), fixed(host, base+peerPort)
			at.admin, at.account = fixed("127.0.0.1", base+adminPort), fixed(host, base+accountPort)
			continue
		}
		for _, e := range []*endpoint{&at.public, &at.peer, &at.admin, &at.https} {
			if *e, err = c.reserve(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Cluster) placeMirror(number int) (endpoint, error) {
	if p := c.options.Placement; p != nil {
		return fixed(p.Mirrors[number-1], p.Port+mirrorPorts+portsPerNode*number), nil
	}
	return c.reserve()
}

func (c *Cluster) reserve() (endpoint, error) {
	address, err := c.ports.Reserve()
	return endpoint{address, address}, err
}
