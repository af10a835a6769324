package dial

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	idleTimeout = 90 * time.Second
	// rememberedHosts bounds the list of those without HTTP/2. One that drops off it costs a handshake.
	rememberedHosts = 4096
)

var errNoHTTP2 = errors.New("dial: the server does not speak HTTP/2")

// transports are two, since net/http of Go 1.26 chooses HTTP/2 only on a connection of crypto/tls.
type transports struct {
	http1     *http.Transport
	http2     *http.Transport
	http1Only *lru.Cache[string, struct{}]
}

func newTransports(offering func(protocols ...string) DialFunc) transports {
	http1Only, _ := lru.New[string, struct{}](rememberedHosts) // fails only for a size of 0
	var onlyHTTP2 http.Protocols
	onlyHTTP2.SetHTTP2(true)
	onlyHTTP2.SetUnencryptedHTTP2(true) // which is what it takes another TLS library's connection for
	return transports{
		http1Only: http1Only,
		http1:     &http.Transport{DialTLSContext: offering("http/1.1"), IdleConnTimeout: idleTimeout},
		http2: &http.Transport{
			IdleConnTimeout: idleTimeout, Protocols: &onlyHTTP2,
			DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := offering("h2", "http/1.1")(ctx, network, address)
				if err == nil && conn.(secureConn).ConnectionState().NegotiatedProtocol != "h2" {
					_ = conn.Close()
					return nil, errNoHTTP2
				}
				return conn, err
			},
		},
	}
}

// RoundTrip implements [http.RoundTripper]. It uses HTTP/2 where the server has that, and no proxy.
func (t transports) RoundTrip(req *http.Request) (*http.Response, error) {
	var used atomic.Pointer[tls.ConnectionState]
	traced := req.WithContext(httptrace.WithClientTrace(req.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if conn, ok := got.Conn.(secureConn); ok {
			used.Store(new(conn.ConnectionState()))
		}
	}}))
	resp, err := t.send(traced, func() bool { return used.Load() != nil })
	if err == nil {
		resp.Request, resp.TLS = req, used.Load()
	}
	return resp, err
}

func (t transports) send(req *http.Request, connected func() bool) (*http.Response, error) {
	host := strings.ToLower(req.URL.Host)
	if _, known := t.http1Only.Get(host); known || req.URL.Scheme != "https" || req.Header.Get("Upgrade") != "" {
		return t.http1.RoundTrip(req)
	}
	first := *req
	if req.Body != nil && req.Body != http.NoBody {
		first.Body = lentBody{req.Body, connected}
	}
	resp, err := t.http2.RoundTrip(&first)
	if errors.Is(err, errNoHTTP2) {
		if t.http1Only.Add(host, struct{}{}); !connected() {
			return t.http1.RoundTrip(req)
		}
	}
	if err != nil && !connected() && req.Body != nil {
		_ = req.Body.Close()
	}
	return resp, err
}

// CloseIdleConnections is what [http.Client.CloseIdleConnections] calls.
func (t transports) CloseIdleConnections() {
	t.http1.CloseIdleConnections()
	t.http2.CloseIdleConnections()
}

// A lentBody stays open while its request has had no connection, so that the other transport can still send it.
type lentBody struct {
	io.ReadCloser
	connected func() bool
}

func (b lentBody) Close() error {
	if !b.connected() {
		return nil
	}
	return b.ReadCloser.Close()
}
