package operator

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/internal/log/statuspage"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/worker/serving"
)

func (o *Operator) publicHandler(now func() time.Time) http.Handler {
	mux := http.NewServeMux()
	door := frontdoor.New(o.policy, screen{o}, o.desk, o, now)
	for _, pattern := range frontdoor.Patterns() {
		mux.Handle(pattern, door)
	}
	mux.Handle(acme.Prefix, o.acmeServer)
	o.page = statuspage.New(statuspage.Options{
		Store: o.store, Names: o.names, Operator: o, KeyOf: o.judge.KeyOf, HTTP: logclient.NewHTTPClient(), Now: now,
	})
	mux.Handle(statuspage.Pattern, o.page)
	mux.Handle(nameindex.Pattern, o.names)
	mux.Handle(api.PathNotice, o.judge.Board)
	reads := logserver.New(o.store, o.config.Reads, o.log)
	o.metrics.MustRegister(reads)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		if o.servesLog() || o.asksForHeldRecord(r) || o.asksLeaverForWindow(r) {
			reads.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Retry-After", "1")
		http.Error(w, "this operator is catching up with the others", http.StatusServiceUnavailable)
	})
	return mux
}

// servesLog reports whether the log has caught up since the process started.
// Until then it may be an old copy, and would show readers a stale window as new.
func (o *Operator) servesLog() bool {
	if o.logCurrent.Load() {
		return true
	}
	s, err := o.ready()
	if err != nil {
		return false
	}
	if last := s.view.Load().Outcomes.Last(); last != nil {
		if latest := o.store.Latest(); latest == nil || latest.Number < last.Batch {
			return false
		}
	}
	o.logCurrent.Store(true)
	return true
}

// linger is how long calls under way have at an orderly stop. New ones wait for the next process meanwhile.
const linger = 5 * time.Second

// servePublic serves clients, on the operator's own listener and through its workers.
func (o *Operator) servePublic(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return o.listenPublic(ctx) })
	if o.hub != nil {
		clients := serving.Accept(o.hub, o.parts.public, serve.PublicMemory(o.config.Listen.MemoryMiB), o.monitor)
		// The hub outlives ctx, to carry the last answers.
		linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
		g.Go(func() error { return o.serveWorkers(linked) })
		<-ctx.Done()
		clients.Stop(linger)
		unlink()
	}
	return g.Wait()
}

func (o *Operator) listenPublic(ctx context.Context) error {
	c := o.config
	if c.Listen.Public == "" {
		<-ctx.Done()
		return nil
	}
	return serve.Server{
		Name: "public", Address: c.Listen.Public, Inherit: true, Certificate: c.TLS.Certificate, Key: c.TLS.Key,
		Proxies: c.Listen.TrustedProxies, Memory: serve.PublicMemory(c.Listen.MemoryMiB), Linger: linger, Monitor: o.monitor,
	}.Run(ctx, o.parts.public)
}

func (o *Operator) serveAdmin(ctx context.Context) error {
	o.metrics.MustRegister(issuanceGauges(o.policy, o.Health), validationGauges(o.validator.Stats))
	mux := admin.Handler(o.metrics, func() (free, size uint64, err error) { return datadir.Space(o.config.Data) })
	mux.Handle(api.PathHealth, o.parts.public)
	l := o.config.Listen
	admin.ServeAddresses(mux, l.Public, l.Peer, l.Admin, o.config.Workers.Listen)
	return admin.Server(o.config.Listen.Admin, o.monitor).Run(ctx, mux)
}
