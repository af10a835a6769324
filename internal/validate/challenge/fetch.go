package challenge

import (
	"context"
	"io"
	"net"
	"net/http"
)

const (
	// maxBodySize is the size from which a body is too long.
	maxBodySize = 128
	// maxResponseSize bounds a response's headers.
	maxResponseSize = 32 << 10
)

type connKey struct{}

// transport takes each request's connection, already past the guard, from its context.
var transport = &http.Transport{
	DisableKeepAlives:      true,
	DisableCompression:     true,
	MaxResponseHeaderBytes: maxResponseSize,
	ReadBufferSize:         1024,
	WriteBufferSize:        1024,
	DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return ctx.Value(connKey{}).(net.Conn), nil
	},
}

// A response is the part of an HTTP response that validation looks at.
type response struct {
	status int
	header http.Header
	body   []byte // of a 200 only, and at most maxBodySize
}

// get makes one HTTP/1.1 request.
func get(conn io.ReadWriter, host, uri string) (response, error) {
	req, err := http.NewRequestWithContext(context.WithValue(context.Background(), connKey{}, conn), http.MethodGet, "http://"+host+uri, nil)
	if err != nil {
		return response{}, err
	}
	req.Header = http.Header{"User-Agent": {"Lantern validator"}, "Accept": {"*/*"}}
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return response{}, err
	}
	defer resp.Body.Close()
	found := response{status: resp.StatusCode, header: resp.Header}
	if resp.StatusCode == http.StatusOK {
		found.body, err = io.ReadAll(io.LimitReader(resp.Body, maxBodySize))
	}
	return found, err
}
