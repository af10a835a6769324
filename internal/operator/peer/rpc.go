package peer

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	rpcProtocol = "h2"
	// maxCalls bounds the requests of one peer that are handled at once.
	maxCalls = 64
	// maxOutgoing bounds our own, and the rest wait. The HTTP/2 client cannot be
	// left to queue them: it counts those that wait as open streams, and stalls
	// for good once maxCalls are waiting.
	maxOutgoing = maxCalls - 16
	// bodyTimeout is how long a peer has to send a request's body.
	bodyTimeout = 30 * time.Second
)

func http2Config() *http.HTTP2Config {
	return &http.HTTP2Config{
		MaxConcurrentStreams:        maxCalls,
		StrictMaxConcurrentRequests: true, // wait for a stream rather than dial again
		SendPingTimeout:             time.Second,
		PingTimeout:                 deadAfter,
	}
}

func (n *Network) newClient(l *link) *http.Client {
	transport := &http.Transport{
		DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
			defer cancel()
			return n.dial(ctx, l, rpcProtocol)
		},
		Protocols:              new(http.Protocols),
		HTTP2:                  http2Config(),
		MaxConnsPerHost:        1,
		MaxResponseHeaderBytes: 16 << 10,
		DisableCompression:     true,
	}
	transport.Protocols.SetHTTP2(true)
	return &http.Client{
		Transport:     oneHost{transport, semaphore.NewWeighted(maxOutgoing)},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// oneHost makes all URLs share one connection, since a peer keeps only one.
type oneHost struct {
	*http.Transport
	calls *semaphore.Weighted
}

func (t oneHost) RoundTrip(r *http.Request) (*http.Response, error) {
	// The call counts until its context ends, which closing its body also does.
	ctx, end := context.WithCancel(r.Context())
	if t.calls.Acquire(ctx, 1) == nil { // otherwise the transport reports it
		context.AfterFunc(ctx, func() { t.calls.Release(1) })
	}
	r = r.Clone(ctx)
	r.URL.Scheme, r.URL.Host = "https", "peer"
	resp, err := t.Transport.RoundTrip(r)
	if err != nil {
		end()
		return nil, err
	}
	resp.Body = callBody{resp.Body, end}
	return resp, nil
}

type callBody struct {
	io.ReadCloser
	end context.CancelFunc
}

func (b callBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}

type callerKey struct{}

// From returns the number of the operator that sent r to the rpc handler.
func From(r *http.Request) int {
	number, _ := r.Context().Value(callerKey{}).(int)
	return number
}

// An rpcServer is an HTTP server, and the listener that feeds it connections
// whose handshakes are done.
type rpcServer struct {
	http   *http.Server
	addr   net.Addr
	conns  chan net.Conn
	closed <-chan struct{}
}

func (n *Network) newRPCServer(ctx context.Context, addr net.Addr, rpc http.Handler) *rpcServer {
	return &rpcServer{addr: addr, conns: make(chan net.Conn), closed: ctx.Done(), http: &http.Server{
		Handler:        rpc,
		HTTP2:          http2Config(),
		MaxHeaderBytes: 16 << 10,
		ReadTimeout:    bodyTimeout,
		ErrorLog:       slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			l, err := n.identify(conn.(*tls.Conn).ConnectionState())
			if err != nil {
				return ctx // It is being cut.
			}
			return context.WithValue(ctx, callerKey{}, l.Number)
		},
	}}
}

func (s *rpcServer) run(ctx context.Context) error {
	if err := s.http.Serve(s); ctx.Err() == nil {
		return err
	}
	return nil
}

// serve lends conn to the HTTP server until ctx ends.
func (s *rpcServer) serve(ctx context.Context, conn *tls.Conn) {
	select {
	case s.conns <- conn:
		<-ctx.Done()
	case <-ctx.Done():
	}
}

func (s *rpcServer) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *rpcServer) Addr() net.Addr { return s.addr }
func (s *rpcServer) Close() error   { return nil }
