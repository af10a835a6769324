// Package proxy is the process behind `lantern proxy`. It stands before any web
// server, and gives each visitor a certificate that the visitor accepts.
package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
)

const (
	// Bodies have no time limit, since uploads, downloads and WebSockets are the web server's to judge.
	headerTimeout, idleTimeout = 10 * time.Second, 2 * time.Minute
	// stopWait is what calls in progress get at a stop.
	stopWait = 10 * time.Second
)

// Config holds a proxy's settings.
type Config struct {
	Policy *policy.Policy
	Sites  []string // directories, as Selector.Watch takes them. Each is also a web root for challenges
	To     string   // the web server's URL
	From   string   // optional: the IP address from which to call it
	Listen string
	HTTP   string // optional, for challenges and redirects
	Admin  string // optional, for metrics and profiles
	// KeepLocalRedirects leaves alone a redirect to the very address of To. That is off, since such a redirect mostly means
	// the web server itself. It is for a site that sends visitors to their own machines at that port, which has the same bytes.
	// See journal/bugs/owners/proxy-passed-on-a-private-port.md.
	KeepLocalRedirects bool
}

// Run runs a proxy until ctx ends.
func Run(ctx context.Context, c Config, log *slog.Logger) error {
	target, err := url.Parse(c.To)
	if err != nil || target.Scheme != "http" && target.Scheme != "https" || target.Hostname() == "" || target.User != nil {
		return fmt.Errorf("--to %q: want the URL of your web server, such as http://127.0.0.1:8080, with no user name", c.To)
	}
	if _, err := net.LookupPort("tcp", target.Port()); err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	secure, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer secure.Close()
	var plain net.Listener
	if c.HTTP != "" {
		if plain, err = net.Listen("tcp", c.HTTP); err != nil {
			return fmt.Errorf("--http: %w", err)
		}
		defer plain.Close()
	}
	from, err := newSource(c.From, secure, plain)
	if err != nil {
		return err
	}
	if err := from.prepare(ctx, target.Hostname(), log); err != nil {
		return fmt.Errorf("--to: %w", err)
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sites := new(mtctls.Selector)
	if err := sites.Watch(ctx, func(err error) { log.Warn("a site has a fault", "error", err) }, c.Sites...); err != nil {
		return fmt.Errorf("sites: %w", err)
	}
	registry := prometheus.NewRegistry()
	m := newMetrics(registry, sites)
	web := newForwarder(target, from, c.KeepLocalRedirects, sites.Has, log)
	log.Info("proxy is serving", "address", secure.Addr().String(), "to", target.String())

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		config := sites.TLSConfig()
		config.GetCertificate, config.NextProtos = m.countHandshakes(sites, log), []string{"h2", "http/1.1"}
		return run(ctx, tls.NewListener(mtctls.Listener(c.Policy, secure), config), m.countCalls(challenges(c.Sites, onlyFor(sites, web))), log)
	})
	if plain != nil {
		tasks.Go(func() error {
			return run(ctx, plain, m.countCalls(challenges(c.Sites, onlyFor(sites, toHTTPS(secure.Addr(), web)))), log)
		})
	}
	if c.Admin != "" {
		tasks.Go(func() error {
			return admin.Server(c.Admin, serve.NewMonitor(log, registry)).Run(ctx, admin.Handler(registry, nil))
		})
	}
	return tasks.Wait()
}

func run(ctx context.Context, l net.Listener, h http.Handler, log *slog.Logger) error {
	// Any stranger can fail a handshake, so those are not worth a line each.
	server := &http.Server{Handler: h, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug)}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopWait)
	defer cancel()
	if err := server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}
