// Package worker is the process behind `lantern worker`. It checks sites and serves
// clients for one operator's core. It has no key of the policy's and no data, so it may
// be started, stopped or lost at any time.
//
//	credential  how the two know each other
//	hub         the core's listener for its workers
//	link        the streams between them
//	checking    both ends of checking
//	serving     both ends of serving clients
package worker

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/heap"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/watchdog"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/internal/worker/checking"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/link"
	"github.com/lantern-trust/lantern/internal/worker/serving"
)

const redialPause = 250 * time.Millisecond

// Run runs a worker until ctx ends.
func Run(ctx context.Context, c *Config, log *slog.Logger) error {
	// A link that cannot read the list only tries again, and the core would see no fault in a worker that also serves.
	if _, err := rules.LoadSuffixes(c.Validation.PublicSuffixList, nil); err != nil {
		return fmt.Errorf("validation.public_suffix_list: %w", err)
	}
	own, err := credential.Load(c.Credential)
	if err != nil {
		return fmt.Errorf("credential: %w", err)
	}
	if c.Checks() && !own.May(credential.Check) {
		return fmt.Errorf("validation.resolver is set, but the credential of %s does not let it check", own.Name)
	}
	if c.Serves() && !own.May(credential.Serve) {
		return fmt.Errorf("listen.public is set, but the credential of %s does not let it serve", own.Name)
	}
	log.Info("starting", "worker", own.Name, "core", c.Core, "checks", c.Checks(), "serves", c.Listen.Public)
	metrics := prometheus.NewRegistry()
	monitor := serve.NewMonitor(log, metrics)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return heap.Pace(ctx, heap.Worker) })
	alive, exit := context.WithCancel(context.WithoutCancel(ctx)) // A stop can outlast the watchdog's patience.
	defer exit()
	go watchdog.Run(alive, func() bool { return false })
	if c.Checks() {
		transport := link.NewTransport(c.Core, own.TLS())
		defer transport.CloseIdleConnections()
		g.Go(func() error {
			keepUp(ctx, log, credential.Check, func() error { return checking.Work(ctx, transport, c.Validation, log) })
			return nil
		})
	}
	mux, watched := admin.Handler(metrics, nil), ctx
	if c.Serves() {
		// A balancer's checks must not wait behind the clients, and go on until the last has its answer.
		door := serving.NewDoor(c.Core, own.TLS(), log)
		mux.HandleFunc(serving.PathHealth, door.ServeHealth)
		mux.Handle(acme.PathHealth, door)
		var served context.CancelFunc
		watched, served = context.WithCancel(context.WithoutCancel(ctx))
		g.Go(func() error {
			defer served()
			return serveClients(ctx, c, door, monitor, log)
		})
	}
	if c.Listen.Admin != "" {
		admin.ServeAddresses(mux, append([]string{c.Listen.Public, c.Listen.Admin}, c.Listen.Consortium...)...)
		g.Go(func() error { return admin.Server(c.Listen.Admin, monitor).Run(watched, mux) })
	}
	return g.Wait()
}

// serveClients runs the public listener, and keeps its link up until the last call has its answer.
func serveClients(ctx context.Context, c *Config, door *serving.Door, monitor *serve.Monitor, log *slog.Logger) error {
	ln, err := serve.Server{
		Name: "public", Address: c.Listen.Public, Inherit: true, Certificate: c.TLS.Certificate, Key: c.TLS.Key,
		Proxies: c.Listen.TrustedProxies, Memory: serve.PublicMemory(c.Listen.MemoryMiB), Linger: serving.Patience, Relays: true, Monitor: monitor,
		Shared: door.Shared, SharedAddresses: c.Listen.Consortium,
	}.Listen()
	if err != nil {
		return fmt.Errorf("listen.public: %w", err)
	}
	linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
	var linking sync.WaitGroup
	defer linking.Wait()
	defer unlink()
	linking.Go(func() { keepUp(linked, log, credential.Serve, func() error { return door.Work(linked) }) })
	linking.Go(func() { door.ReportExpiry(linked, func() time.Time { return monitor.Expiries()["public"] }) })
	return door.Serve(ctx, ln)
}

// keepUp opens one link after another, until ctx ends.
func keepUp(ctx context.Context, log *slog.Logger, role credential.Role, work func() error) {
	complaints := rate.Sometimes{First: 3, Interval: 10 * time.Second}
	for ok := true; ok; ok = pace.For(ctx, redialPause) {
		if err := work(); ctx.Err() == nil {
			complaints.Do(func() { log.Warn("no link to the core; trying again", "to", role, "error", err) })
		}
	}
}
