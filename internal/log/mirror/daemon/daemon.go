// Package daemon is the process behind `lantern mirror`: a store, a follower
// that fills it, and the servers that show it.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/mirror"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/internal/log/statuspage"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/policy"
)

// DefaultMemoryMiB keeps a mirror within 256 MiB, with room for the garbage collector.
const DefaultMemoryMiB = 96

// proofMemory is for the status page, the only part of a mirror that proves entries.
const proofMemory = 8 << 20

// Config holds a mirror's settings.
type Config struct {
	Policy          *policy.Policy
	Data            string
	Sources         []string // none: the policy's operators
	Listen          string
	TLSCert, TLSKey string         // optional, for Listen
	TrustedProxies  []netip.Prefix // whose X-Forwarded-For names a reader
	MemoryMiB       uint32         // Listen's budget, or zero for the default
	Admin           string         // optional, for metrics and profiles
	NameIndex       bool           // for the status page
	Store           logstore.Config
	Limits          logserver.Limits
}

func (c Config) budget() int64 { return int64(cmp.Or(c.MemoryMiB, DefaultMemoryMiB)) << 20 }

// MemoryLimit returns the soft limit for a process that is only this mirror. Without
// one, the garbage collector would let a full budget double, and more.
func (c Config) MemoryLimit() int64 { return c.budget() + c.budget()/3 + 80<<20 }

// Run runs a mirror until ctx ends.
func Run(ctx context.Context, c Config, log *slog.Logger) error {
	if err := errors.Join(c.Limits.Check(), os.MkdirAll(c.Data, 0o755)); err != nil {
		return err
	}
	lock, err := datadir.Lock(c.Data)
	if err != nil {
		return fmt.Errorf("data directory %s: %w", c.Data, err)
	}
	defer lock.Close()
	c.Store.ProofMemory = proofMemory
	store, err := logstore.Open(c.Data, c.Policy, c.Store, log)
	if err != nil {
		return err
	}
	names, err := nameindex.Open(filepath.Join(c.Data, nameindex.Folder), c.NameIndex, store, log)
	if err != nil {
		return err
	}
	metrics := prometheus.NewRegistry()
	monitor := serve.NewMonitor(log, metrics)
	follower, err := mirror.New(store, c.Sources, mirror.Options{Open: true, Logger: log, Metrics: metrics})
	if err != nil {
		return err
	}
	reads := logserver.New(store, c.Limits, log)
	metrics.MustRegister(reads)

	public := http.NewServeMux()
	public.Handle("/", reads)
	public.Handle(nameindex.Pattern, names)
	page := statuspage.New(statuspage.Options{Store: store, Names: names, HTTP: logclient.NewHTTPClient(), Now: time.Now})
	public.Handle(statuspage.Pattern, page)
	public.Handle("GET "+api.PathHealth, healthHandler(store, follower, monitor))
	public.HandleFunc("GET "+api.PathPolicy, func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(store.Policy().Marshal()) })

	listener, err := serve.Server{
		Name: "public", Address: c.Listen, Certificate: c.TLSCert, Key: c.TLSKey, Proxies: c.TrustedProxies,
		Memory: c.budget(), Monitor: monitor,
	}.Listen()
	if err != nil {
		return err
	}
	log.Info("mirror is serving", "address", listener.Addr().String(), "windows", store.Count(), "sources", len(follower.Sources()))
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return listener.Serve(ctx, public) })
	tasks.Go(func() error { follower.Run(ctx); return nil })
	tasks.Go(func() error { return names.Run(ctx) })
	if c.Admin != "" {
		space := func() (free, size uint64, err error) { return datadir.Space(c.Data) }
		tasks.Go(func() error { return admin.Server(c.Admin, monitor).Run(ctx, admin.Handler(metrics, space)) })
	}
	return tasks.Wait()
}
