// Package cluster founds a consortium, runs its operators and mirrors as real
// processes, and makes bad things happen to them.
//
// An operator is the `lantern` binary itself, unless it is a liar or an event
// needs a hook in it; then it is `lantern-lab operator` (see package faulty).
package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/operator/keys"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/policy"
)

const (
	readyTimeout = 2 * time.Minute
	pollInterval = 25 * time.Millisecond
)

// Options describe a cluster. Only Dir and Validation are required.
type Options struct {
	scenario.Cluster
	Dir  string
	Seed uint64 // decides the keys, and which packets are lost

	// Start is when the run begins. By default that is just after the operators
	// can be expected to be up. Its first batch has then been open for Elapsed.
	Start   time.Time
	Elapsed time.Duration

	// Lantern and Lab are the two binaries. By default they are those beside
	// the running program, or else are built.
	Lantern, Lab string
	// EarlierRelease says that Lantern is at first an earlier release, which must be able to run the policy.
	EarlierRelease bool
	// TLS gives every operator a second URL, with HTTPS from a test root, for ACME.
	TLS bool
	// Name, if it is set, is the host of the policy's shared URL, and each door has a listener for it. The
	// caller resolves it to those, unless TLS is set: the cluster then serves it itself, at a port of loopback.
	Name string
	// Hooks readies every operator and link for any event, listed or not.
	Hooks bool
	// KeepSockets keeps an operator's public port open while a listed event restarts it.
	KeepSockets bool
	// Placement spreads the cluster over machines. Without it, all is on loopback.
	Placement *Placement

	// Proxies are the addresses of the load, which names each owner's source.
	// Without any, all clients are one source, which has no limit.
	Proxies []netip.Prefix

	// Providers are the thumbprints of the ACME accounts that have an override.
	Providers []string

	Unbound    Unbound // if it has a Config
	Validation func(operator int) validate.Config
	// WorkerValidation, if it is set, is Validation for a worker on the given host.
	WorkerValidation func(operator int, host string) validate.Config
	BreakResolver    func(operator int, broken bool) error
	// Configure has the last word on each operator's configuration.
	Configure func(operator int, c *config.Config)
	// Report is told of each fault, from any goroutine.
	Report func(Fault)
}

// A Cluster is a founded consortium.
type Cluster struct {
	Dir        string
	Policy     *policy.Policy
	PolicyPath string
	Keys       []*keys.Keys // index i is operator i+1, as in Operators
	Operators  []*Node
	Workers    []*Node // by operator
	Mirrors    []*Node // those of the options
	// FirstBatch is the policy's number for the run's first batch.
	FirstBatch uint64
	Lantern    string // the binary
	TLSRoot    string // a PEM file, if the options ask for TLS

	options Options
	founded time.Time
	places  []place  // of the operators
	shared  endpoint // where a cluster with TLS serves its name
	network *network
	ports   process.Ports
	tls     config.TLS // of every public listener

	alive      context.Context // ends at Close
	stop       context.CancelFunc
	background sync.WaitGroup

	mu     sync.Mutex
	faults []Fault
}

// Operator returns the operator with the given number.
func (c *Cluster) Operator(number int) *Node { return c.Operators[number-1] }

// URLs returns the operators' URLs.
func (c *Cluster) URLs() []string { return urls(c.Operators) }

// MirrorURLs returns the URLs of Mirrors.
func (c *Cluster) MirrorURLs() []string { return urls(c.Mirrors) }

func urls(nodes []*Node) []string {
	var list []string
	for _, n := range nodes {
		list = append(list, n.URL)
	}
	return list
}

// Local returns the operators, workers and mirrors that run on this machine.
func (c *Cluster) Local() []*Node {
	return slices.DeleteFunc(slices.Concat(c.Operators, c.Workers, c.Mirrors), func(n *Node) bool { return !n.local })
}

// founders is Local without the operators that amendments admit.
func (c *Cluster) founders() []*Node { return slices.DeleteFunc(c.Local(), (*Node).isNewcomer) }

// Launch starts the nodes of this machine, and does not wait for them.
func (c *Cluster) Launch() error {
	return atOnce(append(c.resolvers(), c.founders()...), func(_ int, n *Node) error { return n.launch() })
}

// Start starts the nodes of this machine, and waits until they are ready.
func (c *Cluster) Start(ctx context.Context) error {
	if err := c.Launch(); err != nil {
		return err
	}
	waits, ctx := errgroup.WithContext(ctx)
	for _, n := range c.founders() {
		waits.Go(func() error { return n.AwaitReady(ctx) })
	}
	return waits.Wait()
}

// AwaitReady waits until the node answers and, if it is an operator, has recovered.
func (n *Node) AwaitReady(ctx context.Context) error {
	deadline := time.Now().Add(readyTimeout)
	for !n.ready(ctx) {
		switch {
		case n.local && n.PID() == 0:
			return n.failure("ended before it was ready")
		case time.Now().After(deadline):
			return n.failure(fmt.Sprintf("is not ready after %v", readyTimeout))
		case !pace.For(ctx, pollInterval):
			return context.Cause(ctx)
		}
	}
	return nil
}

func (n *Node) ready(ctx context.Context) bool {
	if !n.serves() {
		return true // Its core gives it work once it has called.
	}
	if n.Number == 0 {
		return GetJSON(ctx, n.URL+api.PathTip, new(any)) == nil
	}
	health, err := n.Health(ctx)
	return err == nil && !health.Recovering && (n.cluster.options.Name == "" || takesOrders(ctx, n.URL))
}

// Health asks an operator how it is.
func (n *Node) Health(ctx context.Context) (health api.Health, err error) {
	err = GetJSON(ctx, n.URL+api.PathHealth, &health)
	return health, err
}

// GetJSON fetches a URL, and decodes the answer whatever its status, since health comes with several.
func GetJSON(ctx context.Context, url string, v any) error {
	const timeout, maxSize = 5 * time.Second, 64 << 20
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return json.NewDecoder(io.LimitReader(resp.Body, maxSize)).Decode(v)
}

// Close kills every process, leaves the files, and returns the crashes.
func (c *Cluster) Close() error {
	c.stop()
	_ = atOnce(append(c.resolvers(), c.Local()...), func(_ int, n *Node) error { // It cannot fail.
		n.Kill()
		return nil
	})
	c.background.Wait()
	c.ports.Close()
	return errors.Join(failures(c.Faults())...)
}
