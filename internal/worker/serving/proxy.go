package serving

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
)

const (
	// window is how much of a streamed answer may wait here for its client.
	window = 64 << 10
	// copySize is as much as a connection's own cost lets it write at once.
	copySize = 16 << 10
	// retryPause is the time between two tries of a streamed call.
	retryPause = 100 * time.Millisecond
)

// stream serves a call by a stream of its own.
func (d *Door) stream(w http.ResponseWriter, r *http.Request) {
	body, ok := readBody(w, r, api.MaxBodySize+1) // the handler refuses the last byte
	if !ok {
		return
	}
	whole := r.WithContext(r.Context())
	whole.ContentLength, whole.TransferEncoding, whole.Trailer = int64(len(body)), nil, nil
	whole.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	d.proxy.ServeHTTP(w, whole)
}

func (d *Door) newProxy() http.Handler {
	// A slow client must hold up only its own stream.
	d.streams.HTTP2.MaxReceiveBufferPerStream, d.streams.HTTP2.MaxReceiveBufferPerConnection = window, 0
	d.streams.MaxConnsPerHost = 2 // or each call of a burst would dial
	return &httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL, p.Out.Host, p.Out.Close = &url.URL{Scheme: "https", Host: "core", Path: streamPath}, "", false
			for _, name := range []string{"Connection", "Upgrade", "Expect"} {
				p.Out.Header.Del(name)
			}
			p.Out.Header.Set(headerTarget, p.In.URL.RequestURI())
			p.Out.Header.Set(headerSource, p.In.RemoteAddr)
			p.Out.Header.Set(headerRoom, strconv.Itoa(int(serve.RoomFor(p.In.Context()))))
		},
		Transport: persistent{d},
		ModifyResponse: func(r *http.Response) error {
			if r.ContentLength >= 0 && r.ContentLength <= copySize {
				return nil
			}
			return serve.Charge(r.Request.Context(), window+copySize)
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
			if !errors.Is(err, serve.ErrBusy) && !errors.Is(err, errStopping) {
				err = errNoCore // the cause would name the core's address
			}
			tryLater(w, new(url.URL), err)
		},
		BufferPool: new(buffers),
		ErrorLog:   slog.NewLogLogger(d.log.Handler(), slog.LevelDebug),
	}
}

// persistent sends a call until the core begins to answer. The API's calls may all be repeated.
type persistent struct{ *Door }

func (p persistent) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(r.Context()) // it ends with the client's call
	defer context.AfterFunc(p.closing, func() { cancel(errStopping) })()
	for began := time.Now(); ; {
		linked, hopeful, _ := p.state()
		if linked {
			try := r.WithContext(ctx)
			if r.Body != nil {
				try.Body, _ = r.GetBody() // it reads from memory
			}
			if response, err := p.streams.RoundTrip(try); err == nil {
				return response, nil
			}
		}
		if !hopeful || time.Since(began) > outage || !pace.For(ctx, retryPause) {
			cancel(errNoCore)
			return nil, context.Cause(ctx)
		}
	}
}

type buffers struct{ pool sync.Pool }

func (b *buffers) Get() []byte {
	if used, ok := b.pool.Get().(*[copySize]byte); ok {
		return used[:]
	}
	return make([]byte, copySize)
}

func (b *buffers) Put(used []byte) { b.pool.Put((*[copySize]byte)(used)) }
