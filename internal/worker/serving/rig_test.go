package serving

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/worker/credential"
	"github.com/lantern-trust/lantern/internal/worker/hub"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A rig is a core with a handler, whose credentials "a" and "b" may serve, and "checker" may not.
type rig struct {
	testing.TB
	*Clients
	dir, address string
	metrics      *prometheus.Registry
}

func newRig(t testing.TB, memory int64, handler http.HandlerFunc) *rig {
	r := &rig{TB: t, dir: t.TempDir(), metrics: prometheus.NewRegistry()}
	listed := filepath.Join(r.dir, "workers")
	for name, role := range map[string]credential.Role{"a": credential.Serve, "b": credential.Serve, "checker": credential.Check} {
		member := credential.Member{Name: name, Roles: []credential.Role{role}}
		must(0, credential.Issue(listed, member, filepath.Join(r.dir, name), credential.Unchanged))
	}
	h := must(hub.New(hub.Config{Credentials: listed}, quiet))
	r.Clients = Accept(h, handler, memory, serve.NewMonitor(quiet, r.metrics))
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	r.address = ln.Addr().String()
	r.background(func(ctx context.Context) { must(0, h.Serve(ctx, ln)) })
	t.Cleanup(r.stop)
	return r
}

func (r *rig) background(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() { cancel(); running.Wait() }
	r.Cleanup(stop)
	return stop
}

// await gives up after a time that no test is meant to get near.
func (r *rig) await(what string, condition func() bool) {
	r.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	if pace.Poll(ctx, 2*time.Millisecond, condition); ctx.Err() != nil {
		r.Fatal("gave up waiting until " + what)
	}
}

// used returns what the core has charged to all its workers.
func (r *rig) used() int { return r.sum("lantern_listener_used_bytes") }

func (r *rig) sum(metric string) (sum int) {
	for _, family := range must(r.metrics.Gather()) {
		if family.GetName() == metric {
			for _, m := range family.GetMetric() {
				sum += int(m.GetGauge().GetValue() + m.GetCounter().GetValue())
			}
		}
	}
	return sum
}

func (r *rig) door(name string) *Door {
	return NewDoor(r.address, must(credential.Load(filepath.Join(r.dir, name))).TLS(), quiet)
}

type worker struct {
	*Door
	rig    *rig
	url    string
	unlink func()
	own    *rig // only its metrics are set
}

// worker starts one that is linked, and believes X-Forwarded-For from the given proxies.
func (r *rig) worker(name string, proxies ...netip.Prefix) *worker {
	own := &rig{metrics: prometheus.NewRegistry()}
	ln := must(serve.Server{
		Address: "127.0.0.1:0", Proxies: proxies, Memory: 256 << 20, Monitor: serve.NewMonitor(quiet, own.metrics),
	}.Listen())
	w := &worker{Door: r.door(name), rig: r, own: own, url: "http://" + ln.Addr().String()}
	w.connect()
	r.background(func(ctx context.Context) { must(0, ln.Serve(ctx, w.Door)) })
	r.Cleanup(client.CloseIdleConnections)
	return w
}

func (w *worker) connect() {
	w.unlink = w.rig.background(func(ctx context.Context) { _ = w.Work(ctx) })
	w.rig.await("the worker is linked", func() bool { linked, _, _ := w.state(); return linked })
}

// kept returns how many ACME calls have yet to be answered.
func (w *worker) kept() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.pending)
}

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}}

type result struct {
	status int
	body   string
	header http.Header
}

// send makes a call, with header names and values in turn. One that gets no answer has no status.
func send(method, url, body string, header ...string) result {
	r := must(http.NewRequest(method, url, strings.NewReader(body)))
	for i := 0; i < len(header); i += 2 {
		r.Header.Set(header[i], header[i+1])
	}
	response, err := client.Do(r)
	if err != nil {
		return result{body: err.Error()}
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return result{response.StatusCode, string(answer), response.Header}
}

func (w *worker) post(path, body string, header ...string) result {
	return send(http.MethodPost, w.url+path, body, header...)
}

func (w *worker) begin(path, body string) <-chan result {
	answered := make(chan result, 1)
	go func() { answered <- w.post(path, body) }()
	return answered
}

// bothWays has a path that goes on the link, and one that is streamed.
var bothWays = []string{"/acme/order/1", "/v1/requests"}
