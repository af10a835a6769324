package link

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// Root begins every path at which a core serves its workers. It has the version of all that they send each other.
const Root = "/lantern.worker.v4/"

// ErrOtherRelease means that a core has no such path as its worker calls.
var ErrOtherRelease = errors.New("the worker and its core run releases that cannot work together: see docs/operators/upgrading.md")

// Health returns the settings of both ends for calls that are not on a link, and go by HTTP/2. By them, as on
// a link, each gives the other up within four seconds of its dying, hanging or being cut off.
func Health() *http.HTTP2Config {
	return &http.HTTP2Config{
		SendPingTimeout: keepAlive, PingTimeout: patience - keepAlive, WriteByteTimeout: patience,
		MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 4<<20 - 1,
		MaxReadFrameSize:     fullWrite,
		MaxConcurrentStreams: 1 << 16, // a worker needs one for each of its clients
	}
}

// NewTransport returns a worker's way to its core, which it dials whatever a URL says.
func NewTransport(core string, config *tls.Config) *http.Transport {
	t := &http.Transport{TLSClientConfig: config, TLSHandshakeTimeout: patience, HTTP2: Health(), DisableCompression: true, Protocols: new(http.Protocols)}
	t.Protocols.SetHTTP2(true)
	t.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&net.Dialer{Timeout: patience}).DialContext(ctx, network, core)
	}
	return t
}

// Dial returns a link to the core's handler at path. Run makes the connection.
func Dial[In, Out any](transport *http.Transport, path string) *Link[In, Out] {
	return newLink[In, Out](func(ctx context.Context) (net.Conn, error) {
		conn, err := transport.DialContext(ctx, "tcp", "")
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		return secure(ctx, conn, transport, path)
	}, math.MaxInt, 0)
}

func secure(ctx context.Context, conn net.Conn, transport *http.Transport, path string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	config := transport.Clone().TLSClientConfig
	config.NextProtos = []string{path, "h2"}
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil || secured.ConnectionState().NegotiatedProtocol == path {
		return secured, err
	}
	call, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://core"+path, nil) // the URL is valid
	if refusal, err := transport.RoundTrip(call); err == nil {                           // by which the core learns what is wrong too
		_ = refusal.Body.Close()
	}
	return nil, ErrOtherRelease
}

// A Server is a core's end of the links at one path. It returns why a link has ended.
type Server func(context.Context, net.Conn) error

// Handler serves each link with a call of serve, which must call Run.
func Handler[In, Out any](serve func(context.Context, *Link[In, Out]) error) Server {
	return func(ctx context.Context, conn net.Conn) error {
		// A core writes between its workers' writes, so that what it answers at once waits one beat.
		return serve(ctx, newLink[In, Out](func(context.Context) (net.Conn, error) { return conn, nil }, maxQueued, pace.Beat))
	}
}

// Refuse tells a worker why its link is over, if it will listen. The caller then closes the connection.
func Refuse(conn net.Conn, reason error) {
	text := reason.Error()
	_ = conn.SetDeadline(time.Now().Add(keepAlive))
	if _, err := conn.Write(append(binary.BigEndian.AppendUint32(nil, farewell|uint32(len(text))), text...)); err == nil {
		_, _ = io.CopyN(io.Discard, conn, MaxItem) // To close it with anything unread would reset it.
	}
}
