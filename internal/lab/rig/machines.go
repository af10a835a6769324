package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/judge"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
	"github.com/lantern-trust/lantern/internal/lab/trial"
	"github.com/lantern-trust/lantern/internal/validate"
)

// The ports of the sites and of the load follow those of the cluster.
const (
	sitesPort = cluster.PortsUsed
	loadPort  = sitesPort + 200
	guestPort = loadPort + MaxProcesses
	// besidePort is the first for the sites that are beside workers.
	besidePort = guestPort + 100
	// PortsUsed is the length of the range that a run takes on each machine.
	PortsUsed = besidePort + 300
)

const (
	// MaxProcesses is the most that share the load on one host.
	MaxProcesses = 100
	guests       = 10
)

// lateShards is how long the judge waits for other processes' findings once the load is overdue.
const lateShards = time.Minute

// Machines says which host plays which part of a scenario. A host may play
// several. Each runs one process, with the same scenario, hosts and start time,
// from which all derive the same keys, policy and plan. So no machine tells
// another what to do, and one that loses power only has to be started again.
type Machines struct {
	cluster.Placement
	Sites []string
	// Load share the requests. The first of them also observes and judges.
	Load []string
	// Processes is how many share the load on each of those hosts, and Process says
	// which this is. Only the first plays the host's other parts.
	Processes, Process int
	// Guests, if it is set, is the host of Load on which real clients run. The
	// names under N.guest.test are served there, at the Nth of the guests' ports.
	Guests string
}

// Run plays the parts of the host Here. The judge returns its report when the
// run is over. Every other host returns nil, when ctx ends.
func (m Machines) Run(ctx context.Context, s *scenario.Scenario, o Options) (*judge.Report, error) {
	if err := m.check(); err != nil {
		return nil, err
	}
	internet := &sites.Placement{Hosts: m.Sites, Port: m.Port + sitesPort, Local: slices.Equal(m.Sites, m.Operators)}
	if internet.Local {
		for _, host := range m.Workers {
			if !slices.Contains(internet.Hosts, host) {
				internet.Hosts = append(slices.Clip(internet.Hosts), host)
			}
		}
	}
	if o.Unbound.Config != "" && !internet.Local {
		return nil, errors.New("real resolvers need the sites on the operators' own machines")
	}
	shard := population.Shard{Index: slices.Index(m.Load, m.Here)*m.Processes + m.Process, Count: len(m.Load) * m.Processes}
	listen := m.loadEndpoint(cluster.ListenHost(m.Here), m.Process)
	if m.Process > 0 {
		m.Here = "" // so no other part is this process's
	}
	r, err := m.start(s, o, internet)
	if err != nil {
		return nil, err
	}
	defer r.Close() // Crashes are in the judge's report.

	part := trial.Options{Sites: internet.Remote(), Shard: shard, Others: m.collectShards, Guests: m.Guests != ""}
	if shard.Index == 0 {
		return r.drive(ctx, part)
	}
	stop := r.begin(ctx, &part)
	defer stop()
	if shard.Index > 0 {
		return nil, sendShard(ctx, listen, part)
	}
	<-ctx.Done()
	return nil, nil
}

func (m Machines) check() error {
	switch {
	case len(m.Sites) == 0 || len(m.Load) == 0:
		return errors.New("the sites and the load each need at least one host")
	case repeats(m.Sites) || repeats(m.Load):
		return errors.New("a host can be named only once for the sites, and once for the load")
	case !slices.Contains(slices.Concat(m.Operators, m.Workers, m.Mirrors, m.Sites, m.Load), m.Here):
		return fmt.Errorf("this host, %q, has no part", m.Here)
	case m.Port < 1 || m.Port+PortsUsed > 1<<16:
		return fmt.Errorf("the first port must be between 1 and %d", 1<<16-PortsUsed)
	case m.Processes < 1 || m.Processes > MaxProcesses || m.Process < 0 || m.Process >= m.Processes:
		return fmt.Errorf("a host has 1 to %d processes of the load", MaxProcesses)
	case m.Guests != "" && !slices.Contains(m.Load, m.Guests):
		return errors.New("the guests must be on one of the hosts of the load")
	}
	return nil
}

func repeats(hosts []string) bool {
	return len(slices.Compact(slices.Sorted(slices.Values(hosts)))) < len(hosts)
}

// start starts this host's sites and nodes. It does not wait for the nodes,
// which may be waiting for other machines.
func (m Machines) start(s *scenario.Scenario, o Options, internet *sites.Placement) (r *Rig, err error) {
	validation := map[int]validate.Config{}
	for number := 1; number <= s.Consortium.Operators; number++ {
		if validation[number], err = internet.Validation(number); err != nil {
			return nil, err
		}
	}
	o.Placement, o.BreakResolver = &m.Placement, internet.Remote().BreakResolver
	o.Validation = func(number int) validate.Config { return validation[number] }
	if internet.Local {
		if err := m.checkWorkers(); err != nil {
			return nil, err
		}
		o.WorkerValidation = func(number int, host string) validate.Config {
			beside, _ := m.beside(internet, host)
			config, _ := beside.Validation(number) // It has just worked for the operators.
			return config
		}
	}
	if o.Proxies, err = addresses(m.Load); err != nil {
		return nil, err
	}
	if r, err = found(s, o); err != nil {
		return nil, err
	}
	if slices.Contains(internet.Hosts, m.Here) {
		if err := m.startSites(r, internet); err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	if err := r.Launch(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// beside returns the sites on a host that has an operator or its workers, and
// that operator. Each host has other ports, so that one machine can play them all.
func (m Machines) beside(internet *sites.Placement, host string) (*sites.Placement, int) {
	if i := slices.Index(m.Operators, host); i >= 0 {
		return internet, i + 1
	}
	i, shifted := slices.Index(m.Workers, host), *internet
	shifted.Shift = besidePort - sitesPort + sites.PortsPerOperator*i
	return &shifted, m.operatorOf(i)
}

// operatorOf returns the operator of the i-th of all the workers.
func (m Machines) operatorOf(i int) int { return 1 + i*len(m.Operators)/len(m.Workers) }

func (m Machines) checkWorkers() error {
	for i, host := range m.Workers {
		if _, operator := m.beside(new(sites.Placement), host); operator != m.operatorOf(i) {
			return fmt.Errorf("host %q has the sites of operator %d, so it cannot have a worker of operator %d", host, operator, m.operatorOf(i))
		}
	}
	return nil
}

// startSites keeps their log beside the policy, so that it outlives a power failure.
func (m Machines) startSites(r *Rig, internet *sites.Placement) (err error) {
	o := sites.Options{
		Operators: len(m.Operators), Placement: internet, Bind: netip.MustParseAddr(cluster.ListenHost(m.Here)), Record: r.options.Record,
	}
	if internet.Local {
		o.Placement, o.Only = m.beside(internet, m.Here)
	}
	if r.Sites, err = sites.Listen(o); err != nil {
		return err
	}
	for n := 0; m.Guests != "" && n < guests; n++ {
		at := net.JoinHostPort(m.Guests, strconv.Itoa(m.Port+guestPort+n))
		r.Sites.Admit(sites.Host{Name: fmt.Sprintf("%d.%s", n, population.GuestDomain), HTTP: at, TLS: at})
	}
	log := filepath.Join(r.Dir, fmt.Sprintf("sites-%s-%d.log", m.Here, r.Policy.Start.Unix()))
	return errors.Join(r.Sites.PopulateDurably(r.population, log), r.serveAuthority())
}

// addresses returns those from which the hosts' calls may come.
func addresses(hosts []string) ([]netip.Prefix, error) {
	list := []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	for _, host := range hosts {
		found, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
		if err != nil {
			return nil, fmt.Errorf("host of the load: %w", err)
		}
		for _, address := range found {
			list = append(list, netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()))
		}
	}
	return list, nil
}

func (m Machines) loadEndpoint(host string, process int) string {
	return net.JoinHostPort(host, strconv.Itoa(m.Port+loadPort+process))
}

// sendShard sends this process's share of the load, and then offers its findings
// to the judge.
func sendShard(ctx context.Context, listen string, part trial.Options) error {
	ln, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	defer ln.Close()
	share, err := trial.Send(ctx, part)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(share) // The judge asks again.
	})
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(ln); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// collectShards fetches the other processes' findings. Without one of them, the
// report shows fewer requests than were planned, which is a violation.
func (m Machines) collectShards(ctx context.Context, overdue time.Time) (shares []trial.Share) {
	ctx, cancel := context.WithDeadline(ctx, overdue.Add(lateShards))
	defer cancel()
	for i := 1; i < len(m.Load)*m.Processes; i++ {
		var share trial.Share
		url := "http://" + m.loadEndpoint(m.Load[i/m.Processes], i%m.Processes)
		if pace.Poll(ctx, 200*time.Millisecond, func() bool { return cluster.GetJSON(ctx, url, &share) == nil }) {
			shares = append(shares, share)
		}
	}
	return shares
}
