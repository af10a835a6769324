package serving

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/base/source"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/protocol/order/jws"
	"github.com/lantern-trust/lantern/internal/worker/link"
)

const plenty = 256 << 20

func TestACallArrivesAsItWasSentAndFromItsTrueSource(t *testing.T) {
	t.Parallel()
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Link"] = []string{"one", "two"}
		w.WriteHeader(http.StatusCreated)
		fmt.Fprintln(w, r.Method, r.URL.RequestURI(), r.Header.Get("Content-Type"), string(must(io.ReadAll(r.Body))), source.Of(r.RemoteAddr))
	})
	direct, behindProxy := r.worker("a"), r.worker("b", netip.MustParsePrefix("127.0.0.0/8"))
	for _, path := range bothWays {
		for w, from := range map[*worker]string{direct: "127.0.0.1", behindProxy: "192.0.2.7"} {
			got := w.post(path+"//a%2Fb?c=d", "body", "Content-Type", "a/b",
				"X-Forwarded-For", "192.0.2.7", headerSource, "192.0.2.8:1", headerTarget, "/forged", "Connection", headerSource)
			if want := "POST " + path + "//a%2Fb?c=d a/b body " + from + "\n"; got.status != http.StatusCreated || got.body != want || len(got.header["Link"]) != 2 {
				t.Errorf("got %+v, want %q", got, want)
			}
		}
	}
	r.await("the core has its memory back", func() bool { return r.used() == 0 })
}

func TestTheCoreLearnsWhichClientIsCalling(t *testing.T) {
	t.Parallel()
	w := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.UserAgent()) }).worker("a")
	const agent = "lego-cli/4.9.1 xenolf-acme/4.9.1 \xff"
	if got := w.post(acme.Prefix+"new-order", "body", "User-Agent", agent+strings.Repeat("é", 1000)); !strings.HasPrefix(got.body, agent) {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyAServingWorkerPassesCallsOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, plenty, func(http.ResponseWriter, *http.Request) { t.Error("the call was served") })
	d := r.door("checker")
	defer d.streams.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), outage)
	defer cancel()
	if err := d.Work(ctx); !strings.Contains(err.Error(), "does not let it serve") {
		t.Errorf("the link ended with %v", err)
	}
	call := must(http.NewRequest(http.MethodGet, "https://core"+streamPath, nil))
	call.Header.Set(headerTarget, "/")
	response, err := d.streams.RoundTrip(call)
	if err != nil || response.StatusCode != http.StatusForbidden {
		t.Fatalf("got %+v, %v", response, err)
	}
	response.Body.Close()
}

func TestTheWorkerChecksASignatureUnderTheCoresKey(t *testing.T) {
	t.Parallel()
	public, private, _ := ed25519.GenerateKey(nil)
	_, other, _ := ed25519.GenerateKey(nil)
	w := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, acme.RelayOf(r.Context()).Vouches(must(x509.MarshalPKIXPublicKey(public))))
	}).worker("a")
	for body, want := range map[string]string{sign(private): "true", sign(other): "false", "{": "false"} {
		if got := w.post(bothWays[0], body); got.body != want {
			t.Errorf("got %+v, want %s", got, want)
		}
	}
}

func sign(key ed25519.PrivateKey) string {
	encode := base64.RawURLEncoding.EncodeToString
	header := encode([]byte(`{"alg":"EdDSA","url":"u","kid":"k"}`))
	return fmt.Sprintf(`{"protected":%q,"payload":"","signature":%q}`, header, encode(ed25519.Sign(key, []byte(header+"."))))
}

func TestAHandlerSeesOneByteTooManyAndNoMore(t *testing.T) {
	t.Parallel()
	w := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, must(io.Copy(io.Discard, r.Body))) }).worker("a")
	for path, limit := range map[string]int{bothWays[0]: jws.MaxSize + 1, order.PathRevoke: order.MaxRevocationCall + 1, bothWays[1]: api.MaxBodySize + 1} {
		if got := w.post(path, strings.Repeat("x", limit+1000)); got.body != fmt.Sprint(limit) {
			t.Errorf("%s: got %+v, want %d", path, got, limit)
		}
	}
}

func TestAnUnreadBodyHoldsUpNoOtherCall(t *testing.T) {
	t.Parallel()
	var polling atomic.Bool
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			polling.Store(true)
			<-t.Context().Done()
			return
		}
		fmt.Fprint(w, must(io.Copy(io.Discard, r.Body)))
	})
	w := r.worker("a")
	large := strings.Repeat("x", api.MaxBodySize)
	go send(http.MethodGet, w.url+bothWays[1], large)
	r.await("the poll is held", polling.Load)
	for range 3 { // the poll's body may not have filled the window at first
		answered := w.begin(bothWays[1], large)
		r.await("another call is answered", func() bool { return len(answered) > 0 })
		if got := <-answered; got.body != fmt.Sprint(len(large)) {
			t.Errorf("got %+v", got)
		}
	}
}

func TestAWorkerThatBreaksTheRulesLosesItsLink(t *testing.T) {
	t.Parallel()
	r := newRig(t, plenty, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	good := &call{Target: bothWays[0]}
	for want, calls := range map[string][]*call{
		"bytes":      {{Target: bothWays[0], Body: make([]byte, maxCall(bothWays[0]))}},
		"not ACME's": {{Target: "/v1/tiles/0"}},
		"one ID":     {good, good},
	} {
		// Not a deadline, which can end the link before ctx says so.
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(outage, cancel)
		l := link.Dial[task, report](r.door("a").links, linkPath)
		for _, c := range calls {
			l.Send(&report{ID: 1, Call: c})
		}
		_ = l.Run(ctx, func(*task) error { return nil })
		if ctx.Err() != nil {
			t.Errorf("%s: the link lasted", want)
		}
		cancel()
	}
}

func TestOneCredentialHasFewLinks(t *testing.T) {
	t.Parallel()
	r := newRig(t, plenty, nil)
	for range 4 {
		r.worker("a")
	}
	ctx, cancel := context.WithTimeout(t.Context(), outage)
	defer cancel()
	if err := r.door("a").Work(ctx); !strings.Contains(err.Error(), "give each its own") {
		t.Errorf("the link ended with %v", err)
	}
}

func TestEachWorkerHasItsOwnPartOfTheCoresMemory(t *testing.T) {
	t.Parallel()
	for _, path := range bothWays {
		const memory, calls = 2 << 20, 200
		var inside, refused atomic.Int64
		release := make(chan struct{})
		r := newRig(t, memory, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == "stay" {
				inside.Add(1)
				<-release
			}
			fmt.Fprint(w, serve.MayHold(r.Context()), serve.Charge(r.Context(), memory/2))
		})
		flooded, other := r.worker("a"), r.worker("b")
		var flood sync.WaitGroup
		for range calls {
			flood.Go(func() {
				if got := flooded.post(path+"?stay", ""); got.status == http.StatusServiceUnavailable && got.header.Get("Retry-After") != "" {
					refused.Add(1)
				} else if got.status != http.StatusOK {
					t.Errorf("%s: got %+v", path, got)
				}
			})
		}
		r.await("each call is taken, refused or kept", func() bool {
			return inside.Load()+refused.Load() == calls || flooded.kept() == calls && r.sum("lantern_listener_refused_total") >= calls
		})
		if used := r.used(); used > memory/2 || used < memory/4 {
			t.Errorf("%s: %d calls were taken, for %d bytes", path, inside.Load(), used)
		}
		if got := other.post(path, ""); got.body != "true "+serve.ErrBusy.Error() {
			t.Errorf("%s: at the other worker: %+v", path, got)
		}
		close(release)
		if flood.Wait(); path == bothWays[0] && inside.Load() != calls {
			t.Errorf("%d ACME calls were served, and %d refused", inside.Load(), refused.Load())
		}
	}
}

func TestAClientThatLeavesEndsItsCall(t *testing.T) {
	t.Parallel()
	var began, ended atomic.Int64
	r := newRig(t, plenty, func(_ http.ResponseWriter, r *http.Request) {
		began.Add(1)
		<-r.Context().Done()
		ended.Add(1)
	})
	w := r.worker("a")
	for i, path := range bothWays {
		conn := must(net.Dial("tcp", strings.TrimPrefix(w.url, "http://")))
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: a\r\n\r\n", path)
		r.await("the call has begun", func() bool { return began.Load() > int64(i) })
		conn.Close()
		r.await("the call has ended", func() bool { return ended.Load() > int64(i) && r.used() == 0 })
	}
}

// parker parks each call until news, and counts them.
func parker(news context.Context, parked *atomic.Int64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Early", "yes")
		if serve.Park(news, w, r, func(w http.ResponseWriter, end error) context.Context {
			fmt.Fprint(w, "last: ", end != nil)
			return nil
		}) {
			parked.Add(1)
		}
	}
}

func TestAParkedCallCostsTheCoreLittleAndOutlivesItsLink(t *testing.T) {
	t.Parallel()
	var parked atomic.Int64
	news, publish := context.WithCancel(t.Context())
	r := newRig(t, plenty, parker(news, &parked))
	w := r.worker("a")
	answered := w.begin(bothWays[0], "poll")
	r.await("the call is parked", func() bool { return parked.Load() == 1 && r.used() <= 4<<10 })
	w.unlink()
	w.connect()
	r.await("it is parked again", func() bool { return parked.Load() == 2 })
	publish()
	if got := <-answered; got.body != "last: false" || got.header.Get("Early") != "yes" {
		t.Errorf("got %+v", got)
	}
}

func TestAParkedCallHoldsNoMoreThanItIsCharged(t *testing.T) {
	const calls = 20_000
	var parked atomic.Int64
	r := newRig(t, 1<<30, func(w http.ResponseWriter, r *http.Request) {
		until, cancel := context.WithTimeout(t.Context(), time.Minute)
		t.Cleanup(cancel)
		parker(until, &parked)(w, r)
	})
	l := link.Dial[task, report](r.door("a").links, linkPath)
	r.background(func(ctx context.Context) { _ = l.Run(ctx, func(*task) error { return nil }) })
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // for the pools
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	before, goroutines := heap(), runtime.NumGoroutine()
	for id := range uint64(calls) {
		l.Send(&report{ID: id, Call: &call{Target: bothWays[0], Body: fmt.Appendf(nil, "%4000d", id), Room: serve.Ample}})
		if id%1000 == 999 {
			r.await("the calls are parked", func() bool { return parked.Load() > int64(id) })
		}
	}
	r.await("their goroutines have ended", func() bool { return runtime.NumGoroutine() < goroutines+20 })
	if held, charged := (heap()-before)/calls, r.used()/calls; held > charged {
		t.Errorf("a parked call holds %d bytes, and is charged %d", held, charged)
	}
}

func TestCallsWaitForALinkThatComesBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		if relay := acme.RelayOf(r.Context()); relay != nil && time.Since(relay.Began()) < time.Hour {
			t.Error("the core does not know how long the call has waited")
		}
		must(io.Copy(w, r.Body))
	})
	w := r.worker("a")
	health := func() int { return send(http.MethodGet, w.url+PathHealth, "").status }
	w.unlink()
	onLink, streamed := w.begin(bothWays[0], "one"), w.begin(bothWays[1], "two")
	r.await("the call is waiting", func() bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, e := range w.pending {
			e.began = e.began.Add(-time.Hour)
		}
		return len(w.pending) == 1
	})
	down := health()
	w.connect()
	if one, two := <-onLink, <-streamed; one.body != "one" || two.body != "two" || down != http.StatusServiceUnavailable || health() != http.StatusOK {
		t.Errorf("got %+v and %+v; the health was %d, and is %d", one, two, down, health())
	}

	w.unlink()
	w.mu.Lock()
	w.lost = w.lost.Add(-outage)
	w.mu.Unlock()
	for path, kind := range map[string]string{bothWays[0]: "serverInternal", bothWays[1]: api.TypeTryLater} {
		if got := w.post(path, ""); got.status != http.StatusServiceUnavailable || !strings.Contains(got.body, kind) {
			t.Errorf("%s, after a long outage: %+v", path, got)
		}
	}
}

func TestAWorkerThatStopsAnswersAllItsCalls(t *testing.T) {
	t.Parallel()
	var parked, slow atomic.Int64
	release := make(chan struct{})
	r := newRig(t, plenty, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery != "slow" {
			parker(t.Context(), &parked)(w, r)
			return
		}
		<-acme.RelayOf(r.Context()).(*relayedCall).session.parking.Done()
		slow.Add(1)
		<-release
		fmt.Fprint(w, r.Context().Err())
	})
	ln := must(serve.Server{Address: "127.0.0.1:0", Memory: plenty, Linger: Patience, Relays: true, Monitor: serve.NewMonitor(quiet, prometheus.NewRegistry())}.Listen())
	w := &worker{Door: r.door("a"), rig: r, url: "http://" + ln.Addr().String()}
	w.connect()
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error)
	go func() { stopped <- w.Serve(ctx, ln) }()

	poll, call := w.begin(bothWays[0], ""), w.begin(bothWays[0]+"?slow", "")
	r.await("both calls are at the core", func() bool { return parked.Load() == 1 && r.used() > 16<<10 })
	stop()
	if got := <-poll; got.body != "last: true" {
		t.Errorf("the poll got %+v", got)
	}
	if got := send(http.MethodGet, w.url+PathHealth, ""); got.status == http.StatusOK {
		t.Errorf("the health is %+v", got)
	}
	r.await("it has stopped listening", func() bool { return slow.Load() == 1 && send(http.MethodGet, w.url+PathHealth, "").status == 0 })
	close(release)
	if got := <-call; got.body != "<nil>" || <-stopped != nil {
		t.Errorf("the call got %+v", got)
	}
}

func TestACoreThatStopsAnswersItsCallsAndTakesNoMore(t *testing.T) {
	t.Parallel()
	var parked atomic.Int64
	r := newRig(t, plenty, parker(t.Context(), &parked))
	w := r.worker("a")
	poll := w.begin(bothWays[0], "")
	r.await("the call is parked", func() bool { return parked.Load() == 1 })
	r.Stop(0)
	if got := <-poll; got.body != "last: true" {
		t.Errorf("the poll got %+v", got)
	}
	late := &session{Clients: r.Clients}
	if err := late.receive(&report{ID: 1, Call: new(call)}); err != nil || !late.idle() {
		t.Errorf("a later call was looked at: %v", err)
	}
}
