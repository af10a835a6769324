package operator

import (
	"context"
	"encoding/json"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/log/day"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logserver"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/internal/log/nameindex"
	"github.com/lantern-trust/lantern/internal/log/statuspage"
	"github.com/lantern-trust/lantern/internal/operator/frontdoor"
	"github.com/lantern-trust/lantern/internal/operator/slicehost"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/worker/serving"
	"github.com/lantern-trust/lantern/window"
)

func (o *Operator) publicHandler() http.Handler {
	mux := http.NewServeMux()
	door := frontdoor.New(o.policy, screen{o}, o.desk, o, o.parts.Now)
	for _, pattern := range frontdoor.Patterns() {
		if strings.HasPrefix(pattern, api.PathRequests) {
			mux.Handle(pattern, o.whenStarted(door.ServeHTTP))
		} else {
			mux.Handle(pattern, door)
		}
	}
	o.earlyServer = acme.NewEarlyServer(acme.Options{Policy: o.Newest(), Self: o.number, Config: o.config.ACME, Dir: o.dir.ACME, Log: o.store, Now: o.parts.Now})
	mux.HandleFunc("GET "+acme.PathHealth, o.serveNamesHealth)
	mux.Handle(acme.Prefix, o.whenStarted(func(w http.ResponseWriter, r *http.Request) { o.acmeServer.ServeHTTP(w, r) }))
	page := statuspage.New(statuspage.Options{
		Store: o.store, Names: o.names, Operator: o, Current: o.Current, KeyOf: o.keyOf, HTTP: logclient.NewHTTPClient(), Now: o.parts.Now,
		Revoking: func(index uint64) (bool, error) {
			if !o.hasStarted() {
				return false, logstore.ErrNotYet
			}
			return o.judge.Revoking(index)
		},
	})
	mux.Handle(statuspage.Pattern, page)
	o.counters.day = day.Open(filepath.Join(o.config.Data, day.File), o.policy, o.parts.Now)
	o.counters.day.Waited = o.counters.waits.Observe
	mux.Handle("GET "+day.Path, o.counters.day)
	mux.Handle(nameindex.Pattern, o.whenCaughtUp(o.names))
	mux.HandleFunc(api.PathNotice, o.board.ServePublic(acmeIssuer{o}.Current))
	reads := logserver.New(o.store, o.config.Reads, o.log)
	reads.ServeWitnessed(o.witnesses.Cosigned)
	o.metrics.MustRegister(reads)
	mux.Handle("/", o.whenCaughtUp(reads))
	return mux
}

// whenCaughtUp keeps an old copy of the log from its readers.
func (o *Operator) whenCaughtUp(reads http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if o.servesLog() || o.asksForStoredRecord(r) || o.asksLeaverForWindow(r) || takesAnyAge(w, r) {
			reads.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Retry-After", "1")
		w.Header().Set("Cache-Control", "no-store")
		http.Error(w, "this operator is catching up with the others", http.StatusServiceUnavailable)
	})
}

// startPatience is how long a call is held for the start. Stock ACME clients give up at a 503, and after 30 s.
const startPatience = 20 * time.Second

// ordinaryStart is how long a client is held that any operator may serve.
const ordinaryStart = 3 * time.Second

// whenStarted holds calls until slice 0 is known.
func (o *Operator) whenStarted(serve http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		patience, anyWillDo := startPatience, r.URL.Path == acme.PathConsortium && r.Method == http.MethodGet
		if anyWillDo {
			patience = ordinaryStart
		}
		if !o.hasStarted() {
			r = acme.WaitingSince(r, time.Now())
			select {
			case <-o.started:
			case <-r.Context().Done():
			case <-time.After(patience):
			}
		}
		if o.hasStarted() {
			serve(w, r)
			return
		}
		if o.earlyServer.Answer(w, r) {
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		if anyWillDo {
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(acme.Elsewhere(o.Newest(), o.number, o.config.ACME, r.UserAgent())) // It fails only if the caller has gone.
			return
		}
		problem := api.NewProblem(slicehost.ErrCatchingUp())
		if strings.HasPrefix(r.URL.Path, acme.Prefix) {
			problem.Type = "urn:ietf:params:acme:error:serverInternal"
		}
		w.Header().Set("Retry-After", "1")
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_ = json.NewEncoder(w).Encode(problem) // It fails only if the caller has gone.
	})
}

func (o *Operator) keyOf(index uint64) []byte {
	if !o.hasStarted() {
		return nil
	}
	return o.judge.KeyOf(index)
}

// servesLog reports whether the log has caught up since the process started.
// Until then it may be an old copy, and would show readers a stale window as new.
func (o *Operator) servesLog() bool {
	if !o.logCurrent.Load() && o.logHasCaughtUp() {
		o.logCurrent.Store(true)
	}
	return o.logCurrent.Load()
}

func (o *Operator) logHasCaughtUp() bool {
	v, latest := o.view(), o.store.Latest()
	if !v.Recovering {
		return v.Windows == 0 || latest != nil && latest.Number+1 >= v.Windows
	}
	// No slicer runs until the pledges, and an operator that is behind must copy the log before it can give its own.
	return latest != nil && latest.Format != window.Format3 && !o.hasStarted() &&
		(o.upgrade.LogIsCurrent() || o.policy.OpenBatch(o.parts.Now()) == latest.Number+1)
}

// linger is how long calls under way have at an orderly stop. New ones wait for the next process meanwhile.
const linger = 5 * time.Second

// servePublic serves clients, on the operator's own listener and through its workers.
func (o *Operator) servePublic(ctx context.Context) error {
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return o.listenPublic(ctx) })
	if o.hub != nil {
		clients := serving.Accept(o.hub, o.public, serve.PublicMemory(o.config.Listen.MemoryMiB), o.monitor)
		// The hub outlives ctx, to carry the last answers.
		linked, unlink := context.WithCancel(context.WithoutCancel(ctx))
		g.Go(func() error { return o.serveWorkers(linked) })
		for ok := true; ok; ok = pace.For(ctx, presencePause) {
			clients.Announce(o.shared(), o.service().Aside)
		}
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
		Shared: o.shared, SharedAddresses: c.Listen.Consortium,
	}.Run(ctx, o.public)
}

func (o *Operator) serveAdmin(ctx context.Context) error {
	o.metrics.MustRegister(issuanceGauges(o.policy, o.Health), validationGauges(o.validator.Stats))
	mux := admin.Handler(o.metrics, func() (free, size uint64, err error) { return datadir.Space(o.config.Data) })
	mux.Handle(api.PathHealth, o.public)
	mux.Handle(acme.PathHealth, o.public)
	l := o.config.Listen
	admin.ServeAddresses(mux, append([]string{l.Public, l.Peer, l.Admin, o.config.Workers.Listen}, l.Consortium...)...)
	return admin.Server(o.config.Listen.Admin, o.monitor).Run(ctx, mux)
}
