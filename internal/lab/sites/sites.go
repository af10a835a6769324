// Package sites is the internet as the operators see it: a resolver, web
// servers and TLS servers for every name under .test.
//
// Each operator is given ports of its own. That is how a site tells operators
// apart, and so how it lies to some and logs what it showed to whom. Nothing
// that an operator says about itself is believed.
package sites

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/validate"
)

// CAAIdentity is the name by which a CAA record allows the lab's CA.
const CAAIdentity = "lantern.test"

// Options describe the internet. Only Operators is required.
type Options struct {
	Operators int // numbered from 1
	// Placement makes this one of several machines. Without it, everything is on
	// free loopback ports.
	Placement *Placement
	// Bind is the address to listen on under a Placement. The default is all.
	Bind netip.Addr
	// Only, unless it is zero, is the one operator that this machine serves.
	Only   int
	Record *record.Writer
}

// Internet is the running servers. It is safe for concurrent use.
type Internet struct {
	hosts         hosts
	vantages      []*vantage // index i is operator i+1's
	control       net.Listener
	record        *record.Writer
	tlsKey        crypto.Signer
	zone          zone
	world         atomic.Pointer[world] // nil until Populate
	held          atomic.Int64          // connections that are being ignored
	idle          atomic.Int64          // connections that await a request
	authoritative atomic.Bool           // real resolvers are asking
	lag           atomic.Int64          // the longest that this process has kept a visitor waiting
	outOfFiles    sync.Once

	alive   context.Context
	stop    context.CancelFunc
	serving sync.WaitGroup
}

// A vantage is the internet as one operator sees it.
type vantage struct {
	*Internet
	operator int
	ports    ports
	broken   atomic.Bool // its resolver fails
}

// Listen starts the servers. Until Populate, they know only the names that
// Point and AddRecord give them.
func Listen(o Options) (*Internet, error) {
	n := &Internet{record: o.Record, tlsKey: population.SiteKey()}
	n.alive, n.stop = context.WithCancel(context.Background())
	if err := n.listen(o); err != nil {
		n.Close()
		return nil, fmt.Errorf("starting the sites: %w", err)
	}
	n.serving.Go(func() { process.WatchLag(n.alive, n.heldUp) })
	return n, nil
}

func (n *Internet) listen(o Options) (err error) {
	bind, control, web, controlPort := loopback(), loopback(), listenLoopback, 0
	if o.Placement == nil {
		n.hosts = loopbackHosts(n.alive)
	} else {
		if n.hosts, err = o.Placement.resolve(); err != nil {
			return err
		}
		control, controlPort = cmp.Or(o.Bind, netip.IPv4Unspecified()), o.Placement.Port
		if !o.Placement.Local {
			bind = control
			web = func(_ context.Context, port int) (net.Listener, error) { return listenTCP(bind, port) }
		}
	}
	for operator := 1; operator <= o.Operators; operator++ {
		v := &vantage{Internet: n, operator: operator}
		if o.Placement != nil {
			v.ports = o.Placement.ports(operator)
		}
		n.vantages = append(n.vantages, v)
		if o.Only != 0 && o.Only != operator {
			continue
		}
		if err := errors.Join(v.listenDNS(bind), v.listenWeb(web)); err != nil {
			return err
		}
	}
	if n.control, err = listenTCP(control, controlPort); err != nil {
		return err
	}
	n.serve(&http.Server{Handler: n.controlHandler(o.Placement == nil)}, n.control)
	return nil
}

// serve runs a web server until Close.
func (n *Internet) serve(server *http.Server, listener net.Listener) {
	server.ReadHeaderTimeout = time.Minute
	server.ErrorLog = log.New(io.Discard, "", 0) // validators hang up all the time
	server.BaseContext = func(net.Listener) context.Context { return n.alive }
	n.serving.Go(func() { _ = server.Serve(listener) })
	n.serving.Go(func() {
		<-n.alive.Done()
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = server.Shutdown(ctx) // lets handlers finish their lines of the record
		server.Close()
	})
}

// Close stops the servers.
func (n *Internet) Close() {
	n.stop()
	n.serving.Wait()
}

// Populate brings a scenario's sites to life.
func (n *Internet) Populate(p *population.Population) {
	n.world.Store(newWorld(p, make([]Mark, logSize(p))))
}

// PopulateDurably is Populate with the sites' log in a file, where it outlives
// the process. It goes on with the log that is there.
func (n *Internet) PopulateDurably(p *population.Population, path string) error {
	marks, err := mapFile(path, max(logSize(p), 1))
	if err != nil {
		return fmt.Errorf("the sites' log: %w", err)
	}
	n.world.Store(newWorld(p, marks))
	return nil
}

// URL returns the address of the control API, which a Remote speaks.
func (n *Internet) URL() string { return "http://" + n.control.Addr().String() }

// Validation returns the settings that point an operator at these servers.
func (n *Internet) Validation(operator int) validate.Config {
	return n.hosts.validation(operator, n.vantages[operator-1].ports)
}

// BreakResolver makes an operator's resolver answer SERVFAIL to all, or mends it.
func (n *Internet) BreakResolver(operator int, broken bool) error {
	if operator < 1 || operator > len(n.vantages) {
		return fmt.Errorf("there is no operator %d", operator)
	}
	n.vantages[operator-1].broken.Store(broken)
	return nil
}

// Shown returns what each of the sites has shown the operators so far.
func (n *Internet) Shown(_ context.Context, serials []population.Serial) ([]Marks, error) {
	w := n.world.Load()
	list := make([]Marks, len(serials))
	for i, serial := range serials {
		if w == nil || !w.Has(serial) {
			return nil, fmt.Errorf("there is no site %d", serial)
		}
		list[i] = w.log.read(serial)
	}
	return list, nil
}

// LimitedVisits returns how often each operator has visited the hosts that have limits.
func (n *Internet) LimitedVisits(context.Context) (map[int]int, error) {
	visits := make(map[int]int)
	if w := n.world.Load(); w != nil {
		for v, l := range w.limits {
			visits[v.operator] += int(l.visits.Load())
		}
	}
	return visits, nil
}

func (n *Internet) heldUp(d time.Duration) {
	for old := n.lag.Load(); int64(d) > old && !n.lag.CompareAndSwap(old, int64(d)); {
		old = n.lag.Load()
	}
}

// Lag returns the longest that the sites have been late, for want of CPU or files.
func (n *Internet) Lag(context.Context) (time.Duration, error) {
	return time.Duration(n.lag.Load()), nil
}

// Control is what the owners and the observers need of the sites. Both
// [Internet] and [Remote] have it.
type Control interface {
	Shown(context.Context, []population.Serial) ([]Marks, error)
	Present(context.Context, ...Response) error
	LimitedVisits(context.Context) (map[int]int, error)
	Lag(context.Context) (time.Duration, error)
}
