// Package serve runs the HTTP listeners of operators and mirrors.
package serve

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/source"
)

const (
	// drainTime is how long calls in progress have to answer at shutdown.
	drainTime = time.Second
	// reloadInterval is how soon a renewed certificate is noticed.
	reloadInterval = time.Minute
	// maxFiles bounds the memory of connections where the limit on files is higher.
	maxFiles = 1 << 16
)

// Listen listens for the public. Given a certificate chain and its key, as
// PEM files, it speaks TLS, and follows changes to the files.
func Listen(address, certificate, key string, log *slog.Logger) (net.Listener, error) {
	ln, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	if ln = source.Limit(ln, connections()); certificate == "" {
		return ln, nil
	}
	pair := &keyPair{certificate: certificate, key: key, log: log, reloads: rate.Sometimes{Interval: reloadInterval}}
	if err := pair.load(); err != nil {
		return nil, errors.Join(err, ln.Close())
	}
	return tls.NewListener(ln, &tls.Config{GetCertificate: pair.get}), nil
}

// connections returns the public's share of the process's files. The rest is
// for the disk, the peers and validation, which strangers must not be able to stop.
func connections() *source.Budget {
	files := int64(maxFiles)
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) == nil {
		files = int64(min(limit.Cur, maxFiles))
	}
	return &source.Budget{Common: files * 3 / 4, Reserve: files / 32, Little: 32}
}

type keyPair struct {
	certificate, key string
	log              *slog.Logger
	reloads          rate.Sometimes
	current          atomic.Pointer[tls.Certificate]
}

func (p *keyPair) load() error {
	pair, err := tls.LoadX509KeyPair(p.certificate, p.key)
	if err != nil {
		return fmt.Errorf("loading the TLS certificate %s: %w", p.certificate, err)
	}
	p.current.Store(&pair)
	return nil
}

func (p *keyPair) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	p.reloads.Do(func() {
		if err := p.load(); err != nil {
			p.log.Warn("keeping the old TLS certificate", "error", err)
		}
	})
	return p.current.Load(), nil
}

// HTTP serves h on ln until ctx ends, which also ends every request's context.
// It sets no deadline on a body or a response: a handler must set its own.
func HTTP(ctx context.Context, ln net.Listener, h http.Handler, log *slog.Logger) error {
	server := &http.Server{
		Handler:           h,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		MaxHeaderBytes:    16 << 10,
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(ln) }()
	select {
	case err := <-failed:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTime)
	defer cancel()
	if server.Shutdown(drain) != nil {
		_ = server.Close() // what is cut off can be retried or resumed
	}
	<-failed
	return nil
}
