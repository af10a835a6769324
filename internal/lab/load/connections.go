package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/cheaptls"
)

const (
	maxAnswer = 1 << 20
	maxSpare  = 2000 // connections
	// checkOneIn is how many handshakes there are for each whose signature is checked.
	checkOneIn = 64
)

// connections are those of one ACME client. Unlike an http.Transport, they take no goroutines,
// and buffers only during a call. They are safe for concurrent use.
type connections struct {
	trusted *sync.Map // by trust; and by host, a *cheaptls.Server
	single  bool      // each takes only one call
	// internet, if it is set, resolves the consortium's name, and reach then has the client's patience.
	internet *internet
	reach    reach

	mu    sync.Mutex
	spare []*connection
}

type connection struct {
	net.Conn
	tcp     *net.TCPConn
	host    string // as URLs have it
	address string
	used    time.Time // last
}

// A trust is a server's certificate that has been verified for a host.
type trust struct{ host, certificate string }

var (
	writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}
	readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 8<<10) }}
)

func (all *connections) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	c, err := all.take(ctx, r)
	if err != nil {
		return nil, err
	}
	if all.internet != nil {
		all.internet.noteReached(ctx, c.address)
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, all.reach.answer)
		defer cancel()
	}
	unwatch := context.AfterFunc(ctx, func() { c.tcp.Close() })
	resp, err := c.call(r, all.single)
	if !unwatch() || err != nil || resp.Close || all.single || !all.keep(c) {
		c.Close()
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), all.internet.awaitPower(ctx, c.address), err)
	}
	return resp, nil
}

// take returns a spare connection that its server has not closed, or else a new one.
func (all *connections) take(ctx context.Context, r *http.Request) (*connection, error) {
	for c := all.takeSpare(r.URL.Host); c != nil; c = all.takeSpare(r.URL.Host) {
		if all.seemsOpen(c) {
			return c, nil
		}
		c.tcp.Close()
	}
	conn, address, err := all.dial(ctx, r.URL.Host)
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn, tcp: conn.(*net.TCPConn), host: r.URL.Host, address: address}
	if r.URL.Scheme == "https" {
		c.Conn = all.secure(conn, r.URL.Hostname())
	}
	return c, nil
}

func (all *connections) dial(ctx context.Context, host string) (conn net.Conn, address string, err error) {
	if all.internet != nil {
		return all.internet.dial(ctx, host, all.reach)
	}
	conn, err = dialer.DialContext(ctx, "tcp", host)
	return conn, host, err
}

// seemsOpen reports whether a client would take a spare connection to be good. A machine that loses power closes none.
func (all *connections) seemsOpen(c *connection) bool {
	return all.internet.isDark(c.address) || c.quiet()
}

// dropClosed closes the spare connections that their servers have closed, and those that were last used before a time.
func (all *connections) dropClosed(stale time.Time) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.spare = slices.DeleteFunc(all.spare, func(c *connection) bool {
		open := c.used.After(stale) && all.seemsOpen(c)
		if !open {
			c.tcp.Close()
		}
		return !open
	})
}

// secure costs the server a whole handshake each time. Only a host's first, and one in checkOneIn, cost the client one.
func (all *connections) secure(conn net.Conn, host string) net.Conn {
	if known, ok := all.trusted.Load(host); ok && rand.N(checkOneIn) > 0 {
		return known.(*cheaptls.Server).Client(conn)
	}
	trusted := all.trusted
	verify := func(certificate []byte) error { // The path to the root is checked only once.
		_, err := remember(trusted, trust{host, string(certificate)}, func() ([][]*x509.Certificate, error) {
			leaf, err := x509.ParseCertificate(certificate)
			if err != nil {
				return nil, err
			}
			return leaf.Verify(x509.VerifyOptions{DNSName: host})
		})
		return err
	}
	return tls.Client(conn, &tls.Config{ServerName: host, InsecureSkipVerify: true, VerifyConnection: func(s tls.ConnectionState) error {
		if server := cheaptls.Learn(host, s, verify); server != nil {
			trusted.Store(host, server)
		}
		return verify(s.PeerCertificates[0].Raw)
	}})
}

func (all *connections) hasSpare(host string) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return slices.ContainsFunc(all.spare, func(c *connection) bool { return c.host == host })
}

func (all *connections) takeSpare(host string) *connection {
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, c := range slices.Backward(all.spare) {
		if c.host == host {
			all.spare = slices.Delete(all.spare, i, i+1)
			return c
		}
	}
	return nil
}

func (all *connections) keep(c *connection) (kept bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if kept = len(all.spare) < maxSpare; kept {
		c.used, all.spare = time.Now(), append(all.spare, c)
	}
	return kept
}

// hangUp closes the connections that have no call.
func (all *connections) hangUp() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, c := range all.spare {
		c.Close()
	}
	all.spare = nil
}

// quiet reports whether the server has sent nothing since its last answer, not even a close.
func (c *connection) quiet() bool {
	raw, err := c.tcp.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { _, _, err = syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK) }) // If it fails, err is nil.
	}
	return errors.Is(err, syscall.EAGAIN)
}

// call returns an answer whose body has been read.
func (c *connection) call(r *http.Request, last bool) (*http.Response, error) {
	r = r.WithContext(r.Context())
	r.Close = last
	out := writers.Get().(*bufio.Writer)
	out.Reset(c)
	err := cmp.Or(writeCall(out, r), out.Flush())
	if writers.Put(out); err != nil {
		return nil, err
	}
	in := readers.Get().(*bufio.Reader)
	defer readers.Put(in)
	in.Reset(io.LimitReader(c, maxAnswer))
	if _, err := in.Peek(1); errors.Is(err, io.EOF) {
		return nil, io.ErrUnexpectedEOF // as net/http has it
	} else if err != nil {
		return nil, err
	}
	if resp := readUsual(in, r); resp != nil {
		return resp, nil
	}
	resp, err := http.ReadResponse(in, r)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(resp.Body)
	resp.Body = io.NopCloser(bytes.NewReader(body))
	return resp, err
}
