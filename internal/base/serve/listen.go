package serve

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// reloadInterval is how soon a renewed certificate is noticed.
const reloadInterval = time.Minute

// listen returns the server's listener, whose connections come out of b.
func (s *Server) listen(b *budget) (net.Listener, error) {
	ln, err := s.bind()
	if err != nil {
		return nil, err
	}
	if ln = (listener{ln, b}); s.Certificate == "" {
		return ln, nil
	}
	pair := &keyPair{certificate: s.Certificate, key: s.Key, log: s.Monitor.log, reloads: rate.Sometimes{Interval: reloadInterval}}
	if err := pair.load(); err != nil {
		return nil, errors.Join(err, ln.Close())
	}
	return tls.NewListener(ln, &tls.Config{GetCertificate: pair.get}), nil
}

// A listener closes the connections that its budget has no room for.
type listener struct {
	net.Listener
	budget *budget
}

func (l listener) Accept() (net.Conn, error) {
	for {
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c := l.budget.admit(raw); c != nil {
			return c, nil
		}
		_ = raw.Close() // nothing was written
	}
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
