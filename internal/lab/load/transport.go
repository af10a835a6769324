package load

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/balance"
	"github.com/lantern-trust/lantern/internal/lab/population"
)

// A pool is the connections for one kind of call, so that a flood of one kind
// does not hold up another. The pools share a process's 20,000 open files.
type pool struct {
	calls    int // at once, in all
	eachDoor int // at once, to one address
	idle     int
}

var (
	floodPool = pool{calls: 1750, eachDoor: 250, idle: 500}
	auditPool = pool{calls: 500, eachDoor: 100, idle: 200}
)

// ownersPool returns the pool for the way in that a share of the owners take.
func ownersPool(share float64) pool {
	const least, shared = 1500, 10_500
	calls := least + int(share*shared)
	return pool{calls: calls, eachDoor: calls * 2 / 3, idle: calls / 4}
}

type sourceKey struct{}

// from returns a context whose calls come from an owner's address.
func from(ctx context.Context, owner population.Owner) context.Context {
	return context.WithValue(ctx, sourceKey{}, owner.Source().String())
}

type transportKey struct{}

// over returns a context whose calls take the given connections, and not their pool's.
func over(ctx context.Context, c *connections) context.Context {
	return context.WithValue(balance.Connected(ctx, c.hasSpare), transportKey{}, c)
}

var dialer = net.Dialer{Timeout: callTimeout, KeepAlive: -1}

// A proxy names each call's source, as a reverse proxy before the operator would.
// A real owner never waits for another's connection, so it tells of each such wait.
type proxy struct {
	pool
	next   http.RoundTripper
	waited func(time.Duration)
	all    chan struct{}
	doors  sync.Map // by address: chan struct{}
}

func (l *Load) newProxy(p pool, waited func(time.Duration)) *proxy {
	transport := &http.Transport{
		DialContext:         dialer.DialContext,
		MaxConnsPerHost:     p.eachDoor,
		MaxIdleConns:        p.idle,
		MaxIdleConnsPerHost: p.idle,
		IdleConnTimeout:     time.Minute,
	}
	l.transports = append(l.transports, transport)
	return &proxy{pool: p, next: cmp.Or[http.RoundTripper](l.Transport, transport), waited: waited, all: make(chan struct{}, p.calls)}
}

// newHTTPClient returns a client for owners, whose calls go to the operators' workers if there are any.
func (l *Load) newHTTPClient(p pool, waited func(time.Duration)) *http.Client {
	return &http.Client{Transport: l.workers.Before(l.newProxy(p, waited))}
}

func (p *proxy) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	if source, ok := ctx.Value(sourceKey{}).(string); ok {
		r = r.WithContext(ctx)
		r.Header = maps.Clone(r.Header)
		r.Header.Set("X-Forwarded-For", source)
	}
	door, _ := remember(&p.doors, r.URL.Host, func() (chan struct{}, error) { return make(chan struct{}, p.eachDoor), nil })
	if !p.take(ctx, door) {
		return nil, ctx.Err()
	}
	if !p.take(ctx, p.all) {
		<-door
		return nil, ctx.Err()
	}
	free := sync.OnceFunc(func() { _, _ = <-door, <-p.all })
	own, _ := ctx.Value(transportKey{}).(http.RoundTripper)
	resp, err := cmp.Or(own, p.next).RoundTrip(r)
	if err != nil {
		free()
		return nil, err
	}
	resp.Body = balance.OnClose(resp.Body, free)
	return resp, nil
}

// take reports whether it got a slot before ctx ended.
func (p *proxy) take(ctx context.Context, slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	default:
	}
	defer func(began time.Time) { p.waited(time.Since(began)) }(time.Now())
	select {
	case slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}
