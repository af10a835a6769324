// Package balance is the load balancer before an operator's serving workers. It
// has no sticky sessions, and does what HAProxy does with health checks,
// disable-on-404, redispatch, and the sessions of a failed server shut down. While no
// worker is up, it tries those that are down. It cannot see into TLS, so such a connection stays with its worker.
package balance

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/worker/serving"
)

// A worker is down once it has failed so many checks in a row.
const (
	checkEvery   = 500 * time.Millisecond
	checkTimeout = 2 * time.Second
	failedChecks = 2
)

// A Balancer knows which workers are up. It is safe for concurrent use.
type Balancer struct {
	doors map[string][]*worker
}

type worker struct {
	address  string
	admin    string      // where it is checked
	stopping atomic.Bool // it will finish its calls, and wants no more

	mu   sync.Mutex
	up   context.Context // ends when it is found to be down
	down context.CancelFunc
}

// New returns a balancer, given the addresses of the workers behind each front door's, and that of the
// admin listener beside each of those. All count as up until Watch finds otherwise.
func New(doors map[string][]string, admins map[string]string) *Balancer {
	b := &Balancer{doors: make(map[string][]*worker)}
	for door, addresses := range doors {
		for _, address := range addresses {
			w := &worker{address: address, admin: admins[address]}
			w.up, w.down = context.WithCancel(context.Background())
			b.doors[door] = append(b.doors[door], w)
		}
	}
	return b
}

// Watch checks the workers until ctx ends.
func (b *Balancer) Watch(ctx context.Context) {
	client := &http.Client{Transport: new(http.Transport), Timeout: checkTimeout}
	defer client.CloseIdleConnections()
	var watching sync.WaitGroup
	for _, workers := range b.doors {
		for _, w := range workers {
			watching.Go(func() { w.watch(ctx, client) })
		}
	}
	watching.Wait()
}

func (w *worker) watch(ctx context.Context, client *http.Client) {
	for failed := 0; pace.For(ctx, checkEvery); {
		if failed++; w.answers(ctx, client) {
			failed = 0
		}
		w.mu.Lock()
		if failed >= failedChecks {
			w.down()
		} else if failed == 0 && w.up.Err() != nil {
			w.up, w.down = context.WithCancel(context.Background())
		}
		w.mu.Unlock()
	}
}

func (w *worker) answers(ctx context.Context, client *http.Client) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+w.admin+serving.PathHealth, nil)
	if err != nil {
		return false
	}
	resp, err := client.Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	w.stopping.Store(resp.StatusCode == http.StatusNotFound)
	return err == nil && (resp.StatusCode == http.StatusOK || w.stopping.Load())
}

func (w *worker) takesCalls() bool { return w.life().Err() == nil && !w.stopping.Load() }

func (w *worker) life() context.Context {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.up
}

// Before returns a transport that sends each call for a front door with workers
// to one of them, and to another if that gives no answer.
func (b *Balancer) Before(next http.RoundTripper) http.RoundTripper { return transport{b, next} }

type connectedKey struct{}

// Connected returns a context for the calls of a client that can tell whether it has a spare connection to an address.
func Connected(ctx context.Context, has func(address string) bool) context.Context {
	return context.WithValue(ctx, connectedKey{}, has)
}

type transport struct {
	*Balancer
	next http.RoundTripper
}

func (t transport) RoundTrip(r *http.Request) (resp *http.Response, err error) {
	// Also for a door with no workers: a Go proxy that is still reading a call when its answer begins cuts that short.
	if r, err = repeatable(r); err != nil {
		return nil, err
	}
	workers := t.doors[r.URL.Host]
	if len(workers) == 0 {
		return t.next.RoundTrip(r)
	}
	err = errNoneTried
	body, turns := r.Body, rand.Perm(len(workers))
	if has, ok := r.Context().Value(connectedKey{}).(func(string) bool); ok && r.URL.Scheme == "https" {
		if n := slices.IndexFunc(turns, func(i int) bool { return has(workers[i].address) }); n > 0 {
			turns[0], turns[n] = turns[n], turns[0]
		}
	}
	for n, i := range slices.Concat(turns, turns) {
		life := workers[i].life()
		if n >= len(turns) && !slices.ContainsFunc(workers, (*worker).takesCalls) {
			life = context.Background()
		} else if !workers[i].takesCalls() {
			continue
		}
		// A deadline is the client's own, and it has then hung up.
		if resp, err = t.send(life, r, body, workers[i].address); err == nil || r.Context().Err() != nil || errors.Is(err, context.DeadlineExceeded) {
			break
		}
		if r.GetBody != nil {
			body, _ = r.GetBody() // It reads from memory.
		}
	}
	return resp, err
}

// repeatable returns a call whose body can be sent again, as HAProxy's http-buffer-request does.
func repeatable(r *http.Request) (*http.Request, error) {
	if r.Body == nil || r.Body == http.NoBody || r.GetBody != nil {
		return r, nil
	}
	defer r.Body.Close()
	body, err := io.ReadAll(r.Body)
	r = r.WithContext(r.Context())
	r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	r.Body, _ = r.GetBody()
	return r, err
}

var errNoneTried = errors.New("no worker was up at its turn")

// send makes a call that ends if the worker goes down before it has begun to answer.
func (t transport) send(life context.Context, r *http.Request, body io.ReadCloser, address string) (*http.Response, error) {
	ctx, cancel := context.WithCancel(r.Context())
	defer context.AfterFunc(life, cancel)()
	out, url := r.WithContext(ctx), *r.URL
	out.Host, url.Host = cmp.Or(r.Host, url.Host), address
	out.URL, out.Body = &url, body
	resp, err := t.next.RoundTrip(out)
	if err != nil {
		cancel()
		return nil, err
	}
	resp.Body = OnClose(resp.Body, cancel)
	return resp, nil
}

// OnClose returns a body that also calls done when it is closed.
func OnClose(body io.ReadCloser, done func()) io.ReadCloser { return closing{body, done} }

type closing struct {
	io.ReadCloser
	done func()
}

func (c closing) Close() error {
	defer c.done()
	return c.ReadCloser.Close()
}
