// Package rig puts the lab together: a cluster, the sites that it validates,
// and the load and observers that try it. A [Rig] has them all on one machine,
// and [Machines] spreads them over several.
package rig

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/cluster"
	"github.com/lantern-trust/lantern/internal/lab/nameservice"
	"github.com/lantern-trust/lantern/internal/lab/population"
	"github.com/lantern-trust/lantern/internal/lab/record"
	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/lab/sites"
)

// Options are a cluster's options, less those that the scenario and the sites
// supply, and where the run is written down.
type Options struct {
	cluster.Options
	Record   *record.Writer // may be nil
	Progress io.Writer      // may be nil
	Profiles string         // the directory for profiles, if any are wanted
}

// A Rig is a running cluster with its sites.
type Rig struct {
	*cluster.Cluster
	Sites    *sites.Internet
	Scenario *scenario.Scenario

	options    Options
	population *population.Population
}

// Start starts the scenario's sites, operators and mirrors, and returns when
// all are ready. The caller must Close the rig.
func Start(ctx context.Context, s *scenario.Scenario, o Options) (*Rig, error) {
	internet, err := sites.Listen(sites.Options{Operators: s.Everyone(), Record: o.Record})
	if err != nil {
		return nil, err
	}
	o.Validation, o.BreakResolver = internet.Validation, internet.BreakResolver
	if s.Load.Batches > 0 {
		o.Proxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}
	}
	r, err := found(s, o)
	if err != nil {
		internet.Close()
		return nil, err
	}
	r.Sites = internet
	internet.Populate(r.population)
	if err := r.serveAuthority(); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	if err := r.Start(ctx); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// serveAuthority gives real resolvers, if the operators have them, servers to ask.
func (r *Rig) serveAuthority() error {
	if r.options.Unbound.Config == "" {
		return nil
	}
	return r.Sites.ServeAuthority()
}

// found returns a rig that has no sites yet, and no process.
func found(s *scenario.Scenario, o Options) (*Rig, error) {
	o.Cluster, o.Seed, o.Unbound.Root = s.Cluster, s.Seed, sites.Root
	o.Providers = population.Providers(s)
	if s.Load.OneName {
		o.Name = nameservice.Name
	}
	if o.Elapsed == 0 {
		o.Elapsed, _ = s.Load.Span(0, s.Consortium.Period.Duration)
	}
	// A stock client exits at a connection that is refused.
	o.KeepSockets = s.Load.HasStockClients()
	if o.Progress != nil {
		o.Report = func(f cluster.Fault) {
			if !f.Routine() {
				fmt.Fprintln(o.Progress, f)
			}
		}
	}
	c, err := cluster.Found(o.Options)
	if err != nil {
		return nil, err
	}
	s.Load.First = c.FirstBatch
	sitePopulation, err := population.New(s, c.Policy)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	o.Record.Begin(s, c.Policy, c.MirrorURLs())
	if doors := c.Doors(); len(doors) > 0 {
		o.Record.Write("workers", map[string]any{"time": time.Now(), "doors": doors})
	}
	return &Rig{Cluster: c, Scenario: s, options: o, population: sitePopulation}, nil
}

// Close ends every process and server, and leaves the files. It returns an
// error for each process that crashed.
func (r *Rig) Close() error {
	err := r.Cluster.Close()
	if r.Sites != nil {
		r.Sites.Close()
	}
	return err
}
