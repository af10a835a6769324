package validate

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/validate/guard"
	"github.com/lantern-trust/lantern/internal/validate/resolver"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const (
	siteAddress = "192.0.2.1"
	// patience is how long a test waits for what must happen. No test is meant to get near it.
	patience = 30 * time.Second
)

// A world is a resolver and web servers on loopback. Its dialer takes every
// address to those servers, so no packet goes to the addresses in its zone.
type world struct {
	testing.TB
	policy *policy.Policy
	config Config
	disk   disk.Disk
	dir    string
	plain  *httptest.Server
	secure *httptest.Server

	mu      sync.Mutex
	records map[string][]dns.RR // by owner, in lower case
	// tamper may change a reply, or return false to drop it.
	tamper   func(reply *dns.Msg, tcp bool) bool
	handlers map[string]http.HandlerFunc // by Host
	tls      map[string]*tls.Config      // by server name
	routes   map[netip.Addr]guard.DialFunc
	dialed   []netip.AddrPort
}

func newWorld(t testing.TB) *world {
	p, _ := policytest.New(policy.Policy{Period: time.Second}, 7)
	w := &world{
		TB: t, policy: p, dir: t.TempDir(), records: map[string][]dns.RR{},
		handlers: map[string]http.HandlerFunc{}, tls: map[string]*tls.Config{}, routes: map[netip.Addr]guard.DialFunc{},
	}
	w.plain = httptest.NewServer(w)
	w.secure = httptest.NewUnstartedServer(w)
	w.secure.Config.ErrorLog = log.New(io.Discard, "", 0)
	w.secure.TLS = &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.tls[hello.ServerName], nil
	}}
	w.secure.StartTLS()
	t.Cleanup(w.plain.Close)
	t.Cleanup(w.secure.Close)
	w.config = Config{
		Resolver:      w.startResolver(),
		CAAIdentities: []string{"lantern.test"},
		AllowRanges:   []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/32")},
	}
	w.config.Timeout.Duration = 20 * time.Second
	return w
}

func (w *world) must(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

// change edits the world while it is serving.
func (w *world) change(edit func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	edit()
}

func (w *world) startResolver() string {
	for {
		tcp, err := net.Listen("tcp", "127.0.0.1:0")
		w.must(err)
		udp, err := net.ListenPacket("udp", tcp.Addr().String())
		if err != nil {
			tcp.Close() // the port is free for TCP only
			continue
		}
		w.must(udp.(*net.UDPConn).SetReadBuffer(4 << 20))
		for _, server := range []*dns.Server{{Listener: tcp, Handler: w}, {PacketConn: udp, Handler: w}} {
			started := make(chan struct{})
			server.NotifyStartedFunc = func() { close(started) }
			go func() { _ = server.ActivateAndServe() }()
			<-started
			w.Cleanup(func() { _ = server.Shutdown() })
		}
		return tcp.Addr().String()
	}
}

// zone adds records, written as in a zone file.
func (w *world) zone(lines ...string) {
	for _, line := range lines {
		rr, err := dns.NewRR(line)
		w.must(err)
		owner := strings.ToLower(rr.Header().Name)
		w.change(func() { w.records[owner] = append(w.records[owner], rr) })
	}
}

// ServeDNS answers as a recursive resolver does.
func (w *world) ServeDNS(out dns.ResponseWriter, query *dns.Msg) {
	reply := new(dns.Msg).SetReply(query)
	w.mu.Lock()
	w.resolve(reply)
	tamper := w.tamper
	w.mu.Unlock()
	_, tcp := out.RemoteAddr().(*net.TCPAddr)
	if !tcp {
		reply.Truncate(int(query.IsEdns0().UDPSize()))
	}
	if tamper == nil || tamper(reply, tcp) {
		_ = out.WriteMsg(reply)
	} else if tcp {
		out.Close()
	}
}

func (w *world) resolve(reply *dns.Msg) {
	q := reply.Question[0]
	if q.Name == resolver.BogusName && !reply.CheckingDisabled {
		reply.Rcode = dns.RcodeServerFailure
		return
	}
	for owner := q.Name; len(reply.Answer) < 20; {
		records := w.records[strings.ToLower(owner)]
		if len(records) == 1 && records[0].Header().Rrtype == dns.TypeCNAME {
			reply.Answer, owner = append(reply.Answer, records[0]), records[0].(*dns.CNAME).Target
			continue
		}
		aliases := len(reply.Answer)
		for _, rr := range records {
			if rr.Header().Rrtype == q.Qtype {
				reply.Answer = append(reply.Answer, rr)
			}
		}
		if len(reply.Answer) == aliases {
			header := dns.RR_Header{Name: ".", Rrtype: dns.TypeSOA, Class: dns.ClassINET, Ttl: 60}
			reply.Ns = []dns.RR{&dns.SOA{Hdr: header, Ns: "ns.test.", Mbox: "admin.test.", Minttl: 60}}
		}
		if records == nil && dns.CountLabel(owner) > 1 { // every top-level domain exists
			reply.Rcode = dns.RcodeNameError
		}
		return
	}
}

// site gives a name the usual address and a handler.
func (w *world) site(name string, handler http.HandlerFunc) {
	w.zone(name + ". A " + siteAddress)
	w.serve(name, handler)
}

func (w *world) serve(name string, handler http.HandlerFunc) {
	w.change(func() { w.handlers[name] = handler })
}

func (w *world) ServeHTTP(out http.ResponseWriter, r *http.Request) {
	w.mu.Lock()
	handler := w.handlers[r.Host]
	w.mu.Unlock()
	if handler == nil {
		handler = http.NotFound
	}
	handler(out, r)
}

// route replaces what happens when an address is dialed. Nil restores it.
func (w *world) route(address string, dial guard.DialFunc) {
	w.change(func() { w.routes[netip.MustParseAddr(address)] = dial })
}

func (w *world) dial(ctx context.Context, to netip.AddrPort, by time.Time) (net.Conn, error) {
	w.mu.Lock()
	w.dialed = append(w.dialed, to)
	route := w.routes[to.Addr()]
	w.mu.Unlock()
	if route != nil {
		return route(ctx, to, by)
	}
	server := w.plain
	if to.Port() == 443 {
		server = w.secure
	}
	return guard.From(netip.Addr{})(ctx, server.Listener.Addr().(*net.TCPAddr).AddrPort(), by)
}

func (w *world) dials() []netip.AddrPort {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.dialed)
}

// dropPackets is a route to a host that never answers.
func dropPackets(ctx context.Context, _ netip.AddrPort, by time.Time) (net.Conn, error) {
	ctx, cancel := context.WithDeadline(ctx, by)
	defer cancel()
	<-ctx.Done()
	return nil, ctx.Err()
}

func failWith(err error) guard.DialFunc {
	return func(context.Context, netip.AddrPort, time.Time) (net.Conn, error) { return nil, err }
}

// start runs a Validator until stop is called or the test ends.
func (w *world) start() (v *Validator, stop func()) {
	v, err := newValidator(w.policy, w.config, w.disk, w.dir, slog.New(slog.DiscardHandler), w.dial)
	w.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := v.Run(ctx); err != nil {
			w.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	w.Cleanup(stop)
	return v, stop
}

func (w *world) newKey() []byte {
	public, _, err := ed25519.GenerateKey(rand.Reader)
	w.must(err)
	spki, err := x509.MarshalPKIXPublicKey(public)
	w.must(err)
	return spki
}

// request returns a request from a new account.
func (w *world) request(method request.Method, names ...string) *request.Request {
	slices.Sort(names)
	return &request.Request{Batch: w.policy.OpenBatch(time.Now()), Method: method, Account: w.newKey(), Key: w.newKey(), Names: names}
}

func (w *world) thumbprint(r *request.Request) string {
	thumbprint, err := request.Thumbprint(r.Account)
	w.must(err)
	return thumbprint
}

func (w *world) response(r *request.Request, name string) string {
	return request.KeyAuthorization(request.Token(r.OrderID(w.policy), name), w.thumbprint(r))
}

// honest answers the challenge for one name, at its own path only.
func (w *world) honest(r *request.Request, name string) http.HandlerFunc {
	response := w.response(r, name)
	token, _, _ := strings.Cut(response, ".")
	return func(out http.ResponseWriter, in *http.Request) {
		if in.URL.Path != "/.well-known/acme-challenge/"+token {
			http.NotFound(out, in)
			return
		}
		_, _ = io.WriteString(out, response)
	}
}

// honestSites returns an http-01 request whose names all answer.
func (w *world) honestSites(names ...string) *request.Request {
	r := w.request(request.HTTP01, names...)
	for _, name := range names {
		w.site(name, w.honest(r, name))
	}
	return r
}

func reply(status int, body string) http.HandlerFunc {
	return func(out http.ResponseWriter, _ *http.Request) {
		out.WriteHeader(status)
		_, _ = io.WriteString(out, body)
	}
}

func hang(_ http.ResponseWriter, in *http.Request) { <-in.Context().Done() }

func urgent() Need { return Urgent }

// verdicts has room for more than a job may be told.
type verdicts chan request.Verdict

func (w *world) submit(v *Validator, r *request.Request, need func() Need) verdicts {
	c := make(verdicts, 8)
	job := w.job(r, c)
	job.Need = need
	v.Submit(job)
	return c
}

func (w *world) job(r *request.Request, c verdicts) Job {
	return Job{ID: r.ID(w.policy), Request: r, Need: urgent, Done: func(verdict request.Verdict) { c <- verdict }}
}

func (w *world) next(c verdicts) request.Verdict {
	w.Helper()
	select {
	case verdict := <-c:
		return verdict
	case <-time.After(patience):
		w.Fatal("no verdict came")
		panic("unreachable")
	}
}

// An outcome is what a test expects of a job. The zero value is a yes at once.
type outcome struct {
	problem request.Problem
	detail  string // a part of it
	name    uint8
	retried bool // a passing no comes first
}

func (w *world) expect(c verdicts, want outcome) {
	w.Helper()
	got := w.next(c)
	if retried := !got.Yes() && !got.Final; retried != want.retried {
		w.Fatalf("the first verdict is %+v, want %+v", got, want)
	} else if retried {
		got = w.next(c)
	}
	if got.Problem != want.problem || got.Final == got.Yes() || got.Name != want.name || !strings.Contains(got.Detail, want.detail) {
		w.Fatalf("the verdict is %+v, want %+v", got, want)
	}
	if len(got.Detail) > request.MaxDetailSize || strings.ContainsFunc(got.Detail, func(r rune) bool { return r < ' ' || r > '~' }) {
		w.Fatalf("the detail is not short, printable ASCII: %q", got.Detail)
	}
}

// check has a new Validator judge one request.
func (w *world) check(r *request.Request, want outcome) {
	w.Helper()
	v, stop := w.start()
	defer stop()
	w.expect(w.submit(v, r, urgent), want)
}

func (w *world) await(what string, condition func() bool) {
	w.Helper()
	for deadline := time.Now().Add(patience); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatal("gave up waiting until " + what)
		}
	}
}

// run runs a parallel subtest in a world of its own.
func run(t *testing.T, name string, test func(w *world)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(newWorld(t))
	})
}
