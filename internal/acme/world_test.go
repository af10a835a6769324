package acme

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/base/serve"
	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
	"github.com/lantern-trust/lantern/window"
)

// A world is seven real servers and runners under an hourly policy, on fake time, with
// stand-ins for the network, the sites and the cores.
type world struct {
	held     runner.Held // for the operators that start from now on
	twoFaced int         // likewise: it keeps its orders although its peers show that its disk is old

	t      testing.TB
	ctx    context.Context
	policy *policy.Policy
	config Config
	settle func() // waits until nothing more happens
	dirs   map[int]string
	skew   atomic.Int64 // of operator 1's clock

	room atomic.Pointer[serve.Room] // if it is set, calls come from a worker that has so much

	hung      atomic.Pointer[chan struct{}] // writes of orders wait for it
	slowLinks atomic.Pointer[slowLinks]
	ordersCut atomic.Uint64          // a policy.Set, between which and operator 1 no packet about orders arrives
	lost      atomic.Pointer[string] // packets that have it do not arrive

	unreadable                        atomic.Pointer[error]           // if it is set, every status is that
	unindexed                         atomic.Pointer[error]           // and every look-up by order
	unproved                          atomic.Pointer[error]           // and every path in the log
	staying                           atomic.Pointer[context.Context] // door 1's, if it is set
	stopping                          atomic.Bool                     // any door that has stepped aside
	withRoom                          atomic.Uint64                   // a policy.Set: the peers to which an unfit door can send orders
	full                              atomic.Bool                     // every disk, for orders
	damaged                           atomic.Pointer[string]          // the folder whose next write of orders meets damage
	evidenceTime, sealTime, sliceTime atomic.Int64
	// sealGap is the least time from one seal to the next.
	sealGap  time.Duration
	lastSeal time.Time
	doubted  atomic.Uint64 // a policy.Set
	unfit    atomic.Bool   // every RSA key
	revoker  revoker
	desk     desk
	till     till
	endings  endings

	mu          sync.Mutex
	operators   map[int]*operator // those that are up
	withholding policy.Set        // their verdicts are lost
	// site says what an operator finds, and after how long.
	site  func(operator int, c validate.Challenge) (request.Verdict, time.Duration)
	tried int // challenges, by all operators

	ca       *policytest.CA
	windows  []*window.Signed
	unsliced []policytest.Subject
	changed  chan struct{}
	refusals int // of the next tries of a slicer
	requests map[request.ID]*request.Request
	statuses map[request.ID]*api.Status
	// ownStatuses has an *api.Status, by operator, that it finds in place of any other.
	ownStatuses sync.Map
	records     sync.Map // an apply.Record, by order
	unclosed    []*api.Status
	asked       int // calls to Logged
}

type operator struct {
	*runner.Runner
	server *Server
	log    *logCopy
	stop   func()
}

// inInstantWorld is inWorld under a policy that lets a slice make a certificate.
func inInstantWorld(t *testing.T, test func(*world)) {
	t.Helper()
	t.Parallel()
	under(t, policy.Policy{Instant: true}, Config{}, test)
}

func inWorld(t *testing.T, config Config, test func(*world)) {
	t.Helper()
	t.Parallel()
	onFakeTime(t, config, test)
}

func onFakeTime(t *testing.T, config Config, test func(*world)) {
	t.Helper()
	under(t, policy.Policy{}, config, test)
}

func under(t *testing.T, template policy.Policy, config Config, test func(*world)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, template, config, synctest.Wait)
		defer func() {
			for n := range w.operators {
				w.stop(n)
			}
			time.Sleep(time.Hour) // for the sites' timers
		}()
		test(w)
	})
}

func newWorld(t testing.TB, template policy.Policy, config Config, settle func()) *world {
	template.Start = time.Now().Add(-2 * time.Hour).Truncate(time.Second)
	for n := 1; n <= 7; n++ {
		template.Operators = append(template.Operators, policy.Operator{URL: doorURL(n)})
	}
	w := &world{
		t: t, settle: settle, ctx: t.Context(), config: config, ca: policytest.NewCA(template), changed: make(chan struct{}),
		dirs: make(map[int]string), operators: make(map[int]*operator),
		requests: make(map[request.ID]*request.Request), statuses: make(map[request.ID]*api.Status),
	}
	w.policy, w.ca.Format, w.desk.stopped = w.ca.Policy, window.Format3, map[int]time.Time{}
	w.sitesShow(0, request.Verdict{}, 0)
	for n := 1; n <= 7; n++ {
		w.dirs[n] = t.TempDir()
		w.start(n)
	}
	w.publish()
	w.publish()
	time.Sleep(time.Second)
	return w
}

func doorURL(n int) string { return fmt.Sprintf("https://%d.ca.test", n) }

func (w *world) start(n int) {
	defer w.desk.set(func() { delete(w.desk.stopped, n) }) // its link is up only once it can receive
	now := time.Now
	if n == 1 {
		now = func() time.Time { return time.Now().Add(time.Duration(w.skew.Load())) }
	}
	logger, rules := slog.New(slog.NewTextHandler(w.t.Output(), nil)), validate.DefaultRules(w.policy)
	keys := order.Keys(message.NewKeyring(n, policytest.Keys(n, 0)))
	if n == w.twoFaced {
		keys = disbelieving{keys}
	}
	log := &logCopy{w: w, door: n}
	run := must(runner.Open(runner.Options{
		Endings: log, End: log.end, Current: log.current, Signed: log.signed,
		Policy: w.policy, Self: n, Dir: w.dirs[n], Disk: w.open, Secret: [32]byte{byte(n)}, Keys: keys, Held: w.held,
		Validator: eyes{w, n}, Log: w, Line: &w.desk, Logged: (&machine{world: w, door: n}).Logged, Entered: w.entered, HasEntry: func(id request.ID) bool { return w.statusOf(id) != nil && w.unindexed.Load() == nil }, Now: now, Logger: logger,
		Doubted: func() policy.Set { return policy.Set(w.doubted.Load()) },
		Send: func(to int, packet []byte) {
			if lost := w.lost.Load(); lost != nil && strings.Contains(string(packet), *lost) {
				return
			}
			if cut := policy.Set(w.ordersCut.Load()); packet[0] == 1 && (n == 1 && cut.Has(to) || to == 1 && cut.Has(n)) {
				return
			}
			if peer := w.operator(to); peer != nil && w.operator(n) != nil && !w.slowLinks.Load().take(n, to, packet) {
				peer.Receive(n, packet)
			}
		},
	}))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	issuer := &machine{world: w, door: n, life: ctx, running: &running}
	s := must(NewServer(Options{
		Policy: w.policy, Self: n, Rate: 100, Config: w.config, Dir: w.dirs[n], CAAIdentities: []string{"ca.test"},
		Accounts: run.Accounts, Orders: run.Orders, Issuing: issuer.attached(), Issuer: issuer,
		Log: w, Rules: rules, Revoker: &w.revoker, Now: now, Logger: logger,
		ClockError: func(own time.Time) time.Duration { return -time.Until(own).Round(time.Hour) }, // as if by the peers
	}))
	w.mu.Lock()
	defer w.mu.Unlock()
	running.Go(func() { _ = run.Run(ctx) })
	running.Go(func() { s.Run(ctx) })
	w.operators[n] = &operator{run, s, log, func() {
		cancel()
		running.Wait()
	}}
}

type disbelieving struct{ order.Keys }

func (disbelieving) Signed(*policy.Policy, int, []byte, []byte) bool { return false }

func (w *world) open(path string, flag int, perm fs.FileMode) (disk.File, error) {
	f, err := disk.Disk(nil).Open(path, flag, perm)
	if err == nil && filepath.Base(filepath.Dir(path)) == "orders" {
		f = orderFile{f, w, filepath.Dir(path)}
	}
	return f, err
}

type orderFile struct {
	disk.File
	w   *world
	dir string
}

func (f orderFile) WriteAt(b []byte, at int64) (int, error) {
	if hung := f.w.hung.Load(); hung != nil {
		<-*hung
	}
	if f.w.full.Load() {
		return 0, syscall.ENOSPC
	}
	if dir := f.w.damaged.Load(); dir != nil && *dir == f.dir && f.w.damaged.CompareAndSwap(dir, nil) {
		return 0, wal.ErrDamaged
	}
	return f.File.WriteAt(b, at)
}

func (w *world) stop(n int) {
	w.desk.set(func() { w.desk.stopped[n] = time.Now() })
	w.mu.Lock()
	o := w.operators[n]
	delete(w.operators, n)
	w.mu.Unlock()
	o.stop()
}

// operator returns nil for one that is down.
func (w *world) operator(n int) *operator {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.operators[n]
}

// RoundTrip carries a client's call to the operator in its URL.
func (w *world) RoundTrip(r *http.Request) (*http.Response, error) {
	o := w.operator(must(strconv.Atoi(strings.TrimSuffix(r.URL.Host, ".ca.test"))))
	if o == nil {
		return nil, errors.New("connection refused")
	}
	r, recorder := r.Clone(r.Context()), httptest.NewRecorder()
	r.RemoteAddr = "192.0.2.1:4000"
	if room := w.room.Load(); room != nil {
		relay, answered := serve.NewRelay("test", serve.NewMonitor(o.server.Logger, prometheus.NewRegistry())), make(chan struct{})
		relay.Resize(1 << 30)
		paid, _ := relay.Accept(w.ctx, r.RemoteAddr, 0, *room, replier{recorder, answered})
		paid.Serve(o.server, r.WithContext(paid.Context(r.Context())))
		<-answered
		return recorder.Result(), nil
	}
	o.server.ServeHTTP(recorder, r)
	return recorder.Result(), nil
}

type replier struct {
	to       http.ResponseWriter
	answered chan struct{}
}

func (replier) Parked() {}

func (r replier) Reply(reply serve.Reply) {
	reply.Write(r.to)
	close(r.answered)
}

// sitesShow makes the given operators find a verdict after a delay, and the
// others pass at once.
func (w *world) sitesShow(to policy.Set, v request.Verdict, delay time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.site = func(operator int, _ validate.Challenge) (request.Verdict, time.Duration) {
		if to.Has(operator) {
			return v, delay
		}
		return request.Verdict{}, 0
	}
}

type eyes struct {
	*world
	operator int
}

func (e eyes) SubmitChallenge(c validate.Challenge) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.tried++
	verdict, delay := e.site(e.operator, c)
	if left := time.Until(c.Deadline); delay > left && delay <= 2*siteTimeout { // no site is slower than that
		verdict, delay = request.Verdict{Problem: request.ServerInternal, Detail: "could not tell"}, left
	}
	if verdict.Yes() {
		verdict.Checked = time.Now().Unix()
	}
	// Timers that fire at once crash the race detector on fake time (go.dev/issue/78156).
	time.AfterFunc(max(delay, time.Millisecond), func() { c.Done(verdict) })
}

const (
	nativeTime  = time.Second
	siteTimeout = 30 * time.Second
)

func (eyes) Timeout() time.Duration { return siteTimeout }

func (eyes) Submit(job validate.Job) {
	time.AfterFunc(nativeTime, func() { job.Done(request.Verdict{}) })
}

func (e eyes) Vouch(job validate.Job, _ mtc.Hash, _ int64) {
	time.AfterFunc(time.Millisecond+time.Duration(e.evidenceTime.Load()), func() { job.Done(request.Verdict{}) })
}

const keyTime = 50 * time.Millisecond

func (e eyes) CheckKey([]byte) error {
	if time.Sleep(keyTime); e.unfit.Load() {
		return errors.New("it is a prime")
	}
	return nil
}

func (w *world) WindowSigners(uint64) policy.Set { return w.policy.Members() }

func (w *world) Entry(index uint64) (*mtc.Entry, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return mtc.ParseEntry(w.ca.Entry(index))
}

func (w *world) ProveIn(index, size uint64) ([]byte, []mtc.Hash, error) {
	if err := w.unproved.Load(); err != nil {
		return nil, nil, *err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	path, err := w.ca.Nodes().Path(index, 0, size)
	return w.ca.Entry(index), path, err
}

func (w *world) Latest() *window.Signed {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.windows) == 0 {
		return nil
	}
	return w.windows[len(w.windows)-1]
}

func (w *world) Window(n uint64) (*window.Signed, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n >= uint64(len(w.windows)) {
		return nil, errors.New("no such window")
	}
	return w.windows[n], nil
}

func (w *world) Changed() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.changed
}

func (w *world) CatchingUp() bool { return with(&w.desk, func() bool { return w.desk.catchingUp }) }

func (w *world) Closed() error { return with(&w.desk, func() error { return w.desk.closed }) }

// validators returns those of a request's entry, if it has one.
func (w *world) validators(id request.ID) policy.Set {
	if status := w.statusOf(id); status != nil {
		return status.Entries[0].Validators
	}
	return 0
}

// nextBatch waits for the close, and publishes.
func (w *world) nextBatch() {
	time.Sleep(time.Until(w.policy.Close(w.policy.OpenBatch(time.Now()))))
	w.publish()
}

func (w *world) publish() { w.publishSignedAt(w.policy.Close(uint64(len(w.windows)))) }

func (w *world) publishSignedAt(at time.Time) {
	defer w.notify()
	w.settle()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.closed(w.ca.Issue(w.unsliced...))
	clear(w.requests)
	signed := w.ca.Sign(1, 2, 3, 4, 5, 6, 7)
	for _, s := range signed.Signatures {
		binary.BigEndian.PutUint64(s.Checkpoint, uint64(at.Unix())) // Nothing here verifies it.
	}
	w.windows = append(w.windows, signed)
}

func (w *world) notify() {
	w.mu.Lock()
	defer w.mu.Unlock()
	close(w.changed)
	w.changed = make(chan struct{})
}

func (w *world) client(door int) *acmeclient.Client {
	return must(acmeclient.Dial(w.ctx, &http.Client{Transport: w}, doorURL(door)+PathDirectory))
}

// owner returns a new account at operator 1.
func (w *world) owner() *acmeclient.Account { return must(w.client(1).Register(w.ctx, newKey())) }

// ready returns an order whose challenges have passed.
func (w *world) ready(a *acmeclient.Account, names ...string) *acmeclient.Order {
	w.t.Helper()
	o := must(a.NewOrder(w.ctx, names...))
	w.ok(a.Validate(w.ctx, o, request.DNS01))
	return o
}

// readyWithFourPassersUp returns an order that all but operator 5 have passed, just after 6 and 7 stop.
func (w *world) readyWithFourPassersUp(a *acmeclient.Account) *acmeclient.Order {
	w.t.Helper()
	w.stop(5)
	o := w.ready(a, "a.test")
	w.start(5)
	w.ready(a, "b.test")                   // The door has just heard from all.
	w.sitesShow(operators(5), timedOut, 0) // The response has been taken down.
	w.stop(6)
	w.stop(7)
	return o
}

func (w *world) finalized(a *acmeclient.Account, names ...string) *acmeclient.Order {
	w.t.Helper()
	o := w.ready(a, names...)
	w.ok(a.Finalize(w.ctx, o, newKey()))
	return o
}

// unsealed checks that a finalize has been answered with no promise.
func (w *world) unsealed(err error) {
	w.t.Helper()
	w.refused(err, 503, typeServerInternal, "yet to endorse")
}

func (w *world) ok(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

// refused checks that err has a problem of the given status and type whose
// detail has all the given words.
func (w *world) refused(err error, status int, kind string, words ...string) acmeclient.Problem {
	w.t.Helper()
	p, ok := errors.AsType[*acmeclient.Problem](err)
	if !ok || p.Status != status || p.Type != errorNamespace+kind {
		w.t.Fatalf("got %v (%+v), want a %d %s", err, p, status, kind)
	}
	for _, word := range words {
		if !strings.Contains(p.Detail, word) {
			w.t.Errorf("%q does not say %q", p.Detail, word)
		}
	}
	return *p
}

// copyOf returns enough of an order for another goroutine to finalize it.
func copyOf(o *acmeclient.Order) *acmeclient.Order {
	return &acmeclient.Order{Finalize: o.Finalize, Identifiers: slices.Clone(o.Identifiers)}
}

func errorOf[T any](_ T, err error) error { return err }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newKey() crypto.Signer { return must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)) }

func spki(key crypto.Signer) []byte { return must(x509.MarshalPKIXPublicKey(key.Public())) }

func operators(numbers ...int) (set policy.Set) {
	for _, n := range numbers {
		set = set.With(n)
	}
	return set
}
