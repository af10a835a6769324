package serve

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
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
	if s.Certificate == "" {
		return &listener{Listener: ln, budget: b}, nil
	}
	pair := &keyPair{certificate: s.Certificate, key: s.Key, log: s.Monitor.log, reloads: rate.Sometimes{Interval: reloadInterval}}
	if err := pair.load(); err != nil {
		return nil, errors.Join(err, ln.Close())
	}
	return &listener{Listener: ln, budget: b, tls: &tls.Config{GetCertificate: pair.get}}, nil
}

// A listener closes the connections that its budget has no room for. While the process
// is short of files, or far behind with its calls, it leaves new ones in the kernel's queue.
type listener struct {
	net.Listener
	budget *budget
	tls    *tls.Config // or nil
	closed atomic.Bool
}

func (l *listener) Close() error {
	l.closed.Store(true)
	return l.Listener.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		for !l.budget.mayAccept() && !l.closed.Load() {
			if !l.budget.shed() {
				time.Sleep(5 * time.Millisecond)
			}
		}
		raw, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		c := l.budget.admit(raw)
		if c == nil {
			_ = raw.Close() // nothing was written
			continue
		}
		tune(raw)
		if l.tls != nil {
			return stream{tls.Server(c, l.tls), c}, nil
		}
		return stream{c, c}, nil
	}
}

// tune keeps the kernel from taking megabytes for a client that reads nothing. What is on its
// way is not limited, so a distant client is no slower. It also stops Go's keep-alive probes,
// which cost a held poll two packets, and find nothing that the server's own deadlines do not.
func tune(c net.Conn) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return
	}
	_ = tcp.SetKeepAlive(false) // or the client has gone
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // where either fails, the kernel's own limit holds
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, freeWrite)
		})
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
