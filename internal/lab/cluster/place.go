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
	// Workers has the host of each of operator 1's, then of operator 2's, and so
	// on. Without any, each is beside its core.
	Workers []string
	// Port is the first of the PortsUsed. Each node has ten: operator N those
	// from Port+10N, mirror N those from Port+1000+10N, and the workers
	// theirs in order from Port+300.
	Port int
	// Distance applies the scenario's network, for machines that are close together.
	Distance bool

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
	workersPort
	sharedPort
)

const (
	portsPerNode = 10
	workerPorts  = 300
	mirrorPorts  = 1000
	// PortsUsed is the length of a Placement's range of ports.
	PortsUsed = 2000
	// MaxWorkers is the most that it has ports for.
	MaxWorkers = (mirrorPorts - workerPorts) / portsPerNode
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
	case len(p.Workers) > 0 && len(p.Workers) != table.Operators*table.Workers:
		return fmt.Errorf("the scenario has %d workers in all, but there are hosts for %d", table.Operators*table.Workers, len(p.Workers))
	case table.Workers > 0 && (portsPerNode*(table.Operators+1) > workerPorts || table.Operators*table.Workers > MaxWorkers):
		return fmt.Errorf("there are ports for at most %d workers, of %d operators", MaxWorkers, workerPorts/portsPerNode-1)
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

// A place is an operator's listeners, or a worker's. Only a cluster with TLS uses https, and
// only one with a Placement uses account, and only one with a name uses shared.
type place struct{ public, peer, admin, https, account, workers, shared endpoint }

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

func (c *Cluster) placeOperators() error {
	c.places = make([]place, c.options.Everyone())
	for i := range c.places {
		at := &c.places[i]
		if p := c.options.Placement; p != nil {
			*at = fixedPlace(p.Operators[i], p.Port+portsPerNode*(i+1))
		} else if err := c.reserveAll(&at.public, &at.peer, &at.admin, &at.https, &at.workers, &at.shared); err != nil {
			return err
		}
	}
	return nil
}

func fixedPlace(host string, base int) place {
	return place{
		public: fixed(host, base+publicPort), peer: fixed(host, base+peerPort), workers: fixed(host, base+workersPort),
		admin: fixed("127.0.0.1", base+adminPort), account: fixed(host, base+accountPort), shared: fixed(host, base+sharedPort),
	}
}

// placeWorker places the i-th of all the workers.
func (c *Cluster) placeWorker(i int) (at place, err error) {
	p := c.options.Placement
	if p == nil {
		err = c.reserveAll(&at.public, &at.admin, &at.shared)
		return at, err
	}
	host := p.Operators[i/c.options.Consortium.Workers]
	if len(p.Workers) > 0 {
		host = p.Workers[i]
	}
	return fixedPlace(host, p.Port+workerPorts+portsPerNode*i), nil
}

func (c *Cluster) reserveAll(endpoints ...*endpoint) (err error) {
	for _, e := range endpoints {
		if *e, err = c.reserve(); err != nil {
			return err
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
